#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// A token bucket for relayed copies of frames. Behind a deep queue every link looks stalled, and unlimited copies
/// would take all of its capacity. So they are paid for with credit, which time and ordinary frames earn.
class CopyCredit {
 public:
  /// `sent_bytes` counts all the ordinary frames so far.
  void earn(Instant now, u64 sent_bytes);
  /// Most of the savings are kept for paths that are silent, since a path that is moving recovers by itself.
  bool allows_copy(bool path_is_moving) const;
  /// One copy may overdraw the credit, but debts do not add up.
  void spend(u64 bytes) { bytes_ = std::max(bytes_, 0.0) - double(bytes); }

 private:
  double bytes_ = 0;
  /// What has been earned lately, so that the savings are in proportion to this worker's traffic.
  double most_bytes_ = 0;
  Instant earned_at_;
  u64 sent_bytes_ = 0;
};

}  // namespace tickgrid::protocol
