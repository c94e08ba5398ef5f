#include "partition/forecaster.hpp"

#include <queue>
#include <utility>

#include "partition/fronts.hpp"

namespace tickgrid {
namespace {

/// It takes this many unchanged pieces to tell that a worker has slowed, rather than that its work has grown.
constexpr std::size_t kLeastWitnesses = 8;
/// For tiles that ignite before anything has been measured.
constexpr double kGuessedNsPerByte = 0.5;
/// Memory is set aside for the growth of this many ticks beyond the one being sealed.
constexpr double kReserveTicks = 8;
constexpr std::size_t kMostIgnitions = 256;

bool follows(Range range, TileKey done) { return range.from >= done && !range.empty() && range.end <= kEndKey; }

/// The level is taken as measured, since a worker's own noise has been divided out of it. Only the trend is smoothed.
Estimate updated(Estimate before, Load measured, double ticks, double trend_gain) {
  // Load that has vanished from the land around a piece may not haunt it.
  if (before.level.work_ns > 3 * measured.work_ns && before.level.bytes > 3 * measured.bytes) {
    before = before * (3 * measured.bytes / before.level.bytes);
  }
  return {measured, before.trend * (1 - trend_gain) + (measured - before.level) * (trend_gain / ticks)};
}

}  // namespace

void Forecaster::assume(std::span<const RangeLoad> load) {
  measured_ = LoadMap(load);
  expected_is_current_ = false;
}

void Forecaster::observe(const LoadSample& survey) {
  const auto ticks = static_cast<double>(survey.tick - tick_.value_or(survey.tick));
  line_up(survey);
  recall(survey.tick);
  const std::vector<SpeedEstimator::Scale> scales = gauges_.observe(survey, slowness_seen(survey), tuning_);
  const double trend_gain = 1 - std::exp(-ticks / (tuning_.trend_memory * std::max(work_ticks_, 1.0)));
  measured_.clear();
  for (const auto& [piece, profile, afresh, before] : measurements_) {
    const auto [slowness, correction] = scales[profile];
    const Load load{static_cast<double>(piece->cost_ns) / slowness, static_cast<double>(piece->bytes)};
    Estimate estimate = afresh ? Estimate{load, {}} : updated(before, load, ticks, trend_gain);
    estimate.level.work_ns *= correction;
    estimate.trend.work_ns *= correction;
    measured_.append(piece->range, estimate);
  }
  tick_ = survey.tick;
  expected_is_current_ = false;
}

/// Puts all the pieces in the order of the curve, but for any that overlap one before.
void Forecaster::line_up(const LoadSample& survey) {
  using Next = std::tuple<TileKey, u32, std::size_t>;  // a piece's first key, its profile, its place there
  std::priority_queue<Next, std::vector<Next>, std::greater<>> queue;
  for (u32 profile = 0; profile < survey.profiles.size(); ++profile) {
    const auto& pieces = survey.profiles[profile].pieces;
    if (!pieces.empty()) queue.emplace(pieces.front().range.from, profile, 0);
  }
  measurements_.clear();
  TileKey done = 0;
  while (!queue.empty()) {
    auto [from, profile, index] = queue.top();
    queue.pop();
    const TileKey others_from = queue.empty() ? UINT64_MAX : std::get<0>(queue.top());
    const auto& pieces = survey.profiles[profile].pieces;
    for (; index < pieces.size() && pieces[index].range.from <= others_from; ++index) {
      if (!follows(pieces[index].range, done)) continue;
      measurements_.push_back({&pieces[index], profile});
      done = pieces[index].range.end;
    }
    if (index < pieces.size()) queue.emplace(pieces[index].range.from, profile, index);
  }
}

/// Gives each piece the old load of its own keys and of the land around it. So all of that is accounted for, and the
/// errors from cutting through old pieces cancel within a range.
void Forecaster::recall(Tick tick) {
  LoadMap ignited;
  for (; !ignitions_.empty() && ignitions_.front().tick < tick; ignitions_.pop_front()) {
    ignited = ignited + ignitions_.front().map;
  }
  const bool has_past = tick_ && *tick_ < tick;
  const bool any_ignited = ignited.total().level.bytes > 0;
  LoadMap::Reader past(measured_);
  LoadMap::Reader guessed(ignited);
  for (auto it = measurements_.begin(); it != measurements_.end(); ++it) {
    const bool last = it + 1 == measurements_.end();
    const TileKey end = last ? kEndKey : coarsest_seam(it->piece->range.end, it[1].piece->range.from);
    it->before = past.up_to(end);
    it->afresh = !has_past || (any_ignited && guessed.up_to(end).level.bytes > 0);
  }
}

/// For each profile, the median ratio of cost to known work, over the pieces that have kept their size. Trends are
/// left out on purpose: a rising slowness and a falling trend would explain each other for ever.
std::vector<double> Forecaster::slowness_seen(const LoadSample& survey) const {
  constexpr std::size_t kMost = 32;
  std::vector<double> ratios(survey.profiles.size() * kMost);
  std::vector<std::size_t> counts(survey.profiles.size());
  for (const auto& [piece, profile, afresh, before] : measurements_) {
    const double work_ns = before.level.work_ns;
    const bool same_size = std::abs(static_cast<double>(piece->bytes) - before.level.bytes) < before.level.bytes / 100;
    if (afresh || !same_size || work_ns < 1 || piece->cost_ns == 0) continue;
    ratios[profile * kMost + counts[profile]++ % kMost] = static_cast<double>(piece->cost_ns) / work_ns;
  }
  std::vector<double> seen(survey.profiles.size());
  for (std::size_t profile = 0; profile < seen.size(); ++profile) {
    if (counts[profile] < kLeastWitnesses) continue;
    seen[profile] = median_of(std::span(ratios).subspan(profile * kMost, std::min(counts[profile], kMost)));
  }
  return seen;
}

LoadMap Forecaster::new_tiles(Tick tick, std::span<const RangeLoad> ignitions) const {
  const Load known = measured_.total().level;
  const double ns_per_byte = known.work_ns > 0 && known.bytes > 0 ? known.work_ns / known.bytes : kGuessedNsPerByte;
  std::vector<RangeLoad> added;
  for (RangeLoad load : ignitions) {
    if (last_ignition_tick_ == tick - 1 && overlaps(last_ignited_, load.range)) continue;
    if (load.cost_ns == 0)
      load.cost_ns = static_cast<u64>(std::min(static_cast<double>(load.bytes) * ns_per_byte, 1e18));
    added.push_back(load);
  }
  added = not_yet_in(measured_, added);
  for (const Ignition& earlier : ignitions_) added = not_yet_in(earlier.map, added);
  return LoadMap(added);
}

bool Forecaster::ignite(Tick tick, std::span<const RangeLoad> ignitions) {
  LoadMap added = new_tiles(tick, ignitions);
  last_ignition_tick_ = tick;
  last_ignited_.clear();
  for (const RangeLoad& load : ignitions) extend(last_ignited_, load.range);
  if (added.total().level.bytes <= 0) return false;
  if (ignitions_.size() == kMostIgnitions) ignitions_.pop_front();
  ignitions_.push_back({tick, std::move(added)});
  expected_is_current_ = false;
  return true;
}

LoadForecast Forecaster::outlook_on(const LoadMap& map, Tick tick) const {
  static const LoadMap nothing;
  const auto age = static_cast<double>(std::max<Tick>(tick - tick_.value_or(tick), 0));
  return {.map = map,
          .unborn = !ignitions_.empty() && ignitions_.back().tick == tick ? ignitions_.back().map : nothing,
          .cargo_ticks = std::min(age, tuning_.most_trend_ticks),
          .work_ticks = std::min(age + tuning_.lead_ticks, tuning_.most_trend_ticks),
          .bytes_ticks = std::min(age, tuning_.most_trend_ticks) + kReserveTicks};
}

LoadForecast Forecaster::outlook(Tick tick) {
  if (!std::exchange(expected_is_current_, true)) {
    work_ticks_ = outlook_on(measured_, tick).work_ticks;
    LoadMap additions = spill_of(measured_, work_ticks_, tuning_.spilling_growth);
    for (const Ignition& ignition : ignitions_) additions = additions + ignition.map;
    expected_ = measured_ + additions;
  }
  return outlook_on(expected_, tick);
}

Load Forecaster::expected_total(Tick tick) const {
  Load total = outlook_on(measured_, tick).expect(measured_.total());
  for (const Ignition& ignition : ignitions_) total = total + ignition.map.total().level;
  return total;
}

}  // namespace tickgrid
