// What people do to the land: ignitions and firebreaks, from the scenario or from live inputs.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/extras.hpp"
#include "wildfire/events/firebreaks.hpp"
#include "wildfire/events/geojson.hpp"
#include "wildfire/events/input_parts.hpp"
#include "wildfire/events/rim_ages.hpp"
#include "wildfire/geometry/shape.hpp"
#include "wildfire/options.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

/// The land that an observation has seen. Null is all of it.
using Area = std::shared_ptr<const std::vector<Shape>>;

struct Ignition {
  Shape shape;
  Milliseconds at_ms = 0;
  std::size_t number = 0;  ///< how many were added before it
  bool is_observed = false;
  std::uint32_t fire_age_s = 0;  ///< of an exported perimeter that has lost the ages of its rim
  Area within = {};              ///< It lights nothing beyond.
};

/// What a condensed observation says beside its text.
struct ObservedFacts {
  static ObservedFacts of(const Settings& condensed);
  /// JSON, with a comma after each key.
  std::string as_keys() const;

  /// The earliest and the latest time of its features, if they have any.
  std::vector<double> seen_s;
  /// It has only points, and puts nothing out.
  bool only_adds = false;
  bool may_erase_most = false;
  /// So many of the text's polygons, from the first on, are the land that was seen.
  std::size_t within = 0;
};

class Events {
 public:
  Events(Georeference grid, Milliseconds tick_ms, const Calendar& calendar, int edition);

  /// Refuses a new ignition whose positions are not cells of the landscape.
  void require_cells(const Settings& ignition) const;
  /// One of the scenario's, whose positions are in units of `cells_per_unit` cells.
  Ignition schedule_ignition(const Settings& table, double cells_per_unit, std::uint32_t fire_age_s);
  /// Those of the file that the scenario names. An earlier build's import is a list of the scenario's kind.
  std::vector<Ignition> schedule_file(const Settings& imported, double cells_per_plot, const Setup& setup);
  /// One of the import's `earlier_rims`.
  void add_rim_ages(const Settings& rim);
  /// What ignite() would add.
  std::vector<Ignition> read_live_ignitions(const Settings& input, Tick tick) const;
  IgnitionSite ignite(const Settings& input, Tick tick);
  /// Lights an observed perimeter, and puts out all that is beyond it on the land that was seen.
  IgnitionSite observe(const Settings& input, Tick tick, InputParts& parts);
  /// A cause and a mend, if the last observation of that tick would erase most of the fire, and does not say so.
  std::optional<std::string> doubt_about_erasure(Tick tick, const std::function<Survey()>& survey_burnt_cells) const;
  /// The inputs that stand for a large observation.
  std::vector<std::string> condense_observation(const Settings& input, std::size_t most_bytes) const;
  void cut_firebreak(const Settings& input, Tick tick);
  /// Like schedule_file().
  void add_barriers(const Settings& imported, double cells_per_plot, const Setup& setup);
  /// Refuses the file of places if it is not whole, or has an invalid polygon.
  void check_places(const Settings& imported, const Setup& setup) const;

  bool ignites(Square square, Tick tick) const;
  /// Those of the tick that may touch the square, in the order in which they were added.
  std::vector<const Ignition*> ignitions(Square square, Tick tick) const;
  /// The cells of a tile that it takes. One that lies beside a firebreak burns on its own side, however wide the cells.
  Shape::Cover cover(const Ignition& ignition, Point origin) const;
  std::optional<Tick> latest_observation(Tick by) const {
    const Observed* last = observations_.latest_by(by);
    return last != nullptr ? std::optional(last->tick) : std::nullopt;
  }
  bool observes(Tick tick) const { return latest_observation(tick) == tick; }
  bool observes_all(Tick tick) const { return observes(tick) && observations_.latest_by(tick)->first_ignition; }
  /// The cells of a tile that the observations of that tick have seen.
  Mask cells_seen(Point origin, Tick tick) const;
  /// The cells of a tile that an observation or an ignition of that moment holds.
  Mask cells_lit(Point origin, Milliseconds at_ms) const;
  /// Whether any ignition is a run's exported perimeter.
  bool has_earlier_fire() const { return has_earlier_fire_; }
  const RimAges& rim_ages() const { return *rim_ages_; }
  const Firebreaks& firebreaks() const { return firebreaks_; }

 private:
  /// The last one of its tick.
  struct Observed {
    Tick tick = 0;
    /// That of the tick's last observation of all the land, if it has one.
    std::optional<std::size_t> first_ignition;
    /// Whether that one says `erase`.
    bool may_erase_most = false;
    /// Whether any that is not overruled lacks `erase`.
    bool is_weighed = false;
  };
  /// An observation of part of the land.
  struct Glimpse {
    Area within;
    std::size_t first_ignition = 0;
    bool may_erase_most = false;
  };
  /// An observation as it is read, whether it is condensed or not. Its points are tiny polygons.
  template <class Polygon>
  struct Sighting {
    std::vector<Polygon> fire;
    std::vector<Polygon> within;
    ObservedFacts facts;
  };

  Milliseconds time_of(const Settings& ignition) const;
  bool may_light(const Ignition& ignition, Square square, Tick tick) const;
  void require_cells(const Settings& shape, const std::vector<Settings>& chains, double radius) const;
  void require_rings_of_cells(const Settings& perimeter, double radius) const;
  void require_present(const Settings& perimeter, std::span<const double> seen_s, Tick tick) const;
  Vector read_position(const Settings& x, const Settings& y, double cells_per_unit) const;
  std::vector<Vector> read_points(const Settings& points, double cells_per_unit) const;
  Rings read_rings(const Settings& rings, double cells_per_unit) const;
  Shape read_shape(const Settings& table, double cells_per_unit) const;
  std::vector<Shape> shapes_of(const Feature& feature, double radius_m) const;
  std::vector<Feature> read_file(const std::string& key, Use use, const Settings& imported, double cells_per_plot,
                                 const Setup& setup) const;
  std::vector<Feature> read_geojson(const Settings& input, const Settings& geojson, Use use) const;
  std::vector<Feature> read_polygons(const Settings& input, std::string_view key, Use use) const;
  Sighting<Rings> read_observed(const Settings& input) const;
  Sighting<Shape> take_condensed(const Settings& input, Tick tick, InputParts& parts) const;
  void require_fire(const Settings& perimeter, const Sighting<Shape>& sighting) const;
  double half_width_of(std::optional<double> width_m) const;
  void add_firebreaks(const std::vector<Feature>& features, Tick earliest);
  /// What is left of an ignition's cells by the area that it was seen in, and by the later observations of its tick.
  Shape::Cover confined(Shape::Cover cover, const Ignition& ignition, Point origin) const;
  Mask cells_refuted(Point origin, Tick tick) const;
  Mask cells_given_up(Point origin, Tick tick) const;
  bool refutes_any(Square square, Tick tick) const;
  double share_erased(const Survey& burnt, Tick tick) const;
  bool misses_most_ignitions(Tick tick) const;
  /// Gives it its number.
  IgnitionSite add_ignition(Ignition ignition);

  Georeference grid_;
  Milliseconds tick_ms_;
  Calendar calendar_;
  int edition_;
  InputIndex<Ignition> ignitions_;
  InputIndex<Observed> observations_;
  InputIndex<Glimpse> glimpses_;
  std::shared_ptr<RimAges> rim_ages_ = std::make_shared<RimAges>();  ///< No input changes them.
  bool has_earlier_fire_ = false;
  std::size_t ignitions_added_ = 0;
  std::size_t scheduled_ = 0;  ///< how many are the scenario's, which come first
  Firebreaks firebreaks_;
};

}  // namespace tickgrid::models::fire
