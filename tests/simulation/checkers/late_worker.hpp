#pragma once

#include <unordered_map>

#include "protocol/machine.hpp"

namespace tickgrid::sim {

/// A late worker is given no extra work because it is late. From a worker that has finished a later tick than it has,
/// it may be sent only what it would have been sent anyway on the tick lane: each frame once, receipts for tiles, and
/// the occasional ping that keeps the link open.
/// A frame may be repeated, directly or through a relay, only if the sender's host has reported trouble on that link.
class LateWorkerChecker {
 public:
  void see_send(Duration now, const Address& from, const Send& send);
  /// The host of `from` has told it that its link to `to` has broken or stalled.
  void see_link_trouble(const Address& from, const Address& to);
  /// Likewise for the link that carries reports, of which a copy may then be sent through a relay.
  void see_control_stall(const Address& from, const Address& to) { workers_[from].links[to].control_stalled = true; }

 private:
  /// Ticks recur after a rollback, so the generation comes first.
  using Moment = std::pair<Generation, Tick>;

  struct Link {
    /// The furthest frame that has been sent, and its sequence number.
    std::pair<Moment, u32> furthest{{Generation{}, kNoTick}, 0};
    /// Trouble that no frame has followed yet, and the last tick that the sender had reached by then.
    std::optional<Moment> troubled_after;
    bool control_stalled = false;
    std::optional<Moment> reports_excused_through;
    std::optional<Duration> pinged_at;
    Moment repeats_excused_through{Generation{}, kNoTick};
  };
  struct Worker {
    /// The last tick for which it has sent markers.
    std::optional<Moment> finished;
    /// The last tick that it has reported. A worker without ranges steps its ticks, but sends no markers.
    Moment reported{Generation{}, kNoTick};
    WorkerId id{};
    Incarnation incarnation{};
    std::unordered_map<Address, Link> links;
  };

  void see_frame(const Address& from, const Address& to, const Frame& frame, bool relayed);
  void see_relayed(const Address& from, const Address& to, const Report& report);
  void see_ping(Duration now, const Address& from, const Address& to);
  void forbid_if_late(const Address& from, const Address& to, std::string_view what);

  std::unordered_map<Address, Worker> workers_;
};

}  // namespace tickgrid::sim
