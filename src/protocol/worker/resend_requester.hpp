#pragma once

#include <set>

#include "protocol/worker/frame_receiver.hpp"

namespace tickgrid {

/// Most requests are in vain: the sender is late itself, or this machine's own link is overloaded and they make it
/// worse. So a worker may send only a few for each tick, and more for each that brought its frames.
class RetryBudget {
 public:
  void credit_tick(std::size_t senders) { credit(double(senders) / 10); }
  void credit_rescue() { credit(4); }
  /// Returns whether it may ask one more sender. Now and then it always may, lest a broken link be for ever.
  bool spend(Instant now);

 private:
  static constexpr double kMostRequests = 40;

  void credit(double requests) { requests_ = std::min(requests_ + requests, kMostRequests); }

  double requests_ = kMostRequests;
  Instant next_free_ = Instant::min();
};

/// How long to wait for overdue frames before asking for them again. A relayed frame that the worker already has shows
/// that its link was busy rather than stalled, and that asking only added to the queue. As in TCP's response to a
/// spurious retransmission, the timeout then grows. A stalled link delivers no duplicates, and leaves it short.
class ResendTimeout {
 public:
  static constexpr Duration kShortest = 20ms;
  static constexpr Duration kLongest = 1s;

  Duration value() const { return timeout_; }
  /// A frame of this tick was relayed in vain. Each tick counts once.
  void back_off(Tick tick);
  /// Call this once in each tick.
  void decay() { timeout_ = std::max(timeout_ - timeout_ / 32, kShortest); }

 private:
  Duration timeout_ = kShortest;
  Tick backed_off_for_ = kNoTick;
};

/// Asks for one tick's overdue frames by way of third machines. When a machine's links stall it is often several of
/// them, so any one way may fail: it tries two at a time, and others soon after. See journal/stalls.md.
class ResendRequester {
 public:
  /// For a worker that has just stepped `tick`.
  ResendRequester(const WorkerContext& context, RetryBudget& budget, Tick tick, Instant now,
                  Duration timeout = ResendTimeout::kShortest);

  /// Returns when to be called next, if any sender is still missing then.
  Instant advance(Instant now, const Neighbours& neighbours, const FrameReceiver& receiver, Effects& effects);
  /// A frame has come, and is not taken yet.
  void note(const Frame& frame, const Address& from, const FrameReceiver& receiver);

 private:
  std::vector<const Member*> relays_to(const Member& sender, const Neighbours& neighbours) const;

  const WorkerContext* context_;
  RetryBudget* budget_;
  Tick tick_;
  Duration timeout_;
  Instant began_;
  Instant next_;
  std::size_t missing_ = 0;  ///< senders, when it last looked
  u32 attempts_ = 0;
  /// Machines whose frames were overdue, even if a relay has brought them since.
  std::set<std::string> doubtful_;
};

}  // namespace tickgrid
