#include "cluster/settings/run_options.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "os/resources.hpp"
#include "os/wall_time.hpp"
#include "scenario/run_clock.hpp"

namespace tickgrid::cluster {
namespace {

/// Each tick is due at the date and time at which it begins.
void follow_wall_clock(const Scenario& scenario, protocol::CoordinatorOptions& options) {
  const std::optional<scenario::RunClock> clock = scenario::RunClock::of(scenario);
  if (!clock) throw UserError("--follow-clock: the scenario has no date at which it starts; give it a `start`");
  if (!clock->start.has_zone)
    throw UserError("--follow-clock: the scenario's start has no zone; write one in `start`, or set `time_zone`");
  if (clock->tick_s * 1000 > RunOptions::kMostMs)
    throw UserError("--follow-clock: a tick may last an hour at most; make `tick_s` shorter");
  options.period = from_seconds(clock->tick_s);
  // A count of nanoseconds holds three centuries.
  constexpr std::chrono::duration<double> kFurthest = std::chrono::years(150);
  const std::chrono::duration<double> start = clock->start.time.time_since_epoch();
  options.first_due = from_seconds(std::clamp(start, -kFurthest / 2, kFurthest).count());
  options.wall_time = os::WallTime();
}

}  // namespace

Duration from_seconds(double seconds) { return std::chrono::round<Duration>(std::chrono::duration<double>(seconds)); }

std::vector<std::string> RunOptions::arguments() const {
  std::vector<std::string> words{fmt::format("--replicas={}", replicas),
                                 "--recovery=" + name_of(recovery),
                                 follow_clock ? "--follow-clock" : fmt::format("--tick-ms={}", tick_ms),
                                 fmt::format("--lead={}", lead_s),
                                 "--cutover=" + name_of(cutover),
                                 fmt::format("--balance={}", balance ? "on" : "off"),
                                 fmt::format("--repartition-every={}", repartition_every_s),
                                 fmt::format("--checkpoint-every={}", checkpoint_every_s),
                                 fmt::format("--keep-hours={}", keep_hours)};
  if (use_all_workers) words.emplace_back("--use-all-workers");
  if (as_large) words.emplace_back("--as-large");
  if (ticks) words.push_back(fmt::format("--ticks={}", *ticks));
  if (keep_every > 0)
    words.insert(words.end(), {fmt::format("--keep-every={}", keep_every), fmt::format("--keep-disk={}", keep_bytes)});
  return words;
}

protocol::CoordinatorOptions RunOptions::for_coordinator(const Scenario& scenario) const {
  constexpr double kHour_s = 3600;
  const std::optional<double> tick_s = scenario.kernel->describe().tick_s;
  protocol::CoordinatorOptions options{
      .replicas = replicas,
      .recovery = recovery,
      .ticks = ticks_to_run(scenario, ticks),
      .period = from_seconds(tick_ms / 1000),
      .lead = from_seconds(lead_s),
      .cutover = cutover,
      .balance = balance,
      .repartition_every = from_seconds(repartition_every_s),
      .checkpoint_every = from_seconds(checkpoint_every_s),
      .use_all_workers = use_all_workers,
      .keep_every = keep_every,
      .keep_bytes = keep_bytes,
      .keep_last = tick_s > 0 ? Tick(std::min<double>(std::ceil(keep_hours * kHour_s / *tick_s), INT32_MAX)) : 0};
  if (follow_clock) follow_wall_clock(scenario, options);
  return options;
}

void behave_as_large(protocol::CoordinatorOptions& options) {
  options.most_direct_senders = 3;
  options.aggregator_group = 2;
}

void behave_as_large(protocol::WorkerOptions& options) {
  options.forwarding = {.most_direct_neighbours = 1, .group_size = 2};
}

const std::map<std::string, protocol::CutoverMode>& cutover_modes() {
  static const std::map<std::string, protocol::CutoverMode> modes{{"pause", protocol::CutoverMode::pause},
                                                                  {"slices", protocol::CutoverMode::slices}};
  return modes;
}

std::string name_of(protocol::CutoverMode mode) {
  return std::ranges::find_if(cutover_modes(), [&](const auto& named) { return named.second == mode; })->first;
}

const std::map<std::string, protocol::RecoveryMode>& recovery_modes() {
  static const std::map<std::string, protocol::RecoveryMode> modes{{"rebuild", protocol::RecoveryMode::rebuild},
                                                                   {"rollback", protocol::RecoveryMode::rollback}};
  return modes;
}

std::string name_of(protocol::RecoveryMode mode) {
  return std::ranges::find_if(recovery_modes(), [&](const auto& named) { return named.second == mode; })->first;
}

Tick ticks_to_run(const Scenario& scenario, std::optional<Tick> asked) {
  if (asked > scenario.ticks) {
    throw UserError(
        fmt::format("--ticks: the scenario has only {} ticks; ask for no more, or raise its `ticks`", scenario.ticks));
  }
  return asked.value_or(scenario.ticks);
}

u64 parse_size(const std::string& text) {
  static const std::map<std::string_view, double> units{
      {"", 1},       {"B", 1},      {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}, {"K", 0x1p10},
      {"M", 0x1p20}, {"G", 0x1p30}, {"kB", 1e3},     {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12}};
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number);
  const auto unit = units.find(std::string_view(rest + (*rest == ' ' ? 1 : 0), end));
  if (error != std::errc{} || unit == units.end() || number < 0 || !(number * unit->second < 0x1p60)) {
    throw UserError(fmt::format("\"{}\" is not a size; write one such as 256MiB or 4GiB", text));
  }
  return u64(number * unit->second);
}

u64 parse_worker_memory(const std::string& text) {
  const u64 bytes = parse_size(text);
  if (bytes < protocol::least_worker_memory_bytes(1)) {
    throw UserError(fmt::format("{} leaves no room for cells; give a worker at least {}MiB", text,
                                protocol::least_worker_memory_bytes(1) / MiB));
  }
  return bytes;
}

u64 default_worker_memory(u32 workers) {
  // The last quarter is for the other roles, for the stores' writes on their way to disk, and for the system.
  const u64 share = os::usable_memory_bytes() / 4 * 3 / std::max(workers, 1U);
  return std::max(std::min(share, os::process_memory_bytes()), protocol::least_worker_memory_bytes(1));
}

}  // namespace tickgrid::cluster
