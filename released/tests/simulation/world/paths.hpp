#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "world/random.hpp"
#include "world/timeline.hpp"

namespace tickgrid::sim {

/// A simulated machine.
using NodeId = u32;

/// What we met on a thousand cloud machines: see journal/router.md.
struct Coldness {
  /// A first contact between two machines takes up to this long, or up to the longer time if either is a slow one.
  Duration usual_first_contact = std::chrono::milliseconds(1500);
  Duration slow_first_contact = std::chrono::seconds(60);
  u32 slow_machine_one_in = 20;
  /// After this long without a packet, the next is a first contact again.
  Duration cold_after = std::chrono::seconds(30);
  u32 unconnectable_pair_one_in = 200;
};

/// Which pairs of machines are in contact.
class Paths {
 public:
  Paths(Timeline& timeline, Random& random, std::optional<Coldness> coldness)
      : timeline_(timeline), random_(random), coldness_(coldness) {}

  /// One of the two tries to send to the other.
  void use(NodeId from, NodeId to);
  /// Their last link has been closed. The path stays warm for as long as it would have.
  void unlink(NodeId a, NodeId b) {
    if (paths_[a].contains(b)) paths_[a][b]->is_linked = false;
  }
  bool is_open(NodeId from, NodeId to) const;

  /// With how many other machines it has links now, counting those that are being dialled or are idle but not closed.
  std::size_t links_of(NodeId node) const;
  /// Is told of each machine that gains one.
  std::function<void(NodeId)> on_new_link;

 private:
  struct Path {
    Duration used_at{};
    Duration open_from{};
    bool is_linked = false;
  };

  Duration draw_opening(NodeId a, NodeId b);

  Timeline& timeline_;
  Random& random_;
  std::optional<Coldness> coldness_;
  /// Each is listed at both its ends.
  std::unordered_map<NodeId, std::unordered_map<NodeId, std::shared_ptr<Path>>> paths_;
};

}  // namespace tickgrid::sim
