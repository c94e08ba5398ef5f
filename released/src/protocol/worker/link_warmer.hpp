#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// Dials links before a tick needs them. While a fire grows, most pairs of machines become neighbours at some time, and
/// the first packet between two machines can take longer than the lookahead. So a worker keeps a link to one worker on
/// every other machine, spares included, and dials the rest of its neighbours when their epoch is sealed. See
/// journal/warm-links.md. Under a router it only asks for links to the targets of its moves.
class LinkWarmer {
 public:
  LinkWarmer(const WorkerContext& context, Effects& effects) : context_(context), effects_(effects) {}

  void schedule_changed(Instant now);
  /// Returns when to be called next.
  Instant advance(Instant now);
  /// Whether it has dialled every machine at least once.
  bool is_ready() const { return is_ready_; }
  /// About how many connections the worker has, since the peers that it dials dial it too.
  std::size_t connections() const { return 2 * pinged_at_.size(); }

 private:
  void want_targets_of_moves(Instant now, const Layout& layout, const Layout* before);
  void want_links_of(Instant now, const Layout& layout, const Layout* before);
  /// The shards to which `self` may send in the layout's ticks, or in the tick before them.
  std::vector<ShardId> receivers_of(ShardId self, const Layout& layout, const Layout* before) const;
  /// For each other machine, the worker that has the same place among its workers as this one has here.
  std::vector<Address> find_counterparts() const;
  bool is_at_top_of_tree() const;
  /// Returns whether the link has to be dialled, or is due to be refreshed.
  bool want(Instant now, const PeerLink& link);

  const WorkerContext& context_;
  Effects& effects_;
  Epoch examined_{};
  /// The result of find_counterparts(), and the roster and the spares that it was found for.
  std::vector<Address> counterparts_;
  std::shared_ptr<const Roster> roster_;
  Roster spares_;
  /// Whether all the roster's other workers are counterparts, as they are if each machine has one.
  bool covers_roster_ = false;
  bool is_ready_ = false;
  Instant next_review_ = Instant::min();
  boost::unordered_flat_map<PeerLink, Instant> pinged_at_;
  std::deque<PeerLink> to_ping_;
  Instant next_ping_ = Instant::min();
};

}  // namespace tickgrid::protocol
