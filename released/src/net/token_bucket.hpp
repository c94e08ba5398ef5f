#pragma once

#include <algorithm>

#include "protocol/state_machine.hpp"

namespace tickgrid::net {

/// A share of the thread's time: one part in `Parts`, of which up to `BurstMs` can be saved up.
template <int Parts, int BurstMs>
class TokenBucket {
 public:
  /// When there is something to spend again.
  Instant ready_at() const { return paid_until_; }

  void spend(Instant now, Duration spent) {
    paid_until_ = std::max(paid_until_, now - BurstMs * 1ms * Parts) + spent * Parts;
  }
  void refund(Duration spent) { paid_until_ -= spent * Parts; }

 private:
  Instant paid_until_;
};

}  // namespace tickgrid::net
