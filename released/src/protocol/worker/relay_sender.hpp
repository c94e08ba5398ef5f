#pragma once

#include "protocol/routing/copy_credit.hpp"
#include "protocol/worker/frame_sender.hpp"
#include "protocol/worker/reporter.hpp"

namespace tickgrid::protocol {

/// The path between two machines can stall for a quarter of a second while their other paths work. The sender then
/// sends a copy of its frames or reports through a neighbour. Only the sender can tell a stalled path from a late
/// worker, so nobody ever asks for a copy, and a late worker is given no extra work. See journal/stalls.md.
class RelaySender {
 public:
  RelaySender(const WorkerContext& context, const Neighbours& neighbours, const FrameSender& frames,
              const Reporter& reports, Effects& effects)
      : context_(context), neighbours_(neighbours), frames_(frames), reports_(reports), effects_(effects) {}

  void handle(const LinkStalled& link) { stalled_[{link.peer, link.lane}] = link; }
  /// Paths are mostly cut in both directions, so the relay that has brought a peer's frame is the first to try for it.
  void heard_from(const Frame& frame, const Address& from);
  /// Acts on the stalls that have been reported since the last call. It serves one link at most, so the cost stays
  /// small when the fault is at this end and many links stall at once.
  void advance(Instant now);

 private:
  /// For one link, since the last tick was finished.
  struct Attempts {
    u32 count = 0;
    Instant next_at = Instant::min();
    /// Until then, any worker may relay, since the neighbours could not help. This outlasts the tick.
    Instant cut_until = Instant::min();
    /// How often each relay has been used.
    std::map<WorkerId, u32> tried;
  };

  void note_finished_tick(Instant now);
  /// Returns whether it has sent any. Either way, the link's next attempt is put off.
  bool send_copies(Instant now, const PeerLink& link, u64 bytes);
  /// What the link's peer may still need of the link's last `bytes`.
  std::vector<Relay> copies_for(const PeerLink& link, u64 bytes) const;
  bool seems_cut_off(Instant now, const Address& worker) const;
  /// A worker on a third machine, whose own link from here is not stalled. Null if there is none.
  const Member* choose_relay(Instant now, const PeerLink& link, bool is_cut, bool are_blind) const;

  const WorkerContext& context_;
  const Neighbours& neighbours_;
  const FrameSender& frames_;
  const Reporter& reports_;
  Effects& effects_;
  std::map<PeerLink, LinkStalled> stalled_;
  /// For each peer whose last frame came through a relay, that relay.
  std::map<Address, Address> ways_in_;
  Tick tick_ = kNoTick;
  bool must_forward_ = false;
  /// When the first copy of that tick is worth sending.
  Instant first_copy_at_;
  std::map<PeerLink, Attempts> attempts_;
  CopyCredit credit_;
};

}  // namespace tickgrid::protocol
