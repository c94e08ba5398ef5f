#pragma once

#include <map>
#include <unordered_map>

#include "protocol/state_machine.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// A late worker is given no extra work because it is late. From a worker that has finished a later tick than it has,
/// it may be sent only what it would have been sent anyway on the tick lane: each frame once, receipts for tiles, and
/// the occasional ping that keeps the link open. With two replicas it is also told once of each hop that its partner
/// finishes, and may get a request for frames as often as a heartbeat is sent. A frame may be repeated, directly or
/// through a relay, only if the sender's host has reported that link as broken or stalled. In a rebuild, each part
/// of a stream but the first must bring something new. A page is sent once for each request, and is asked for at most
/// twice in a timeout: for the worker itself, and for those whose mirror it is.
class LateWorkerChecker {
 public:
  LateWorkerChecker(u32 replicas, u32 most_direct_neighbours)
      : has_replicas_(replicas > 1), most_direct_neighbours_(most_direct_neighbours) {}

  void see_send(Duration now, const Address& from, const Send& send);
  /// The host of `from` has told it that its link to `to` has broken or stalled.
  void see_link_problem(const Address& from, const Address& to);
  /// Likewise for the link that carries reports. It excuses copies of them through the tick that `from` is stepping.
  void see_control_stall(const Address& from, const Address& to);
  /// The log has named an heir. It may be sent, and send, once more the frames of the ticks that were sealed by then.
  void see_heir(const Address& heir, Generation generation, Tick horizon) { heirs_[heir] = {{generation, horizon}}; }

 private:
  /// Ticks recur after a rollback, so the generation comes first.
  using Moment = std::pair<Generation, Tick>;

  struct SentFrames {
    /// Returns whether the frame is further than all of its tick that were sent before.
    bool add(const Frame& frame);

    /// By tick, since a replica that covers for its partner may go back to any tick that is not recorded yet.
    std::map<Generation, std::vector<u32>> next_sequences;
  };
  struct Heir {
    Moment horizon;
    /// By sender and receiver.
    std::map<std::pair<Address, Address>, SentFrames> repeats;
  };
  struct Replay {
    RebuildId id;
    u64 sequence = 0;
    Tick through = kNoTick;
  };
  struct AskedPage {
    u32 unanswered = 0;
    /// When it was asked for, since it was last sent.
    std::vector<Duration> times;
  };
  struct Link {
    SentFrames sent;
    std::optional<Replay> replay;
    Moment furthest{Generation{}, kNoTick};
    std::optional<std::pair<Moment, Hop>> told_finished;
    std::optional<Duration> requested_at;
    /// A failure that no frame has followed yet, and the last tick that the sender had reached by then.
    std::optional<Moment> failed_after;
    std::optional<Moment> reports_excused_through;
    std::optional<Duration> pinged_at;
    std::vector<Duration> probed_at;
    int unanswered_probes = 0;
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
  void see_replayed(const Address& from, const Address& to, const ReplayPart& part);
  void see_relayed(const Address& from, const Address& to, const Report& report);
  void see_finished(const Address& from, const Address& to, const TickFinished& finished);
  void see_request(Duration now, const Address& from, const Address& to);
  void see_page_request(Duration now, const Address& from, const Address& to, const PageRequest& request);
  void see_page(const Address& from, const Address& to, PageNumber number);
  void see_probe(Duration now, const Address& from, const Address& to, const PathProbe& probe);
  void see_ping(Duration now, const Address& from, const Address& to);
  void forbid_if_late(const Address& from, const Address& to, std::string_view what);

  bool has_replicas_;
  u32 most_direct_neighbours_;
  std::unordered_map<Address, Worker> workers_;
  std::unordered_map<Address, Heir> heirs_;
  /// By reader, mirror and page.
  std::map<std::tuple<Address, Address, PageNumber>, AskedPage> asked_pages_;
};

}  // namespace tickgrid::sim
