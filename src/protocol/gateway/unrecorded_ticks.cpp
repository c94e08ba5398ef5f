#include "protocol/gateway/unrecorded_ticks.hpp"

namespace tickgrid::protocol::gateway {

void UnrecordedTicks::note(RunId run, const TickRecord& record) {
  if (memory_.empty() || record.tick <= compared_) return;
  PublishedMark& mark = memory_[record.tick % memory_.size()];
  if (mark.run != run) mark = {record.tick, fingerprint(record.summary), run};
}

std::optional<Tick> UnrecordedTicks::compare(RunId run, const RunState& log) {
  if (run == RunId{}) return std::nullopt;
  const Tick last = log.metadata().highest_recorded;
  std::optional<Tick> first_wrong;
  for (Tick tick = std::max(compared_, last - std::ssize(memory_)) + 1; tick <= last; ++tick) {
    PublishedMark& mark = memory_[tick % memory_.size()];
    if (mark.run != run || mark.tick > last) continue;
    if (const std::optional<u64> original = log.original(mark.tick); !original) {
      archived_.insert(mark.tick);
    } else if (*original == mark.fingerprint) {
      mark = {};
    } else {
      first_wrong = std::min(mark.tick, first_wrong.value_or(mark.tick));
    }
  }
  compared_ = last;
  if (!log.metadata().alarm.empty()) {
    std::ranges::fill(memory_, PublishedMark{});
    archived_.clear();
  }
  return first_wrong;
}

std::optional<Tick> UnrecordedTicks::first_archived() const {
  return archived_.empty() ? std::nullopt : std::optional(*archived_.begin());
}

std::optional<Tick> UnrecordedTicks::compare(std::span<const TickRecord> archived) {
  for (const TickRecord& record : archived) {
    if (archived_.erase(record.tick) == 0) continue;
    PublishedMark& mark = memory_[record.tick % memory_.size()];
    if (mark.fingerprint != fingerprint(record.summary)) return record.tick;
    mark = {};
  }
  return std::nullopt;
}

}  // namespace tickgrid::protocol::gateway
