#include "protocol/coordinator/balance/sample_collector.hpp"

#include <ranges>

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kMostPartialSamples = 64;
/// A stall inflates the times of the replica that it has put behind.
constexpr double kMostHandicap = 4;

}  // namespace

void SampleCollector::add(Instant now, const Schedule& schedule, ProfileReport report) {
  if (report.generation != schedule.generation()) return;
  if (report.tick <= taken_tick_) return note_late_profile(report);
  partners_times_.erase(partners_times_.begin(), partners_times_.lower_bound({schedule.recorded(), {}}));
  auto partial = samples_.find(report.tick);
  if (partial == samples_.end()) {
    if (report.tick < schedule.layouts().front().first_tick || report.tick > schedule.horizon()) return;
    partial = samples_.emplace(report.tick, PartialSample{schedule.layout_at(report.tick), now}).first;
  }
  if (!partial->second.senders.insert(report.sender).second) return;
  partition::Profile& profile = partial->second.profiles[report.profile.worker];
  if (report.profile.busy_ns >= profile.busy_ns) profile = std::move(report.profile);
  if (samples_.size() > kMostPartialSamples) samples_.erase(samples_.begin());
}

/// A second replica that has not sent its profile by the time that the tick is published is not waited for.
bool SampleCollector::is_ready(Instant now, const PartialSample& partial, bool is_published) {
  const std::size_t shards = partial.layout.shards->size();
  if (partial.profiles.size() >= shards) return is_published || partial.senders.size() >= partial.layout.roster->size();
  return is_published && 4 * partial.profiles.size() >= 3 * shards && now - partial.begun_at >= kWaitForLateProfiles;
}

std::optional<partition::LoadSample> SampleCollector::take(Instant now, Tick published) {
  for (auto& [tick, partial] : samples_ | std::views::reverse) {
    if (!is_ready(now, partial, tick <= published)) continue;
    allow_for_slower_replicas(tick, partial);
    if (partial.profiles.size() < partial.layout.shards->size()) stand_in_for_laggards(partial);
    partition::LoadSample sample{tick};
    std::vector<RangeLoad> load;
    known_speeds_.clear();
    for (auto& [shard, profile] : partial.profiles) {
      load.insert(load.end(), profile.pieces.begin(), profile.pieces.end());
      known_speeds_[shard] = {shard, profile.speed, profile.busy_ns};
      sample.profiles.push_back(std::move(profile));
    }
    known_load_ = std::make_shared<const std::vector<RangeLoad>>(std::move(load));
    taken_tick_ = tick;
    ++taken_;
    samples_.erase(samples_.begin(), samples_.upper_bound(taken_tick_));
    return sample;
  }
  return std::nullopt;
}

SampleCollector::Times SampleCollector::times_of(const partition::Profile& profile) {
  return {profile.speed, double(partition::total_of(profile.pieces).cost_ns), double(profile.busy_ns)};
}

void SampleCollector::note_late_profile(const ProfileReport& report) {
  const auto partner = partners_times_.extract({report.tick, report.sender});
  if (!partner) return;
  const Times own = times_of(report.profile);
  const auto ratio = [&](double Times::*figure) {
    const double partners = partner.mapped().*figure;
    return partners > 0 ? std::clamp(own.*figure / partners, 1 / kMostHandicap, kMostHandicap) : 1;
  };
  handicaps_[report.sender] = {report.profile.worker,
                               {ratio(&Times::speed), ratio(&Times::cost_ns), ratio(&Times::busy_ns)}};
}

/// A replica that is too slow falls behind, and then misses every sample. If its partner's profile stood for it, the
/// shard would be given more load just when it needs less.
void SampleCollector::allow_for_slower_replicas(Tick tick, PartialSample& partial) {
  std::map<WorkerId, Handicap> known = std::exchange(handicaps_, {});
  if (partial.senders.size() >= partial.layout.roster->size()) return;
  for (const Member& replica : *partial.layout.roster) {
    if (partial.senders.contains(replica.id) || !partial.profiles.contains(replica.shard)) continue;
    partition::Profile& profile = partial.profiles.at(replica.shard);
    partners_times_[{tick, replica.id}] = times_of(profile);
    const auto handicap = known.find(replica.id);
    if (handicap == known.end() || handicap->second.shard != replica.shard) continue;
    const Times& ratios = handicap->second.ratios;
    if (ratios.busy_ns <= 1) continue;
    handicaps_.insert(*handicap);
    profile.speed *= ratios.speed;
    profile.busy_ns = u64(double(profile.busy_ns) * ratios.busy_ns);
    for (RangeLoad& piece : profile.pieces) piece.cost_ns = u64(double(piece.cost_ns) * ratios.cost_ns);
  }
}

/// A worker that has not sent its profile is assumed to have the load that was last measured on its ranges, whoever
/// owned them then. If its ranges looked empty, the balancer would give it more.
void SampleCollector::stand_in_for_laggards(PartialSample& partial) const {
  std::map<ShardId, partition::Profile> laggards;
  for (const ReplicaSet& set : *partial.layout.shards) {
    if (partial.profiles.contains(set.shard)) continue;
    laggards[set.shard] =
        known_speeds_.contains(set.shard) ? known_speeds_.at(set.shard) : partition::Profile{set.shard};
  }
  const partition::Table& table = partial.layout.table;
  for (RangeLoad piece : known_load()) {
    const std::size_t row = table.row_at(piece.range.from);
    const auto laggard = laggards.find(table.rows[row].worker);
    if (laggard == laggards.end()) continue;
    piece.range.end = std::min(piece.range.end, table.range_of(row).end);
    laggard->second.pieces.push_back(piece);
  }
  for (auto& [shard, profile] : laggards) std::ranges::sort(profile.pieces, {}, &RangeLoad::range);
  partial.profiles.merge(laggards);
}

}  // namespace tickgrid::protocol
