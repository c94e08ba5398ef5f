// The ground that a fire burns on: imported from rasters, generated, or the same everywhere.
#pragma once

#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <variant>

#include "tickgrid/description.hpp"
#include "tickgrid/pages.hpp"
#include "wildfire/land/ground.hpp"
#include "wildfire/land/north_turns.hpp"
#include "wildfire/land/valleys.hpp"
#include "wildfire/physics/fuels.hpp"

namespace tickgrid::models::fire {

class Landscape {
 public:
  /// Each is x, y, width and height.
  using Boxes = std::vector<std::array<std::int64_t, 4>>;

  /// A generated one.
  Landscape(const Settings& table, std::uint32_t seed, const Fuels& fuels);
  explicit Landscape(const Imported& imported);

  /// Its cells are the plots.
  const Georeference& place() const { return place_; }
  /// Where north lies in the middle, clockwise from the top of the map.
  double true_north_deg() const { return true_north_deg_; }
  bool is_imported() const { return std::holds_alternative<Rasters>(source_); }
  Overview overview() const;
  /// For each fuel, ground on which it burns as fast as anywhere in the landscape.
  const std::vector<Ground>& fastest() const { return fastest_; }
  /// The cells of `grid` that touch the landscape's sides, or a margin that has no data.
  Boxes edge(const Georeference& grid) const;

  /// The imported pages that hold these plots. The bounds are inclusive, and may lie outside the landscape.
  std::vector<PageNumber> pages(std::int64_t west, std::int64_t north, std::int64_t east, std::int64_t south) const;

  /// Must be called in each step before at().
  void begin_step(const Pages& pages) {
    pages_ = &pages;
    open_page_ = nullptr;
  }

  /// Unmapped outside the landscape.
  Ground at(std::int64_t column, std::int64_t row) {
    if (column < 0 || row < 0 || column >= place_.width || row >= place_.height) return {};
    const PageNumber number = page_number(column / kPageSide, row / kPageSide);
    if (open_page_ == nullptr || number != open_number_) open(number);
    const std::byte* plot = open_page_ + (row % kPageSide * kPageSide + column % kPageSide) * plot_bytes_;
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    std::memcpy(&first, plot, sizeof first);
    std::memcpy(&last, plot + plot_bytes_ - sizeof last, sizeof last);
    return std::bit_cast<Ground>(first | std::uint64_t{last >> 8 * (sizeof(Ground) - plot_bytes_)} << 32);
  }

  /// The number of a square of plots that have the same weather at all times. It is 0 everywhere if no weather is
  /// gridded, and one north will do for the whole landscape.
  std::uint32_t zone_of(std::int64_t column, std::int64_t row) const {
    return std::uint32_t(row >> finest_zone_bits_ << 16 | column >> finest_zone_bits_);
  }
  Point first_plot_of(std::uint32_t zone) const {
    return {std::uint32_t(std::int64_t{zone & 0xffff} << finest_zone_bits_),
            std::uint32_t(std::int64_t{zone >> 16} << finest_zone_bits_)};
  }
  /// For weather that comes later, in zones of 2 to this power plots. No result depends on it.
  void refine_zones(int zone_bits) { finest_zone_bits_ = std::min(finest_zone_bits_, zone_bits); }
  /// Of the scenario's rasters, whose bands count from 1.
  LocalWeather weather_in(Point plot, int band) const;
  /// A wind that was laid on the map by true_north_deg(), as it blows by the north of that plot's zone. The zones are
  /// the scenario's, unless those of later weather are given.
  Vector turned_for(Point plot, std::optional<int> zone_bits, Vector wind) const;

 private:
  using Rasters = std::shared_ptr<const Overview>;
  using Uniform = Ground;
  using Source = std::variant<Rasters, Valleys, Uniform>;
  using GeneratedPages = std::map<PageNumber, std::shared_ptr<const GroundPage>>;
  /// The pages that any copy has generated lately, so that a new copy need not generate them again.
  struct SharedPages {
    std::mutex mutex;
    GeneratedPages pages;
  };

  static Ground generated(Source& source, std::int64_t column, std::int64_t row);
  std::int64_t pages_across() const { return (place_.width + kPageSide - 1) / kPageSide; }
  PageNumber page_number(std::int64_t x, std::int64_t y) const { return PageNumber(y * pages_across() + x); }
  std::int64_t zones_across_page() const { return kPageSide >> zone_bits_; }
  PageNumber weather_page(PageNumber ground, int band) const;
  void open(PageNumber number);
  std::shared_ptr<const GroundPage> generate(PageNumber number);

  Source source_;
  Georeference place_;
  double true_north_deg_ = 0;
  std::shared_ptr<const NorthTurns> north_turns_;  ///< none on a narrow landscape
  std::int64_t plot_bytes_ = sizeof(Ground);
  /// A zone is 2 to this power plots wide. Each page of ground has pages of weather, which follow all of the ground's.
  /// Each of those holds some bands, one after another.
  int zone_bits_ = 62;
  int finest_zone_bits_ = zone_bits_;
  int bands_ = 0;
  int bands_in_page_ = 1;
  std::vector<Ground> fastest_;
  std::shared_ptr<const Boxes> margin_ = std::make_shared<const Boxes>();  ///< its plots that touch fuel
  std::shared_ptr<SharedPages> shared_ = std::make_shared<SharedPages>();

  const Pages* pages_ = nullptr;
  GeneratedPages generated_pages_;  ///< those that this copy uses, which it reads without the lock
  PageNumber open_number_ = 0;
  const std::byte* open_page_ = nullptr;
};

struct Site {
  Landscape landscape;
  /// Those of the scenario's vector files, with positions in plots.
  std::optional<Settings> ignitions = {};
  std::optional<Settings> barriers = {};
  std::optional<Settings> places = {};
  std::optional<Settings> earlier_rims = {};  ///< in metres
  std::optional<Settings> weather_bands = {};
  std::optional<Settings> places_file = {};  ///< what that file says of itself
};

/// The importer's arguments for the wind and the dead fuels' moistures, if any of them is a raster.
std::vector<std::string> arguments_for_weather(const Settings& weather);

/// Runs the import only if the scenario names rasters or vector files.
Site read_site(const Setup& setup);

}  // namespace tickgrid::models::fire
