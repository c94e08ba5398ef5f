#include "protocol/coordinator/health/path_waits.hpp"

#include <ranges>

#include "base/backoff.hpp"
#include "partition/speed_estimator.hpp"

namespace tickgrid::protocol {
namespace {

/// A culprit has been waited for this many times as long as any path between the others, and as much longer again as it
/// holds more than the median machine. On links that are all full, nobody stands out so far.
constexpr double kOutlier = 4;
/// Any path may have been waited for this long.
constexpr Duration kUsualWait = 3s;
/// So many usual waits are enough for a second culprit, whose bytes mostly pass while the run waits for the first.
constexpr double kHiddenOutlier = 2;
/// So much of the wait for the next part of a chunk is put down to the worker's link. That alone makes no culprit.
constexpr Duration kLongestPart = 8s;
static_assert(kLongestPart < kOutlier * kUsualWait);
constexpr std::size_t kMostTested = 16;
constexpr Backoff kTimeToHandOver{.first = 10s, .most_doublings = 10};
/// A longer gap between heartbeats is not counted, since the worker or the leader may not have been running.
constexpr Duration kLongestBeatGap = 4 * kHeartbeatInterval;

}  // namespace

void PathWaits::restart() {
  if (!culprits_.empty()) ++drops_;
  unsaved_since_ = kNever;
  forget();
}

void PathWaits::forget() {
  heard_at_.clear();
  arrivals_.clear();
  waits_.clear();
  has_passed_.clear();
  culprits_.clear();
}

const WorkerHeartbeat* PathWaits::heartbeat_of(WorkerId worker) const {
  const auto heard = context_.detector.workers().find(worker);
  return heard != context_.detector.workers().end() ? context_.current_heartbeat(heard->second.heartbeat.member)
                                                    : nullptr;
}

bool PathWaits::stores_are_prompt() const {
  return std::ranges::all_of(context_.metadata().stores,
                             [&](const StoreLocation& store) { return context_.detector.is_prompt(store.id); });
}

/// If nothing arrives at all, it takes BlockedWorkers to find out whether the stores serve anybody.
bool PathWaits::is_being_served(Instant now, const WorkerHeartbeat& loader) {
  Arrival& last = arrivals_[loader.member.id];
  const bool has_more = std::exchange(last.count, loader.activity.received) != loader.activity.received;
  if (has_more || loader.is_receiving(Lane::bulk)) last.at = now;
  return now < last.at + kLongestPart && stores_are_prompt() && !context_.saved_is_in_danger();
}

void PathWaits::note_saved_tick(Instant now) {
  const bool is_new = std::exchange(saved_tick_, context_.state().saved_tick()) != context_.state().saved_tick();
  if (is_new || context_.schedule().recorded() <= saved_tick_ || now < unsaved_since_) unsaved_since_ = now;
  if (!is_new) return;
  waits_.clear();
  has_passed_.clear();
  // A save that the culprits have held up does not cut short their time to hand over.
  if (culprits_.empty()) drops_ = 0;
}

void PathWaits::hear(Instant now, const WorkerHeartbeat& heartbeat) {
  note_saved_tick(now);
  const bool is_current = heartbeat.generation == context_.schedule().generation();
  if (!is_current && !context_.is_needed(heartbeat.member)) return;
  Instant& heard_at = heard_at_.try_emplace(heartbeat.member.id, now).first->second;
  const Duration passed = std::min(now - std::exchange(heard_at, now), kLongestBeatGap);
  if (checkpoints_.arrears(now) == Duration{}) return;

  const Member& self = heartbeat.member;
  const bool uploads = heartbeat.upload_lags && checkpoints_.awaits(self.id);
  const bool awaits_news =
      heartbeat.position.index < context_.state().position().index && heartbeat.is_receiving(Lane::control);
  if (awaits_news || (heartbeat.needs_load_order && !heartbeat.activity.awaits_stores)) {
    Wait& wait = waits_[{self.id, self.id}];
    wait = {{self.machine}, wait.length + passed, wait.blamed + passed};
  }
  // Its other waits are those of a generation that is over.
  if (!is_current) return;
  if (uploads || heartbeat.activity.awaits_stores) {
    // A fault of the stores is never blamed on the workers, not even after it is over.
    const bool stores_are_sound = uploads ? checkpoints_.stores_are_proven(now, self) : is_being_served(now, heartbeat);
    Wait& wait = waits_[{self.id, std::nullopt}];
    wait = {{self.machine}, wait.length + passed, wait.blamed + (stores_are_sound ? passed : 0s)};
  }
  for (const WorkerId id : heartbeat.activity.awaited_workers) {
    const WorkerHeartbeat* sender = heartbeat_of(id);
    if (sender == nullptr || !sender->activity.has_sent_to(heartbeat.activity)) continue;
    if (sender->member.machine == self.machine) continue;
    Wait& wait = waits_[{self.id, id}];
    wait = {{self.machine, sender->member.machine}, wait.length + passed, wait.blamed + passed};
  }
}

/// The neighbours of a machine that is at fault have waited longer than most, so its paths are left out.
std::vector<std::pair<std::string, PathWaits::Suspect>> PathWaits::rank_suspects(const Machines& except,
                                                                                 const Machines& at_fault) const {
  std::map<std::string, Suspect> machines;
  for (const auto& heard : context_.detector.workers() | std::views::values) {
    if (context_.is_needed(heard.heartbeat.member) && !except.contains(heard.heartbeat.member.machine))
      machines[heard.heartbeat.member.machine].tile_bytes += heard.heartbeat.tile_bytes;
  }
  for (const Wait& wait : waits_ | std::views::values) {
    if (wait.involves(at_fault)) continue;
    for (const std::string& end : wait.ends) {
      const auto suspect = machines.find(end);
      if (suspect != machines.end()) suspect->second.total += wait.blamed;
    }
  }
  std::vector<std::pair<std::string, Suspect>> ranked(machines.begin(), machines.end());
  std::ranges::stable_sort(ranked, std::greater{}, [](const auto& machine) { return machine.second.total; });
  return ranked;
}

bool PathWaits::Wait::involves(const Machines& machines) const {
  return std::ranges::any_of(ends, [&](const std::string& end) { return machines.contains(end); });
}

Duration PathWaits::longest_wait_without(const Machines& machines) const {
  Duration longest{};
  for (const Wait& wait : waits_ | std::views::values) {
    if (!wait.involves(machines)) longest = std::max(longest, wait.length);
  }
  return longest;
}

/// A machine is not blamed for a path whose other end is at fault.
Duration PathWaits::longest_blame_on(const std::string& machine, const Machines& at_fault) const {
  Duration longest{};
  for (const Wait& wait : waits_ | std::views::values) {
    if (wait.ends.contains(machine) && !wait.involves(at_fault)) longest = std::max(longest, wait.blamed);
  }
  return longest;
}

/// The fewest machines, and at most half of them, without which the run would hardly have waited.
PathWaits::Machines PathWaits::find_culprits() const {
  std::vector<double> sizes;
  for (const auto& [name, suspect] : rank_suspects({}, {})) sizes.push_back(double(suspect.tile_bytes));
  const double usual_bytes = partition::median_of(sizes) + 1;

  Machines culprits;
  Machines at_fault;
  double least_ms = std::numeric_limits<double>::max();
  while (culprits.size() < sizes.size() / 2) {
    const auto ranked = rank_suspects(culprits, at_fault);
    const auto& [name, suspect] = ranked[0];
    const double longest_ms = in_ms(longest_blame_on(name, at_fault));
    least_ms = std::min(least_ms, longest_ms / std::max(double(suspect.tile_bytes) / usual_bytes, 1.0));
    // If the two ends of a path have waited only for each other, either may be at fault.
    const bool stands_out = suspect.total > ranked[1].second.total + kUsualWait;
    if (least_ms < (stands_out && !at_fault.empty() ? kHiddenOutlier : kOutlier) * in_ms(kUsualWait)) break;
    culprits.insert(name);
    if (!stands_out) continue;
    if (least_ms >= kOutlier * in_ms(longest_wait_without(culprits))) return culprits;
    at_fault = culprits;
  }
  return {};
}

void PathWaits::test_suspects(Instant now, Quarantine& quarantine) {
  if (longest_wait_without({}) <= kUsualWait) return;
  const auto ranked = rank_suspects({}, {});
  for (const auto& [name, suspect] : ranked | std::views::take(kMostTested)) {
    if (has_passed_.contains(name)) continue;
    if (const std::optional<bool> passed = quarantine.test_link(now, name, context_.detector))
      has_passed_[name] = *passed;
  }
}

/// If most have failed, the leader's link may be the slow one, or all may be full.
PathWaits::Machines PathWaits::failed_links() const {
  Machines failed;
  for (const auto& [name, has_passed] : has_passed_) {
    if (!has_passed) failed.insert(name);
  }
  return 2 * failed.size() <= has_passed_.size() ? failed : Machines{};
}

/// The run waits for at least as long as a rollback would set it back. And since a fault may follow the tiles, each
/// rollback that has not led to a save gives the next culprits twice as long.
bool PathWaits::is_out_of_time(Instant now) const {
  const Duration arrears = checkpoints_.arrears(now);
  const Duration at_stake = now - std::min(unsaved_since_, now) - arrears;
  return arrears >= std::max(kSavingDeadline, at_stake) && now - blamed_at_ >= kTimeToHandOver.after(drops_);
}

std::optional<PathWaits::Verdict> PathWaits::judge(Instant now) {
  if (checkpoints_.arrears(now) < kLongArrears) {
    if (checkpoints_.age(now) > Duration{}) culprits_.clear();
    return std::nullopt;
  }
  if (culprits_.empty()) {
    blamed_at_ = now;
    // Unless a rollback has already been in vain, their time to hand over begins no later than the saving's deadline.
    if (drops_ == 0) blamed_at_ -= std::max(checkpoints_.arrears(now) - kSavingDeadline, Duration{});
  }
  // One that shows later, or only in a test, leaves with the same rollback.
  if (Machines found = find_culprits(); std::ranges::includes(found, culprits_)) culprits_ = std::move(found);
  if (!culprits_.empty()) culprits_.merge(failed_links());
  Verdict verdict{.is_out_of_time = is_out_of_time(now)};
  for (const auto& heard : context_.detector.workers() | std::views::values) {
    if (culprits_.contains(heard.heartbeat.member.machine)) verdict.workers.push_back(heard.heartbeat.member);
  }
  if (std::ranges::any_of(verdict.workers, [&](const Member& one) { return context_.is_needed(one); })) return verdict;
  if (!culprits_.empty()) forget();
  return std::nullopt;
}

}  // namespace tickgrid::protocol
