// The text is in base 64, with each number's lowest digit first. Its head has the format, the zones' bits and the
// number of planes in a band. A band has its times and its mean wind, and then its planes. A plane is cut into blocks
// of 6 x 4 zones, row by row. A block has its least value and a width in bits, and then by how much each value exceeds
// that.
#include "wildfire/weather/weather_grid.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tickgrid::models::fire {
namespace {

constexpr std::string_view kLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr int kFormat = 0;
constexpr int kHeadDigits = 3;
constexpr int kTimeDigits = 6;
constexpr int kSpeedDigits = 3;
constexpr int kCalm_mm_s = 1 << 17;
constexpr int kBlockColumns = 6;
constexpr int kBlockRows = 4;
constexpr int kBlockValues = kBlockColumns * kBlockRows;
constexpr int kBlockHeadDigits = 3;
/// In place of the first block's width: its least value is that of the whole plane.
constexpr int kUniform = 15;
constexpr std::uint16_t kDriest_tenths_pct = 10;
constexpr std::uint16_t kWettest_tenths_pct = 2500;

std::int64_t blocks_across(Zones zones) { return (zones.columns + kBlockColumns - 1) / kBlockColumns; }
std::int64_t blocks_down(Zones zones) { return (zones.rows + kBlockRows - 1) / kBlockRows; }

void append_number(std::uint64_t number, int digits, std::string& text) {
  for (; digits > 0; --digits, number /= 64) text += kLetters[number % 64];
}

void append_block(const std::array<std::uint16_t, kBlockValues>& values, std::string& text) {
  const auto [least, most] = std::ranges::minmax(values);
  const int width = int(std::bit_width(unsigned(most - least)));
  append_number(least * 16 + width, kBlockHeadDigits, text);
  std::uint64_t unwritten = 0;
  int bits = 0;
  for (const std::uint16_t value : values) {
    unwritten |= std::uint64_t(value - least) << bits;
    for (bits += width; bits >= 6; bits -= 6, unwritten /= 64) append_number(unwritten, 1, text);
  }
}

void append_plane(const WeatherGrid::Plane& plane, Zones zones, std::string& text) {
  if (std::ranges::count(plane, plane[0]) == std::ssize(plane))
    return append_number(plane[0] * 16 + kUniform, kBlockHeadDigits, text);
  for (std::int64_t top = 0; top < zones.rows; top += kBlockRows) {
    for (std::int64_t left = 0; left < zones.columns; left += kBlockColumns) {
      std::array<std::uint16_t, kBlockValues> values{};
      for (int n = 0; n < kBlockValues; ++n) {
        values[n] = plane[std::min(top + n / kBlockColumns, zones.rows - 1) * zones.columns +
                          std::min(left + n % kBlockColumns, zones.columns - 1)];
      }
      append_block(values, text);
    }
  }
}

std::uint16_t as_moisture(std::uint16_t value) { return std::clamp(value, kDriest_tenths_pct, kWettest_tenths_pct); }

}  // namespace

std::string WeatherGrid::head_of(Zones zones, bool has_moisture) {
  return {kLetters[kFormat], kLetters[zones.bits], kLetters[has_moisture ? kAllPlanes : kWindPlanes]};
}

void WeatherGrid::append(const Band& band, std::span<const Plane> planes, Zones zones, std::string& text) {
  for (const Milliseconds time_ms : {band.start_ms, band.runs_out_ms}) append_number(time_ms, kTimeDigits, text);
  for (const double m_s : {band.mean_m_s.x, band.mean_m_s.y})
    append_number(kCalm_mm_s + std::lround(m_s * 1000), kSpeedDigits, text);
  for (const Plane& plane : planes) append_plane(plane, zones, text);
}

std::optional<WeatherGrid> WeatherGrid::read(std::string text, const Georeference& plots) {
  static constexpr auto kDigitsFrom1 = [] {
    std::array<char, 256> digits{};
    for (std::size_t n = 0; n < kLetters.size(); ++n) digits[std::uint8_t(kLetters[n])] = char(n + 1);
    return digits;
  }();
  for (char& letter : text) {
    if (kDigitsFrom1[std::uint8_t(letter)] == 0) return std::nullopt;
    letter = char(kDigitsFrom1[std::uint8_t(letter)] - 1);
  }
  if (text.size() <= kHeadDigits || text[0] != kFormat || text[1] < 1 || text[1] > Zones::kMostBits)
    return std::nullopt;
  const Zones zones(plots, text[1]);
  const std::size_t planes = std::uint8_t(text[2]);
  text.shrink_to_fit();
  WeatherGrid grid(std::move(text), zones, planes);
  if ((planes != kWindPlanes && planes != kAllPlanes) || !grid.find_blocks()) return std::nullopt;
  return grid;
}

/// Returns whether the bands end with the digits, and are in order.
bool WeatherGrid::find_blocks() {
  std::size_t at = kHeadDigits;
  const auto take = [&](int digits) { return number_at(std::exchange(at, at + digits), digits); };
  const auto take_ms = [&] { return Milliseconds(std::min<std::uint64_t>(take(kTimeDigits), kNeverMs)); };
  const auto take_m_s = [&] { return (double(take(kSpeedDigits)) - kCalm_mm_s) / 1000; };
  while (at < digits_.size()) {
    const Band band{take_ms(), take_ms(), {take_m_s(), take_m_s()}};
    if (band.start_ms == kNeverMs || (!bands_.empty() && band.start_ms <= bands_.back().start_ms)) return false;
    bands_.push_back(band);
    for (std::size_t plane = 0; plane < planes_in_band_; ++plane) {
      first_blocks_.push_back(std::uint32_t(blocks_.size()));
      for (std::int64_t block = 0; block < blocks_across(zones_) * blocks_down(zones_); ++block) {
        if (at >= digits_.size()) return false;
        blocks_.push_back(std::uint32_t(at));
        const std::uint64_t width = take(kBlockHeadDigits) % 16;
        if (width == kUniform && block > 0) return false;
        if (width == kUniform) break;
        at += width * kBlockValues / 6;
      }
    }
  }
  first_blocks_.push_back(std::uint32_t(blocks_.size()));
  blocks_.shrink_to_fit();
  return at == digits_.size() && bands_.size() <= kMostBands;
}

/// Digits beyond the end are 0.
std::uint64_t WeatherGrid::number_at(std::size_t at, int digits) const {
  std::uint64_t number = 0;
  for (std::size_t end = std::min(at + digits, digits_.size()); end > at; --end)
    number = number * 64 + std::uint8_t(digits_[end - 1]);
  return number;
}

std::span<const std::uint32_t> WeatherGrid::blocks_of(std::size_t band, std::size_t plane) const {
  const std::size_t number = band * planes_in_band_ + plane;
  return {blocks_.data() + first_blocks_[number], blocks_.data() + first_blocks_[number + 1]};
}

std::uint16_t WeatherGrid::value_in(std::uint32_t block, int place) const {
  const std::uint64_t head = number_at(block, kBlockHeadDigits);
  const int width = int(head % 16) % kUniform;
  const int bit = place * width;
  return std::uint16_t(head / 16 + (number_at(block + kBlockHeadDigits + bit / 6, 4) >> bit % 6) % (1U << width));
}

LocalWeather WeatherGrid::at(std::size_t band, Point plot) const {
  const std::int64_t x = std::min<std::int64_t>(plot.x >> zones_.bits, zones_.columns - 1);
  const std::int64_t y = std::min<std::int64_t>(plot.y >> zones_.bits, zones_.rows - 1);
  const auto value = [&](std::size_t plane) {
    const auto blocks = blocks_of(band, plane);
    return value_in(blocks[blocks.size() > 1 ? y / kBlockRows * blocks_across(zones_) + x / kBlockColumns : 0],
                    int(y % kBlockRows * kBlockColumns + x % kBlockColumns));
  };
  LocalWeather weather{value(0), std::uint16_t(value(1) % 3600)};
  for (std::size_t plane = kWindPlanes; plane < planes_in_band_; ++plane)
    weather.dead_moisture_tenths_pct[plane - kWindPlanes] = as_moisture(value(plane));
  return weather;
}

LocalWeather WeatherGrid::worst_of(std::size_t band) const {
  LocalWeather worst;
  for (const std::uint32_t block : blocks_of(band, 0)) {
    for (int place = 0; place < kBlockValues; ++place)
      worst.wind_cm_s = std::max(worst.wind_cm_s, value_in(block, place));
  }
  for (std::size_t plane = kWindPlanes; plane < planes_in_band_; ++plane) {
    std::uint16_t least = UINT16_MAX;
    for (const std::uint32_t block : blocks_of(band, plane))
      least = std::min(least, std::uint16_t(number_at(block, kBlockHeadDigits) / 16));
    worst.dead_moisture_tenths_pct[plane - kWindPlanes] = as_moisture(least);
  }
  return worst;
}

std::array<double, 3> WeatherGrid::mean_moistures_pct(std::size_t band) const {
  constexpr std::int64_t kMostEachWay = 32;
  const std::int64_t columns = std::min(zones_.columns, kMostEachWay);
  const std::int64_t rows = std::min(zones_.rows, kMostEachWay);
  const auto plot = [&](std::int64_t n, std::int64_t of, std::int64_t zones) {
    return std::uint32_t((2 * n + 1) * zones / (2 * of) << zones_.bits);
  };
  std::array<double, 3> pct{};
  for (std::int64_t n = 0; n < columns * rows; ++n) {
    const LocalWeather one =
        at(band, {plot(n % columns, columns, zones_.columns), plot(n / columns, rows, zones_.rows)});
    for (std::size_t kind = 0; kind < pct.size(); ++kind) pct[kind] += one.dead_moisture_tenths_pct[kind];
  }
  for (double& sum : pct) sum /= double(10 * columns * rows);
  return pct;
}

}  // namespace tickgrid::models::fire
