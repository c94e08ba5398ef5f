// Gridded weather that comes as an input. It is kept as the text that the log holds, and any value is read straight
// from that, so it takes little more memory than its input (journal/new-weather.md).
#pragma once

#include <optional>
#include <span>
#include <string>

#include "tickgrid/description.hpp"
#include "wildfire/geometry/vector.hpp"
#include "wildfire/land/ground.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

/// Squares of 2 to the power `bits` plots, which cover a landscape from its north-west corner.
struct Zones {
  static constexpr int kMostBits = 15;

  Zones(const Georeference& plots, int side_bits)
      : bits(side_bits), columns(((plots.width - 1) >> bits) + 1), rows(((plots.height - 1) >> bits) + 1) {}

  int bits;
  std::int64_t columns;
  std::int64_t rows;
};

class WeatherGrid {
 public:
  static constexpr std::size_t kMostBands = 2000;

  struct Band {
    Milliseconds start_ms = 0;
    Milliseconds runs_out_ms = 0;
    Vector mean_m_s;  ///< to the millimetre
  };
  /// One member of LocalWeather: a value for each zone, row by row, or one for all.
  using Plane = std::vector<std::uint16_t>;

  /// The text is this head, and then each band's, in the order of their starts. It needs no escapes in JSON.
  static std::string head_of(Zones zones, bool has_moisture);
  /// The planes are in the order of LocalWeather, with or without the moistures.
  static void append(const Band& band, std::span<const Plane> planes, Zones zones, std::string& text);
  /// Nothing unless it is such a text, for that landscape.
  static std::optional<WeatherGrid> read(std::string text, const Georeference& plots);

  int zone_bits() const { return zones_.bits; }
  bool has_moisture() const { return planes_in_band_ > kWindPlanes; }
  const std::vector<Band>& bands() const { return bands_; }
  /// A plot beyond the landscape has the nearest zone's.
  LocalWeather at(std::size_t band, Point plot) const;
  /// The strongest wind and the driest fuels of a band.
  LocalWeather worst_of(std::size_t band) const;
  /// Of the dead fuels, over about a thousand zones that are evenly spread. It must have moistures.
  std::array<double, 3> mean_moistures_pct(std::size_t band) const;

 private:
  static constexpr std::size_t kWindPlanes = 2;
  static constexpr std::size_t kAllPlanes = 5;

  WeatherGrid(std::string digits, Zones zones, std::size_t planes_in_band)
      : digits_(std::move(digits)), zones_(zones), planes_in_band_(planes_in_band) {}

  bool find_blocks();
  std::uint64_t number_at(std::size_t at, int digits) const;
  std::span<const std::uint32_t> blocks_of(std::size_t band, std::size_t plane) const;
  std::uint16_t value_in(std::uint32_t block, int place) const;

  std::string digits_;  ///< each from 0 to 63
  Zones zones_;
  std::size_t planes_in_band_;
  std::vector<Band> bands_;
  std::vector<std::uint32_t> blocks_;        ///< where each begins among the digits
  std::vector<std::uint32_t> first_blocks_;  ///< of each plane, and then their end
};

}  // namespace tickgrid::models::fire
