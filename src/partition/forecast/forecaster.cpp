#include "partition/forecast/forecaster.hpp"

#include <queue>
#include <utility>

#include "partition/forecast/fronts.hpp"
#include "partition/forecast/surges.hpp"

namespace tickgrid::partition {
namespace {

/// It takes this many unchanged pieces to tell that a worker has slowed, rather than that its work has grown.
constexpr std::size_t kLeastUnchangedPieces = 8;
/// The cost that is assumed for tiles that activate before anything has been measured.
constexpr double kGuessedNsPerByte = 0.5;
/// Memory is set aside for the growth of this many ticks beyond the one being sealed.
constexpr double kHeadroomTicks = 8;
constexpr std::size_t kMostActivations = 256;

bool follows(Range range, TileKey done) { return range.from >= done && !range.empty() && range.end <= grid::kEndKey; }

/// The smoothing gains of the two trends: the weight of a new measurement in each.
struct Gains {
  double size = 0;
  double cost = 0;
};

/// The level is taken as measured, since the worker's own noise has been divided out of it. Work changes because tiles
/// come and go, which is counted exactly and must be followed quickly, and because their costs change, which is noisy.
/// So the two trends are smoothed separately.
Estimate updated(Estimate before, Load measured, double ticks, Gains gains) {
  // Load that has vanished from the keys around a range says nothing about the range itself.
  if (before.level.work_ns > 3 * measured.work_ns && before.level.bytes > 3 * measured.bytes) {
    before = before * (3 * measured.bytes / before.level.bytes);
  }
  const Load change = (measured - before.level) * (1 / ticks);
  const double size_trend = std::lerp(before.trend.bytes, change.bytes, gains.size);
  const double cost_trend = std::lerp(before.trend.work_ns - before.trend.bytes * ns_per_byte(before.level),
                                      change.work_ns - change.bytes * ns_per_byte(measured), gains.cost);
  return {measured, {size_trend * ns_per_byte(measured) + cost_trend, size_trend}};
}

}  // namespace

void Forecaster::assume(std::span<const RangeLoad> load) {
  measured_ = LoadMap(load);
  forecast_.reset();
}

void Forecaster::observe(const LoadSample& sample) {
  const auto ticks = static_cast<double>(sample.tick - tick_.value_or(sample.tick));
  sort_pieces(sample);
  attach_history(sample.tick);
  const std::vector<SpeedEstimator::Scale> scales = speeds_.observe(sample, slowness_seen(sample), tuning_);
  const auto gain = [&](double memory) { return 1 - std::exp(-ticks / (memory * std::max(work_ticks_, 1.0))); };
  const Gains gains{gain(tuning_.size_trend_memory), gain(tuning_.cost_trend_memory)};
  SurgeFinder surges(measured_.total().level, sample.profiles.size(), tuning_.surge_contrast);
  const double bytes_before = measured_.total().level.bytes;
  measured_.clear();
  for (const auto& [piece, profile, jumped, before] : measurements_) {
    const auto [slowness, correction] = scales[profile];
    const Load load{static_cast<double>(piece->cost_ns) / slowness, static_cast<double>(piece->bytes)};
    Estimate estimate = jumped ? Estimate{load, {}} : updated(before, load, ticks, gains);
    estimate.level.work_ns *= correction;
    estimate.trend.work_ns *= correction;
    measured_.append(piece->range, estimate);
    if (!jumped) surges.compare(piece->range, before.level, load, ticks);
  }
  if (ticks > 0) growth_ = std::lerp(growth_, (measured_.total().level.bytes - bytes_before) / ticks, gains.size);
  surges_ = surges.confirmed();
  tick_ = sample.tick;
  forecast_.reset();
}

/// Puts the pieces of all the profiles in the order of the curve, and leaves out any that overlaps an earlier one.
void Forecaster::sort_pieces(const LoadSample& sample) {
  using Next = std::tuple<TileKey, u32, std::size_t>;  // a piece's first key, its profile, its place there
  std::priority_queue<Next, std::vector<Next>, std::greater<>> queue;
  for (u32 profile = 0; profile < sample.profiles.size(); ++profile) {
    const auto& pieces = sample.profiles[profile].pieces;
    if (!pieces.empty()) queue.emplace(pieces.front().range.from, profile, 0);
  }
  measurements_.clear();
  TileKey done = 0;
  while (!queue.empty()) {
    auto [from, profile, index] = queue.top();
    queue.pop();
    const TileKey others_from = queue.empty() ? UINT64_MAX : std::get<0>(queue.top());
    const auto& pieces = sample.profiles[profile].pieces;
    for (; index < pieces.size() && pieces[index].range.from <= others_from; ++index) {
      if (!follows(pieces[index].range, done)) continue;
      measurements_.push_back({&pieces[index], profile});
      done = pieces[index].range.end;
    }
    if (index < pieces.size()) queue.emplace(pieces[index].range.from, profile, index);
  }
}

/// Gives each piece the old load of its own keys and of the empty keys around it. All the old load is then accounted
/// for, and the errors from cutting through old pieces cancel within a range.
void Forecaster::attach_history(Tick tick) {
  LoadMap activated;
  for (; !activations_.empty() && activations_.front().tick < tick; activations_.pop_front()) {
    activated = activated + activations_.front().map;
  }
  const bool has_past = tick_ && *tick_ < tick;
  const bool any_activated = activated.total().level.bytes > 0;
  LoadMap::Reader past(measured_);
  LoadMap::Reader guessed(activated);
  for (auto it = measurements_.begin(); it != measurements_.end(); ++it) {
    const bool last = it + 1 == measurements_.end();
    const TileKey end = last ? grid::kEndKey : coarsest_seam(it->piece->range.end, it[1].piece->range.from);
    it->before = past.up_to(end);
    it->jumped = !has_past || (any_activated && guessed.up_to(end).level.bytes > 0);
  }
}

/// For each profile, the median ratio of cost to known work, over the pieces that have kept their size. Trends are left
/// out on purpose. Otherwise a rising slowness and a falling trend could cancel, and both estimates would drift without
/// bound.
std::vector<double> Forecaster::slowness_seen(const LoadSample& sample) const {
  constexpr std::size_t kMost = 32;
  std::vector<double> ratios(sample.profiles.size() * kMost);
  std::vector<std::size_t> counts(sample.profiles.size());
  for (const auto& [piece, profile, jumped, before] : measurements_) {
    const double work_ns = before.level.work_ns;
    const bool same_size = std::abs(static_cast<double>(piece->bytes) - before.level.bytes) < before.level.bytes / 100;
    if (jumped || !same_size || work_ns < 1 || piece->cost_ns == 0) continue;
    ratios[profile * kMost + counts[profile]++ % kMost] = static_cast<double>(piece->cost_ns) / work_ns;
  }
  std::vector<double> seen(sample.profiles.size());
  for (std::size_t profile = 0; profile < seen.size(); ++profile) {
    if (counts[profile] < kLeastUnchangedPieces) continue;
    seen[profile] = median_of(std::span(ratios).subspan(profile * kMost, std::min(counts[profile], kMost)));
  }
  return seen;
}

LoadMap Forecaster::new_tiles(Tick tick, std::span<const RangeLoad> activations) const {
  const Load known = measured_.total().level;
  const double usual = known.work_ns > 0 && known.bytes > 0 ? ns_per_byte(known) : kGuessedNsPerByte;
  std::vector<RangeLoad> added;
  for (RangeLoad load : activations) {
    // A live input can add activations to a tick after those of later ticks have been counted.
    if (last_activation_tick_ >= tick - 1 && grid::overlaps(last_activated_, load.range)) continue;
    if (load.cost_ns == 0) load.cost_ns = static_cast<u64>(std::min(static_cast<double>(load.bytes) * usual, 1e18));
    added.push_back(load);
  }
  added = not_yet_in(measured_, added);
  for (const Activation& earlier : activations_) added = not_yet_in(earlier.map, added);
  return LoadMap(added);
}

void Forecaster::activate(Tick tick, std::span<const RangeLoad> activations) {
  LoadMap added = new_tiles(tick, activations);
  last_activation_tick_ = tick;
  last_activated_.clear();
  for (const RangeLoad& load : activations) extend(last_activated_, load.range);
  if (added.total().level.bytes <= 0) return;
  if (activations_.size() == kMostActivations) activations_.pop_front();
  activations_.insert(std::ranges::upper_bound(activations_, tick, {}, &Activation::tick), {tick, std::move(added)});
  forecast_.reset();
}

Forecast Forecaster::forecast(Tick tick, double wariness) {
  const auto coming = std::ranges::lower_bound(activations_, tick, {}, &Activation::tick);
  if (forecast_ && (coming == activations_.end() || forecast_->expects_new_tiles(tick))) return *forecast_;

  Forecast next;
  next.tuning_ = tuning_;
  next.sample_tick_ = tick_;
  next.sampled_ = measured_.total();
  // Pieces of scattered messages are cut anew in each sample. What one loses may be dismissed, while another gains it.
  next.sampled_.trend.bytes = std::min(next.sampled_.trend.bytes, growth_);
  work_ticks_ = next.at(tick).work_ticks;
  const double least_growth = tuning_.front_growth / (1 + wariness);
  LoadMap additions = advance_fronts(measured_, work_ticks_, least_growth, wariness * tuning_.front_margin);
  if (!surges_.empty()) additions = additions + advance_surges(measured_, surges_, work_ticks_);
  LoadMap new_tiles;
  for (auto activation = activations_.begin(); activation != activations_.end(); ++activation) {
    if (activation == coming) {
      next.first_activation_ = activation->tick;
      next.existing_ = std::make_shared<const LoadMap>(measured_ + additions);
    }
    if (activation >= coming) new_tiles = new_tiles + activation->map;
    additions = additions + activation->map;
    next.activated_.push_back(
        {activation->tick, activation->map.total().level, surely_new_bytes(measured_, activation->map)});
  }
  next.new_tiles_ = std::make_shared<const LoadMap>(std::move(new_tiles));
  next.map_ = std::make_shared<const LoadMap>(measured_ + additions);
  return forecast_.emplace(std::move(next));
}

LoadForecast Forecast::at(Tick tick) const {
  static const LoadMap nothing;
  const auto age = static_cast<double>(std::max<Tick>(tick - sample_tick_.value_or(tick), 0));
  return {.map = *map_,
          .new_tiles = expects_new_tiles(tick) ? *new_tiles_ : nothing,
          .existing = expects_new_tiles(tick) ? *existing_ : *map_,
          .elapsed_ticks = std::min(age, tuning_.most_trend_ticks),
          .work_ticks = std::min(age + tuning_.lead_ticks, tuning_.most_trend_ticks),
          .bytes_ticks = std::min(age, tuning_.most_trend_ticks) + kHeadroomTicks};
}

Load Forecast::total(Tick tick) const {
  Load total = at(tick).expect(sampled_);
  for (const Addition& addition : activated_) {
    if (addition.tick <= tick) total = total + addition.load;
  }
  return total;
}

double Forecast::firm_bytes(Tick tick) const {
  double bytes = measured() ? at(tick).expect(sampled_).bytes : 0;
  for (const Addition& addition : activated_) bytes += addition.tick <= tick ? addition.firm_bytes : 0;
  return bytes;
}

}  // namespace tickgrid::partition
