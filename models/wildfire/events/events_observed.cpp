// The part of Events that takes observations.
#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "tickgrid/maths.hpp"
#include "wildfire/events/events.hpp"
#include "wildfire/events/ring_text.hpp"
#include "wildfire/geometry/polygons.hpp"
#include "wildfire/geometry/slivers.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostCondensedLetters = 4 << 20;
/// So many take a few seconds.
constexpr double kMostSliverChecks = 500e6;
/// Fire that is younger may be overruled at will, as a slip is put right.
constexpr Milliseconds kTimeToCorrect_ms = 60'000;

/// A condensed observation has a stencil for each polygon, then its thin rings, and dots. A short one has many, so that
/// the memory that is set aside for its text has room for its shape.
std::size_t dots_after(const std::string& stencil) { return 88 - std::min<std::size_t>(stencil.size() / 3, 87); }

/// The cells of the landscape's tiles, and those that touch them.
Bounds around_tiles_of(const Georeference& grid) {
  const auto end = [](std::int64_t cells) { return (cells + kTileSide - 1) / kTileSide * kTileSide; };
  return {-1, -1, end(grid.width), end(grid.height)};
}

/// Those along its rings, and one for each row that they span.
double cells_to_trace(const Rings& rings) {
  double cells = 0;
  double north = HUGE_VAL;
  double south = -HUGE_VAL;
  for (const std::vector<Vector>& ring : rings) {
    for (std::size_t n = 1; n < ring.size(); ++n) cells += length(ring[n] - ring[n - 1]);
    north = std::min(north, ring[0].y);
    south = std::max(south, ring[0].y);
  }
  return cells + south - north;
}

Rings circle_around(Vector centre, double radius) {
  constexpr int kCorners = 24;
  std::vector<Vector> ring;
  for (int n = 0; n < kCorners; ++n) {
    const double degrees = 360.0 * n / kCorners;
    ring.push_back(centre + Vector{maths::cos_degrees(degrees), maths::sin_degrees(degrees)} * radius);
  }
  return {ring};
}

std::vector<Shape> polygons_of(const std::vector<Rings>& polygons) {
  std::vector<Shape> shapes;
  for (const Rings& rings : polygons) shapes.push_back(polygon_of(rings, 0));
  return shapes;
}

Shape::Cover cover_of(const std::vector<Shape>& shapes, Point origin) {
  Mask all{};
  Mask inner{};
  for (const Shape& shape : shapes) {
    if (!shape.may_touch({origin.x, origin.y, kTileSide})) continue;
    const Shape::Cover cover = shape.cover(origin);
    for (int r = 0; r < kTileSide; ++r) {
      all[r] |= cover.all[r];
      inner[r] |= cover.all[r] & ~cover.rim[r];
    }
  }
  Shape::Cover whole{all};
  for (int r = 0; r < kTileSide; ++r) whole.rim[r] = all[r] & ~inner[r];
  return whole;
}

Bounds tile_at(Point origin) { return surroundings({origin.x, origin.y, kTileSide}, 0); }

}  // namespace

ObservedFacts ObservedFacts::of(const Settings& condensed) {
  ObservedFacts facts;
  if (const auto times = condensed.find("seen_s")) {
    for (const Settings& time : times->list()) facts.seen_s.push_back(time.number(-1e12, 1e12));
  }
  if (const auto only_adds = condensed.find("only_adds")) facts.only_adds = only_adds->flag();
  if (const auto erase = condensed.find("erase")) facts.may_erase_most = erase->flag();
  if (const auto within = condensed.find("within")) facts.within = std::size_t(within->integer(1, INT32_MAX));
  return facts;
}

std::string ObservedFacts::as_keys() const {
  std::string keys;
  for (const double time_s : seen_s)
    keys += (keys.empty() ? R"("seen_s":[)" : ",") + std::to_string(std::int64_t(time_s));
  if (!keys.empty()) keys += "],";
  if (only_adds) keys += R"("only_adds":true,)";
  if (may_erase_most) keys += R"("erase":true,)";
  if (within > 0) keys += R"("within":)" + std::to_string(within) + ",";
  return R"("kind":"observed",)" + keys;
}

std::vector<Feature> Events::read_polygons(const Settings& input, std::string_view key, Use use) const {
  const Settings given = input[key];
  if (!given.is_list()) return read_geojson(input, given, use);
  require_rings_of_cells(given, 0);
  return {{given, {{Figure::Kind::polygon, read_rings(given, 1)}}}};
}

/// Their rings are closed.
Events::Sighting<Rings> Events::read_observed(const Settings& input) const {
  const Settings perimeter = input["perimeter"];
  Sighting<Rings> sighting;
  if (const auto erase = input.find("erase")) sighting.facts.may_erase_most = erase->flag();
  if (const auto within = input.find("within")) {
    for (const Feature& feature : read_polygons(input, "within", Use::area)) {
      for (const Figure& figure : feature.figures) sighting.within.push_back(figure.chains);
    }
    const auto is_on_landscape = [&](const Rings& rings) {
      return Polyline(rings).bounds(0).overlaps(cells_of(grid_));
    };
    if (std::ranges::none_of(sighting.within, is_on_landscape))
      within->refuse("has no polygon on the landscape; give the area that was seen, or leave it out if that is all");
  }
  std::vector<double> times_s;
  bool has_polygon = false;
  Rings specks;
  std::set<std::pair<double, double>> cells_of_points;
  const bool is_unburnt = !sighting.within.empty() && perimeter.is_list() && perimeter.list().empty();
  for (const Feature& feature :
       is_unburnt ? std::vector<Feature>() : read_polygons(input, "perimeter", Use::observation)) {
    if (feature.time_s) times_s.push_back(*feature.time_s);
    for (const auto& [kind, chains] : feature.figures) {
      has_polygon |= kind == Figure::Kind::polygon;
      const Vector at = chains[0][0];
      if (kind == Figure::Kind::polygon) {
        sighting.fire.push_back(chains);
      } else if (const double radius = feature.size_m.value_or(0) / grid_.cell_m; radius > 0) {
        sighting.fire.push_back(circle_around(at, radius));
      } else if (cells_of_points.emplace(std::floor(at.x), std::floor(at.y)).second) {
        specks.push_back({at, at});
      }
    }
  }
  // As one shape, they take no more memory than is set aside for their text.
  if (!specks.empty()) sighting.fire.push_back(std::move(specks));
  if (sighting.fire.empty() && !is_unburnt && !sighting.within.empty())
    perimeter.refuse(R"(has nothing on the landscape; write [] if nothing has burnt in "within")");
  sighting.facts.only_adds = !has_polygon && !sighting.fire.empty();
  if (!times_s.empty()) sighting.facts.seen_s = {std::ranges::min(times_s), std::ranges::max(times_s)};
  double checks = 0;
  for (const std::vector<Rings>* polygons : {&sighting.fire, &sighting.within}) {
    for (const Rings& rings : *polygons) checks += sliver_checks(closed(rings));
  }
  if (checks > kMostSliverChecks)
    perimeter.refuse_if_new("has too many specks for so jagged an outline; remove the rings smaller than a cell");
  for (std::vector<Rings>* polygons : {&sighting.fire, &sighting.within}) {
    for (Rings& rings : *polygons) rings = completed(std::move(rings));
  }
  return sighting;
}

void Events::require_fire(const Settings& perimeter, const Sighting<Shape>& sighting) const {
  const auto is_on_landscape = [&](const Shape& shape) { return shape.bounds().overlaps(cells_of(grid_)); };
  if (std::ranges::any_of(sighting.fire, is_on_landscape)) return;
  if (sighting.facts.only_adds) perimeter.refuse("has no point on the landscape; write [longitude, latitude]");
  if (sighting.within.empty() || !sighting.fire.empty())
    perimeter.refuse("has no polygon on the landscape, and would put out the whole fire; send that fire's perimeter");
}

std::vector<std::string> Events::condense_observation(const Settings& input, std::size_t most_bytes) const {
  const Settings perimeter = input["perimeter"];
  auto [fire, within, facts] = read_observed(input);
  double cells = 0;
  for (const std::vector<Rings>* polygons : {&fire, &within}) {
    for (const Rings& rings : *polygons) cells += cells_to_trace(rings);
  }
  if (cells > kLongestOutline) perimeter.refuse(kTooLong);
  require_fire(perimeter, {polygons_of(fire), polygons_of(within), facts});
  std::string text;
  const auto add = [&](const Rings& rings) {
    const std::string one = Stencil::trace(rings, kHalfWidthOfRim, around_tiles_of(grid_), kMostCondensedLetters);
    if (one.empty()) return false;
    text += one;
    for (const std::vector<Vector>& ring : rings) {
      if (is_thin(ring)) append_ring(ring, text);
    }
    text.append(dots_after(one), '.');
    if (text.size() > kMostCondensedLetters) perimeter.refuse(kTooLong);
    return true;
  };
  for (const Rings& rings : within) facts.within += std::size_t{add(rings)};
  if (facts.within == 0 && !within.empty())
    input["within"].refuse("has no cell of the landscape; give the area that was seen");
  for (const Rings& rings : fire) add(rings);
  return InputParts::inputs_for(facts.as_keys(), text, most_bytes);
}

Events::Sighting<Shape> Events::take_condensed(const Settings& input, Tick tick, InputParts& parts) const {
  Sighting<Shape> sighting{.facts = ObservedFacts::of(input)};
  std::istringstream text(parts.take_text(input, tick));
  std::size_t letters = 0;
  for (std::string one; std::getline(text, one, '.');) {
    if (one.empty()) continue;
    const std::string cells = one.substr(0, one.find(kBeforeRing));
    std::optional<Stencil> stencil = Stencil::read(cells, around_tiles_of(grid_));
    const std::optional<Rings> thin_rings = rings_in(std::string_view(one).substr(cells.size()));
    letters += one.size() + dots_after(cells);
    if (!stencil || !thin_rings || letters > text.view().size())
      input["cells"].refuse("is damaged, or of another landscape; copy the log's line as it is");
    (sighting.within.size() < sighting.facts.within ? sighting.within : sighting.fire)
        .emplace_back(*std::move(stencil), *thin_rings);
  }
  return sighting;
}

IgnitionSite Events::observe(const Settings& input, Tick tick, InputParts& parts) {
  const bool is_condensed = input.find("cells").has_value();
  const Settings perimeter = input[is_condensed ? "cells" : "perimeter"];
  Sighting<Shape> sighting;
  if (is_condensed) {
    sighting = take_condensed(input, tick, parts);
  } else {
    const Sighting<Rings> read = read_observed(input);
    sighting = {polygons_of(read.fire), polygons_of(read.within), read.facts};
  }
  require_fire(perimeter, sighting);
  require_present(perimeter, sighting.facts.seen_s, tick);
  const Area within =
      sighting.within.empty() ? nullptr : std::make_shared<Area::element_type>(std::move(sighting.within));
  if (!sighting.facts.only_adds) {
    const bool may_erase_most = sighting.facts.may_erase_most;
    Observed observed{tick, ignitions_added_, may_erase_most, !may_erase_most};
    if (within) {
      const Observed earlier = observes(tick) ? *observations_.latest_by(tick) : Observed{};
      observed = {tick, earlier.first_ignition, earlier.may_erase_most, earlier.is_weighed || !may_erase_most};
      Bounds bounds = within->front().bounds();
      for (const Shape& shape : *within) bounds = bounds.hull(shape.bounds());
      glimpses_.add({bounds, tick, tick}, {within, ignitions_added_, may_erase_most});
    }
    observations_.replace({.first = tick, .last = tick}, observed);
  }
  for (Shape& shape : sighting.fire) {
    add_ignition(
        {.shape = std::move(shape), .at_ms = Milliseconds(tick) * tick_ms_, .is_observed = true, .within = within});
  }
  return {tick, cells_of(grid_)};
}

Mask Events::cells_seen(Point origin, Tick tick) const {
  Mask seen{};
  if (!observes(tick) || observations_.latest_by(tick)->first_ignition) {
    seen.fill(UINT64_MAX);
    return seen;
  }
  glimpses_.for_each({tile_at(origin), tick, tick}, [&](const Glimpse& glimpse) {
    const Mask cells = cover_of(*glimpse.within, origin).all;
    for (int r = 0; r < kTileSide; ++r) seen[r] |= cells[r];
  });
  return seen;
}

/// Where the fire is cut off by the edge of what was seen, that edge is its rim.
Shape::Cover Events::confined(Shape::Cover cover, const Ignition& ignition, Point origin) const {
  if (ignition.within) {
    const Shape::Cover seen = cover_of(*ignition.within, origin);
    for (int r = 0; r < kTileSide; ++r) {
      cover.all[r] &= seen.all[r];
      cover.rim[r] = (cover.rim[r] | seen.rim[r]) & cover.all[r];
    }
  }
  if (ignition.number < scheduled_) return cover;
  const Tick tick = ignition.at_ms / tick_ms_;
  glimpses_.for_each({tile_at(origin), tick, tick}, [&](const Glimpse& later) {
    if (later.first_ignition <= ignition.number) return;
    const Mask overruled = cover_of(*later.within, origin).all;
    for (int r = 0; r < kTileSide; ++r) {
      cover.all[r] &= ~overruled[r];
      cover.rim[r] &= ~overruled[r];
    }
  });
  return cover;
}

/// Those of a tile that the observations of the tick put out, if they have burnt.
Mask Events::cells_refuted(Point origin, Tick tick) const {
  Mask refuted = cells_seen(origin, tick);
  const Mask lit = cells_lit(origin, Milliseconds(tick) * tick_ms_);
  for (int r = 0; r < kTileSide; ++r) refuted[r] &= ~lit[r];
  return refuted;
}

/// Those of a tile that an observation of the tick that says `erase` has seen, and has not found burnt.
Mask Events::cells_given_up(Point origin, Tick tick) const {
  const std::vector<const Ignition*> lit = ignitions({origin.x, origin.y, kTileSide}, tick);
  Mask given_up{};
  const auto add = [&](Mask seen, const Area& within) {
    for (const Ignition* fire : lit) {
      if (!fire->is_observed || fire->within != within) continue;
      const Mask cells = fire->shape.cover(origin).all;
      for (int r = 0; r < kTileSide; ++r) seen[r] &= ~cells[r];
    }
    for (int r = 0; r < kTileSide; ++r) given_up[r] |= seen[r];
  };
  if (observations_.latest_by(tick)->may_erase_most) add(cells_seen(origin, tick), nullptr);
  glimpses_.for_each({tile_at(origin), tick, tick}, [&](const Glimpse& glimpse) {
    if (glimpse.may_erase_most) add(cover_of(*glimpse.within, origin).all, glimpse.within);
  });
  return given_up;
}

bool Events::refutes_any(Square square, Tick tick) const {
  if (square.x >= grid_.width || square.y >= grid_.height) return false;
  if (!observes_all(tick) && !glimpses_.any_of({surroundings(square, 0), tick, tick}, [](auto&) { return true; }))
    return false;
  const std::int64_t half = square.side / 2;
  if (half < kTileSide) return cells_refuted({std::uint32_t(square.x), std::uint32_t(square.y)}, tick) != Mask{};
  return std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int quarter) {
    return refutes_any({square.x + quarter % 2 * half, square.y + quarter / 2 * half, half}, tick);
  });
}

/// Of what the observations between the survey and that tick have left. What is given up does not count as erased.
double Events::share_erased(const Survey& burnt, Tick tick) const {
  std::map<std::pair<std::uint32_t, std::uint32_t>, Mask> tiles;
  for (const auto [x, y] : burnt.cells)
    tiles[{x - x % kTileSide, y - y % kTileSide}][y % kTileSide] |= std::uint64_t{1} << x % kTileSide;
  const auto count_left_by = [&](Tick observed) {
    int left = 0;
    for (auto& [origin, cells] : tiles) {
      const Mask refuted = cells_refuted({origin.first, origin.second}, observed);
      const Mask given_up = observed == tick ? cells_given_up({origin.first, origin.second}, tick) : Mask{};
      for (int r = 0; r < kTileSide; ++r) left += std::popcount(cells[r] &= ~refuted[r] | given_up[r]);
    }
    return left;
  };
  auto before = double(burnt.cells.size());
  for (auto earlier = latest_observation(tick - 1); before > 0 && earlier > burnt.tick;
       earlier = latest_observation(*earlier - 1))
    before = count_left_by(*earlier);
  return before > 0 ? 1 - count_left_by(tick) / before : 0;
}

/// A true perimeter lies around the places where its fire was lit or last seen. Each of those counts by its size.
bool Events::misses_most_ignitions(Tick tick) const {
  const Tick first = latest_observation(tick - 1).value_or(0);
  const Tick last = tick - (kTimeToCorrect_ms + tick_ms_ - 1) / tick_ms_;
  if (last < first) return false;
  std::set<std::size_t> met;
  for (const Ignition* seen : ignitions({0, 0, kMapSide}, tick)) {
    const Bounds box = seen->shape.bounds();
    const std::int64_t slack = 2 + std::min(box.east - box.west, box.south - box.north) / 4;
    ignitions_.for_each({{box.west - slack, box.north - slack, box.east + slack, box.south + slack}, first, last},
                        [&](const Ignition& earlier) { met.insert(earlier.number); });
  }
  std::array<double, 2> cells_if_met{};
  ignitions_.for_each({cells_of(grid_), first, last}, [&](const Ignition& earlier) {
    const Bounds box = earlier.shape.bounds();
    if (may_light(earlier, {0, 0, kMapSide}, earlier.at_ms / tick_ms_))
      cells_if_met.at(met.count(earlier.number)) += double(box.east - box.west + 1) * double(box.south - box.north + 1);
  });
  return cells_if_met[0] > 0 && cells_if_met[0] >= cells_if_met[1];
}

std::optional<std::string> Events::doubt_about_erasure(Tick tick,
                                                       const std::function<Survey()>& survey_burnt_cells) const {
  if (!observes(tick) || !observations_.latest_by(tick)->is_weighed || !refutes_any({0, 0, kMapSide}, tick))
    return std::nullopt;
  const std::string mend = R"(; add "within", the area that was seen, if it shows only part of the fire, or )"
                           R"(add "erase": true if the rest has not burnt)";
  if (const double share = share_erased(survey_burnt_cells(), tick); share > 0.5) {
    return "this observation would erase most of the fire, as about " + std::to_string(std::lround(100 * share)) +
           "% of what has burnt lies beyond it" + mend;
  }
  if (!observes_all(tick) || observations_.latest_by(tick)->may_erase_most || !misses_most_ignitions(tick))
    return std::nullopt;
  return "this observation would erase most of a fire, as it is far from where that was lit or last seen" + mend;
}

}  // namespace tickgrid::models::fire
