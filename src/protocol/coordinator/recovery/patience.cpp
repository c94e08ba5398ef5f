#include "protocol/coordinator/recovery/patience.hpp"

#include <utility>

#include "protocol/timing/heartbeats.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kFirstWait = 150ms;
constexpr u32 kMostAlarms = 5;
constexpr Duration kAlarmCountsFor = 20s;

static_assert(kFirstWait * (1 << (kMostAlarms - 1)) < kDeadAfter, "a longer wait would change nothing");

}  // namespace

Duration Patience::wait() const { return alarms_ == 0 ? 0s : kFirstWait * (1 << (alarms_ - 1)); }

void Patience::note_false_alarm(Instant now) {
  alarms_ = std::min(alarms_ + 1, kMostAlarms);
  changed_at_ = now;
}

Roster Patience::filter(Instant now, Roster suspects) {
  for (; alarms_ > 0 && now >= changed_at_ + kAlarmCountsFor; changed_at_ += kAlarmCountsFor) --alarms_;
  const std::map<Incarnation, Instant> before = std::exchange(suspected_since_, {});
  next_end_ = kNever;
  std::erase_if(suspects, [&](const Member& suspect) {
    const auto known = before.find(suspect.incarnation);
    const Instant end = (suspected_since_[suspect.incarnation] = known != before.end() ? known->second : now) + wait();
    if (now < end) next_end_ = std::min(next_end_, end);
    return now < end;
  });
  return suspects;
}

}  // namespace tickgrid::protocol
