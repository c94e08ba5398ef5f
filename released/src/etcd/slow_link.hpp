#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/backoff.hpp"

namespace tickgrid::etcd {

/// How long each member that answered a call took, quickest first.
using RoundTrips = std::vector<std::pair<Duration, std::size_t>>;

/// Judges the link of the member that leads. If two other members or more are all slow to reach, that link is the
/// likeliest cause. The call to the leader itself shows how much of the time a busy machine explains.
class SlowLink {
 public:
  explicit SlowLink(std::size_t member) : member_(member) {}

  /// Takes one check, and returns the member that should lead instead, if any.
  std::optional<std::size_t> find_heir(Instant now, const RoundTrips& calls) {
    const bool is_slow = calls.size() >= 3 && calls[0].second == member_ &&
                         calls[1].first >= std::max(kLeastSlowCall, kTimesSlower * calls[0].first);
    slow_checks_ = is_slow ? slow_checks_ + 1 : 0;
    if (slow_checks_ < kChecksToConfirm || now < may_pass_at_) return std::nullopt;
    slow_checks_ = 0;
    return calls[1].second;
  }

  void note_passed(Instant now) { may_pass_at_ = now + kPassAgainAfter.after(passes_++); }

 private:
  static constexpr Duration kLeastSlowCall = 150ms;
  static constexpr int kTimesSlower = 3;
  static constexpr u32 kChecksToConfirm = 5;
  /// It may be the others' links that are slow, and then the lead goes round ever more rarely.
  static constexpr Backoff kPassAgainAfter{.first = 1min, .most_doublings = 6};

  std::size_t member_;
  u32 slow_checks_ = 0;
  u32 passes_ = 0;
  Instant may_pass_at_;
};

}  // namespace tickgrid::etcd
