#pragma once

#include "protocol/worker/frame_sender.hpp"
#include "protocol/worker/reporter.hpp"

namespace tickgrid {

/// The path between two machines can stall for a quarter of a second while their other paths are well. The sender then
/// sends a copy of its frames or reports through a neighbour. Only the sender can tell a stalled path from a late
/// worker, so nobody ever asks for a copy, and a late worker is given no extra work. See journal/stalls.md.
class RelaySender {
 public:
  RelaySender(const WorkerContext& context, const Neighbours& neighbours, const FrameSender& frames,
              const Reporter& reports, Effects& effects)
      : context_(context), neighbours_(neighbours), frames_(frames), reports_(reports), effects_(effects) {}

  void handle(const LinkStalled& link) { stalled_[{link.peer, link.lane}] = link.undelivered_bytes; }
  /// Acts on the stalls that have been reported since the last call. It serves one link at most, so the cost stays
  /// small when the fault is at this end and many links stall at once.
  void advance(Instant now);

 private:
  using Link = std::pair<Address, Lane>;
  /// For one link, since the last tick was finished.
  struct Attempts {
    u32 count = 0;
    Instant next_at = Instant::min();
  };

  void earn_credit(Instant now);
  /// What the link's peer may still need of the link's last `bytes`.
  std::vector<Relay> copies_for(const Link& link, u64 bytes) const;
  /// The neighbours on third machines whose own links from here are well.
  std::vector<const Member*> relays_for(const Link& link) const;

  const WorkerContext& context_;
  const Neighbours& neighbours_;
  const FrameSender& frames_;
  const Reporter& reports_;
  Effects& effects_;
  std::map<Link, u64> stalled_;
  Tick tick_ = kNoTick;
  std::map<Link, Attempts> attempts_;
  /// Copies are sent only while this is positive. It is earned by time and by ordinary frames.
  double credit_bytes_ = 0;
  Instant credited_at_;
  u64 credited_bytes_ = 0;
};

}  // namespace tickgrid
