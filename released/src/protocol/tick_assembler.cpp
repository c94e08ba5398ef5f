#include "protocol/tick_assembler.hpp"

#include <fmt/format.h>

#include <utility>

#include "protocol/tree.hpp"

namespace tickgrid::protocol {
namespace {

/// These bound what is kept by a gateway that gets reports, but no log.
constexpr std::size_t kMostUnsealedTicks = 256;
constexpr std::size_t kMostSecondReports = 16'384;

void add_to(ShardResult& sum, const ShardResult& result) {
  sum.summary += result.summary;
  sum.coverage.keys += result.coverage.keys;
  sum.coverage.hash += result.coverage.hash;
  sum.inherited_digest += result.inherited_digest;
  sum.cross_worker += result.cross_worker;
  sum.moved_bytes += result.moved_bytes;
}

}  // namespace

Alarm alarm_for(const Violation& violation) {
  const auto* dispute = dynamic_cast<const Dispute*>(&violation);
  return {violation.what(), dispute != nullptr ? dispute->first_in_doubt : Alarm::kNoDoubt};
}

void TickAssembler::skip_through(Tick tick, const grid::TickSummary& summary) {
  const Place place{state_.schedule().generation(), tick};
  if (place <= Place{generation_, tick_}) return;
  std::tie(generation_, tick_) = place;
  summary_ = summary;
}

void TickAssembler::add(Report report) {
  const Schedule& schedule = state_.schedule();
  const Place place{report.generation, report.tick};
  const Place recorded{schedule.generation(), schedule.recorded()};
  forget_recorded();
  for (const ReplicaReport& replica : report.replicas)
    last_reported_[replica.timing.worker] = std::max(last_reported_[replica.timing.worker], place);
  const bool is_sealed = place < Place{schedule.generation(), schedule.horizon()};
  if (place <= recorded || (!is_sealed && reports_.size() >= kMostUnsealedTicks)) return;

  Reports& reports = reports_[place];
  for (ReplicaReport& replica : report.replicas) {
    auto& known = reports.by_shard[replica.timing.shard];
    if (!known.empty()) {
      const ReplicaReport& first = reports.all[known.front()];
      if (first.timing.is_by_same(replica.timing)) continue;
      if (known.size() == kMostReplicas) {
        // The report of a shard's latest heir is needed, however many of its predecessors have reported the tick.
        if (replica.timing.rebuilt_at <= reports.all[known.back()].timing.rebuilt_at) continue;
        known.pop_back();
      }
      if (second_reports_.size() < kMostSecondReports) second_reports_.push_back(replica.timing);
      if (first.result != replica.result && !reports.difference)
        reports.difference = describe_difference(report.tick, first, replica);
    }
    known.push_back(reports.all.size());
    reports.all.push_back(std::move(replica));
  }
}

void TickAssembler::forget_recorded() {
  const auto end = reports_.upper_bound({state_.schedule().generation(), state_.schedule().recorded()});
  for (auto at = reports_.begin(); at != end; at = reports_.erase(at)) {
    if (overtaken_ || !at->second.difference) continue;
    overtaken_ = std::move(at->second.difference);
    // A later generation that began before those ticks has computed them anew.
    const Schedule& schedule = state_.schedule();
    if (at->first.first < schedule.generation() && schedule.generation_first_tick() <= overtaken_->first_in_doubt)
      overtaken_->first_in_doubt = Alarm::kNoDoubt;
  }
}

Tick TickAssembler::first_in_doubt(Tick tick, bool began_alike) const {
  return began_alike ? tick : std::min(tick, state_.schedule().generation_first_tick());
}

Alarm TickAssembler::describe_difference(Tick tick, const ReplicaReport& first, const ReplicaReport& second) const {
  const auto [one, other] = std::minmax(first.timing.worker, second.timing.worker);
  const Tick from = first_in_doubt(tick, first.result.inherited_digest == second.result.inherited_digest &&
                                             first.result.summary.applied == second.result.summary.applied);
  // No last tick is named, since later ones may be sealed, and published elsewhere, before the alarm stops the run.
  return {
      fmt::format("the replicas of shard {} (workers {} and {}) differ in tick {}, so any published tick from {} on "
                  "may be wrong. Either the model is not deterministic, or one of the two machines computes wrongly",
                  raw(first.timing.shard), raw(one), raw(other), tick, from),
      from};
}

const TickAssembler::Reports* TickAssembler::reports_of(Tick tick) const {
  const auto found = reports_.find({generation_, tick});
  return found != reports_.end() ? &found->second : nullptr;
}

std::optional<Published> TickAssembler::take_next() {
  const Schedule& schedule = state_.schedule();
  forget_recorded();
  if (overtaken_) throw Dispute(*overtaken_);
  if (generation_ != schedule.generation() || tick_ < schedule.recorded()) return std::nullopt;
  const Tick next = tick_ + 1;
  for (Tick tick = schedule.recorded() + 1; tick <= next && tick < schedule.horizon(); ++tick) {
    const Reports* reports = reports_of(tick);
    if (reports == nullptr || !reports->difference) continue;
    refuse(tick, *reports->difference);
    return std::nullopt;
  }
  const Reports* reports = reports_of(next);
  if (reports == nullptr || next >= schedule.horizon()) return std::nullopt;
  const Layout& layout = schedule.layout_at(next);
  if (reports->by_shard.size() < layout.shards->size()) return std::nullopt;

  Published published;
  ShardResult sum;
  for (std::size_t at = 0; at < reports->all.size(); ++at) {
    const ReplicaReport& replica = reports->all[at];
    if (reports->by_shard.at(replica.timing.shard).front() != at) continue;
    add_to(sum, replica.result);
    published.workers.push_back(replica.timing);
  }
  if (const std::string why = check(sum); !why.empty()) {
    const bool follows = sum.summary.applied == summary_.sent && sum.inherited_digest == summary_.digest;
    refuse(next, {fmt::format("tick {} was not published: {}", next, why), first_in_doubt(next, follows)});
    return std::nullopt;
  }
  tick_ = next;
  summary_ = sum.summary;
  published.partners = std::exchange(second_reports_, {});
  published.record = {.tick = tick_,
                      .epoch = layout.epoch,
                      .generation = generation_,
                      .replay = tick_ <= state_.metadata().replay_through,
                      .saved_tick = state_.metadata().witnessed.saved_tick,
                      .summary = sum.summary,
                      .cross_worker = sum.cross_worker,
                      .moved_bytes = sum.moved_bytes};
  return published;
}

std::string TickAssembler::check(const ShardResult& sum) const {
  if (sum.coverage != coverage_of({&grid::kAllKeys, 1})) return "its reports do not cover every key exactly once";
  if (sum.summary.applied != summary_.sent) {
    return fmt::format("the {} messages applied are not the {} that were sent", sum.summary.applied.count,
                       summary_.sent.count);
  }
  if (sum.inherited_digest != summary_.digest) return "it did not begin with the tiles that the tick before ended with";
  const std::optional<u64> original = state_.original(tick_ + 1);
  if (original && *original != fingerprint(sum.summary))
    return "its replay differs from the original; is the model deterministic?";
  return {};
}

void TickAssembler::refuse(Tick tick, const Alarm& alarm) const {
  for (Tick earlier = state_.schedule().recorded() + 1; earlier <= tick; ++earlier) {
    if (!is_fully_reported(earlier)) return;
  }
  throw Dispute(alarm);
}

bool TickAssembler::is_fully_reported(Tick tick) const { return missing_replicas(tick).empty(); }

std::vector<const Member*> TickAssembler::missing_replicas(Tick tick) const {
  const Reports* reports = reports_of(tick);
  const auto has_reported = [&](const Member& member) {
    if (reports == nullptr) return false;
    const auto known = reports->by_shard.find(member.shard);
    const auto is_its = [&](std::size_t at) { return reports->all[at].timing.is_by(member); };
    return known != reports->by_shard.end() && std::ranges::any_of(known->second, is_its);
  };
  std::vector<const Member*> missing;
  for (const ReplicaSet& shard : *state_.schedule().layout_at(tick).shards) {
    for (const Member* member : shard.members) {
      if (!has_reported(*member)) missing.push_back(member);
    }
  }
  return missing;
}

Tick TickAssembler::agreed() const {
  Tick tick = state_.schedule().recorded();
  while (tick < tick_ && is_fully_reported(tick + 1) && !reports_of(tick + 1)->difference) ++tick;
  return tick;
}

bool TickAssembler::is_current(const Member& replica) const {
  const Schedule& schedule = state_.schedule();
  const Tick before = tick_ - 1;
  if (before <= schedule.recorded() || replica.joined > schedule.layout_at(before).epoch) return true;
  const auto last = last_reported_.find(replica.id);
  return last != last_reported_.end() && last->second >= Place{generation_, before};
}

}  // namespace tickgrid::protocol
