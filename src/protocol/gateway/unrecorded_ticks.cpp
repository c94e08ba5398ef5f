#include "protocol/gateway/unrecorded_ticks.hpp"

#include "base/hash.hpp"

namespace tickgrid::protocol::gateway {
namespace {

/// These change only at the operator's word, by an upgrade or with a log that has lost its end. The tick may then
/// differ though no machine is at fault.
u64 premises_of(Tick tick, const RunState& log) {
  const std::span<const Input> inputs = log.schedule().inputs();
  const std::size_t count = std::ranges::upper_bound(inputs, tick, {}, &Input::tick) - inputs.begin();
  u64 hash = count == 0 ? 0 : hash_pair(hash_pair(count, inputs[count - 1].tick), hash_text(inputs[count - 1].key));
  for (const Build& build : log.metadata().builds) {
    if (build.basis != Build::Basis::first && build.first_tick <= tick) hash = hash_pair(hash, hash_text(build.id));
  }
  return hash;
}

}  // namespace

bool UnrecordedTicks::mark(RunId run, Tick tick, const grid::TickSummary& summary, const RunState& log) {
  if (memory_.empty() || tick <= compared_ || memory_[tick % memory_.size()].run == run) return false;
  memory_[tick % memory_.size()] = {tick, fingerprint(summary), run, premises_of(tick, log)};
  return true;
}

void UnrecordedTicks::forget_foreseen_through(Tick tick) {
  const auto end = foreseen_.upper_bound(tick);
  for (auto at = foreseen_.begin(); at != end; at = foreseen_.erase(at)) {
    if (PublishedMark& old = memory_[*at % memory_.size()]; old.tick == *at) old = {};
  }
}

void UnrecordedTicks::note(RunId run, const TickRecord& record, const RunState& log) {
  // The mark is changed in place, or its copy on the disk might go meanwhile.
  if (foreseen_.erase(record.tick) > 0) {
    PublishedMark& foreseen = memory_[record.tick % memory_.size()];
    if (foreseen.tick == record.tick && foreseen.run == run) foreseen.fingerprint = fingerprint(record.summary);
  }
  mark(run, record.tick, record.summary, log);
}

void UnrecordedTicks::foresee(RunId run, const TickAssembler& reports, const RunState& log) {
  const Tick agreed = reports.agreed();
  forget_foreseen_through(agreed);
  for (Tick tick = std::max(agreed, reports.tick()) + 1; tick <= reports.whole(); ++tick) {
    if (!foreseen_.contains(tick) && mark(run, tick, reports.summary_of(tick), log)) foreseen_.insert(tick);
  }
}

std::optional<Tick> UnrecordedTicks::compare(RunId run, const RunState& log) {
  if (run == RunId{}) return std::nullopt;
  const Tick last = log.metadata().highest_recorded;
  std::optional<Tick> first_wrong;
  for (Tick tick = std::max(compared_, last - std::ssize(memory_)) + 1; tick <= last; ++tick) {
    PublishedMark& mark = memory_[tick % memory_.size()];
    if (mark.run != run || mark.tick > last) continue;
    if (mark.premises != premises_of(mark.tick, log)) {
      mark = {};
    } else if (const std::optional<u64> original = log.original(mark.tick); !original) {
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

std::optional<Tick> UnrecordedTicks::first_contradicted_by(const TickLog& ticks) const {
  const auto found = std::ranges::find_if(archived_, [&](Tick tick) {
    const TickRecord* held = ticks.find(tick);
    return held != nullptr && fingerprint(held->summary) != memory_[tick % memory_.size()].fingerprint;
  });
  return found != archived_.end() ? std::optional(*found) : std::nullopt;
}

}  // namespace tickgrid::protocol::gateway
