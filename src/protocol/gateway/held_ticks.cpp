#include "protocol/gateway/held_ticks.hpp"

#include <ranges>

namespace tickgrid::protocol::gateway {
namespace {

/// A mark that two looks have found is synced, which leaves most of the default reserve for the disk.
constexpr Duration kLookEvery = 100ms;
/// A sound partner's report usually comes sooner than a sync would end.
constexpr Duration kWaitForPartner = 5ms;
/// A disk that hangs or fails stops no gateway.
constexpr Duration kLongestSync = 400ms;

bool has(const std::map<Tick, PublishedMark>& marks, const PublishedMark& mark) {
  const auto found = marks.find(mark.tick);
  return found != marks.end() && found->second == mark;
}

}  // namespace

HeldTicks::HeldTicks(const GatewayOptions& options, Effects& effects)
    : options_(options), seen_(read_marks()), job_(effects) {}

HeldTicks::Marks HeldTicks::read_marks() const {
  Marks marks;
  for (const PublishedMark& mark : options_.lasting_memory) {
    if (mark.run != RunId{}) marks[mark.tick] = mark;
  }
  return marks;
}

void HeldTicks::add(Instant now, const TickRecord& record, const Effort& effort, TickLog& ticks) {
  if (!options_.sync_marks || options_.lasting_memory.empty()) return ticks.offer(record, effort);
  held_.push_back({record, effort, now});
}

std::optional<Effort> HeldTicks::effort_of(const TickRecord& record) const {
  const auto found = std::ranges::find_if(held_, [&](const Held& held) {
    return held.record.tick == record.tick && held.record.generation == record.generation;
  });
  return found != held_.end() ? std::optional(found->effort) : std::nullopt;
}

void HeldTicks::handle(const JobDone& done) try {
  if (!job_.ends(done)) return;
  synced_ = std::move(syncing_);
  has_failed_ = false;
} catch (const std::exception&) {
  synced_.reset();
  has_failed_ = true;
}

bool HeldTicks::awaits_disk(Instant now, Tick tick) const {
  if (has_failed_ || (job_.running() && now >= job_began_at_ + kLongestSync)) return false;
  const PublishedMark& mark = options_.lasting_memory[tick % options_.lasting_memory.size()];
  return mark.run != RunId{} && mark.tick == tick && !(synced_ && has(*synced_, mark));
}

Instant HeldTicks::advance(Instant now, Place agreed, bool is_paced, TickLog& ticks) {
  if (!options_.sync_marks) return kNever;
  for (; !held_.empty(); held_.pop_front()) {
    const auto& [record, effort, since] = held_.front();
    if (Place{record.generation, record.tick} > agreed && awaits_disk(now, record.tick)) break;
    ticks.offer(record, effort);
  }
  // In an unpaced run the gateway hears no replica, and the log's record usually comes before the next look.
  const Instant needed_at = held_.empty() ? kNever : held_.front().since + (is_paced ? kWaitForPartner : kLookEvery);
  if (!job_.running() && now >= std::min(needed_at, next_look_)) sync(now, now >= needed_at);
  if (!job_.running()) return std::min(needed_at, next_look_);
  return held_.empty() ? kNever : job_began_at_ + kLongestSync;
}

void HeldTicks::sync(Instant now, bool all) {
  const Marks present = read_marks();
  Marks wanted = present;
  std::erase_if(wanted, [&](const auto& one) {
    return !all && !has(seen_, one.second) && !(synced_ && has(*synced_, one.second));
  });
  if (now >= next_look_) {
    seen_ = present;
    next_look_ = now + kLookEvery;
  }
  if (wanted == synced_) return;
  syncing_ = std::move(wanted);
  const auto marks = syncing_ | std::views::values;
  job_began_at_ = now;
  job_.start({"sync_marks",
              {serial_stage([sync = options_.sync_marks,
                             marks = std::vector(marks.begin(), marks.end())](const JobThread&) { sync(marks); })}});
}

}  // namespace tickgrid::protocol::gateway
