#include "protocol/coordinator/holdups.hpp"

#include <ranges>

#include "partition/speed_estimator.hpp"

namespace tickgrid {
namespace {

/// A culprit has been waited for this many times as long as any path between the others, and as much longer again as it
/// holds more than the median machine. On links that are all full, nobody stands out so far.
constexpr double kOutlier = 4;
/// Any path may have been waited for this long.
constexpr Duration kUsualWait = 3s;
constexpr Duration kLeastTimeToHandOver = 10s;
/// A longer gap between heartbeats is not counted, since the worker or the leader may not have been running.
constexpr Duration kLongestBeatGap = 4 * kBeatEvery;

}  // namespace

void Holdups::restart() {
  heard_at_.clear();
  waits_.clear();
  culprits_.clear();
}

const WorkerBeat* Holdups::beat_of(WorkerId worker) const {
  const auto heard = context_.roll.workers().find(worker);
  return heard != context_.roll.workers().end() ? context_.current_beat(heard->second.beat.member) : nullptr;
}

bool Holdups::stores_are_prompt() const {
  return std::ranges::all_of(context_.books().stores,
                             [&](const StoreLocation& store) { return context_.roll.is_prompt(store.id); });
}

void Holdups::hear(Instant now, const WorkerBeat& beat) {
  if (std::exchange(saved_tick_, context_.state().saved_tick()) != context_.state().saved_tick()) waits_.clear();
  if (beat.generation != context_.schedule().generation()) return;
  Instant& heard_at = heard_at_.try_emplace(beat.member.id, now).first->second;
  const Duration passed = std::min(now - std::exchange(heard_at, now), kLongestBeatGap);
  if (checkpoints_.arrears(now) == Duration{}) return;

  const Member& self = beat.member;
  const bool uploads = beat.upload_lags && checkpoints_.awaits(self.id);
  if (uploads || beat.activity.awaits_stores) {
    // A fault of the stores is never blamed on the workers, not even after it is over.
    const bool stores_are_sound = uploads ? checkpoints_.stores_are_proven(now) : stores_are_prompt();
    Wait& wait = waits_[{self.id, std::nullopt}];
    wait = {{self.machine}, wait.length + passed, wait.blamed + (stores_are_sound ? passed : 0s)};
  }
  for (const WorkerId id : beat.activity.awaited_workers) {
    // A neighbour that has not stepped the tick owes nothing yet.
    const WorkerBeat* sender = beat_of(id);
    if (sender == nullptr || sender->activity.stepped < beat.activity.stepped) continue;
    if (sender->member.machine == self.machine) continue;
    Wait& wait = waits_[{self.id, id}];
    wait = {{self.machine, sender->member.machine}, wait.length + passed, wait.blamed + passed};
  }
}

std::map<std::string, Holdups::Suspect> Holdups::suspects() const {
  std::map<std::string, Suspect> machines;
  for (const auto& heard : context_.roll.workers() | std::views::values) {
    if (context_.is_needed(heard.beat.member)) machines[heard.beat.member.machine].tile_bytes += heard.beat.tile_bytes;
  }
  for (const Wait& wait : waits_ | std::views::values) {
    for (const std::string& end : wait.ends) {
      const auto suspect = machines.find(end);
      if (suspect == machines.end()) continue;
      suspect->second.total += wait.blamed;
      suspect->second.longest = std::max(suspect->second.longest, wait.blamed);
    }
  }
  return machines;
}

Duration Holdups::longest_wait_without(const Machines& machines) const {
  Duration longest{};
  for (const Wait& wait : waits_ | std::views::values) {
    if (std::ranges::none_of(wait.ends, [&](const std::string& end) { return machines.contains(end); }))
      longest = std::max(longest, wait.length);
  }
  return longest;
}

/// The fewest machines, and at most half of them, without which the run would hardly have waited.
Holdups::Machines Holdups::find_culprits() const {
  const std::map<std::string, Suspect> machines = suspects();
  std::vector<std::pair<std::string, Suspect>> ranked(machines.begin(), machines.end());
  std::ranges::stable_sort(ranked, std::greater{}, [](const auto& machine) { return machine.second.total; });
  std::vector<double> sizes;
  for (const auto& [name, suspect] : ranked) sizes.push_back(double(suspect.tile_bytes));
  const double usual_bytes = median_of(sizes) + 1;

  Machines culprits;
  double least_ms = std::numeric_limits<double>::max();
  for (std::size_t at = 0; at < ranked.size() / 2; ++at) {
    const auto& [name, suspect] = ranked[at];
    least_ms = std::min(least_ms, in_ms(suspect.longest) / std::max(double(suspect.tile_bytes) / usual_bytes, 1.0));
    if (least_ms < kOutlier * in_ms(kUsualWait)) break;
    culprits.insert(name);
    // If the two ends of a path have waited only for each other, either may be at fault.
    const bool stands_out = suspect.total > ranked[at + 1].second.total + kUsualWait;
    if (stands_out && least_ms >= kOutlier * in_ms(longest_wait_without(culprits))) return culprits;
  }
  return {};
}

std::optional<Holdups::Verdict> Holdups::judge(Instant now) {
  const Duration arrears = checkpoints_.arrears(now);
  if (arrears < kLongArrears) {
    if (checkpoints_.age(now) > Duration{}) culprits_.clear();
    return std::nullopt;
  }
  if (culprits_.empty()) {
    culprits_ = find_culprits();
    blamed_at_ = now;
  }
  Verdict verdict{.is_out_of_time = arrears >= kSavingDeadline && now - blamed_at_ >= kLeastTimeToHandOver};
  for (const auto& heard : context_.roll.workers() | std::views::values) {
    if (culprits_.contains(heard.beat.member.machine)) verdict.workers.push_back(heard.beat.member);
  }
  if (std::ranges::any_of(verdict.workers, [&](const Member& one) { return context_.is_needed(one); })) return verdict;
  if (!culprits_.empty()) restart();
  return std::nullopt;
}

}  // namespace tickgrid
