#include "wildfire/events/geojson.hpp"

#include <algorithm>
#include <map>

#include "wildfire/events/producers.hpp"
#include "wildfire/geometry/nesting.hpp"
#include "wildfire/land/mesh.hpp"

namespace tickgrid::models::fire {
namespace {

using Kind = Figure::Kind;

/// Any other member of a feature counts as a property. The import adds the last two.
const Names kMembers{"type",        "id",    "bbox",       "crs",    "geometry", "properties",
                     "coordinates", "links", "geometries", "number", "imported"};

std::optional<Settings> member(const std::optional<Settings>& table, std::string_view key) {
  return table && table->is_table() ? table->find(key) : std::nullopt;
}

/// These are WGS 84, and the datums that lie within a metre or two of it.
void check_crs(const Settings& crs) {
  const auto properties = member(crs, "properties");
  const auto name = properties && properties->is_table() ? properties->find("name") : std::optional(crs);
  const std::string text = name && name->is_text() ? name->text() : "";
  const auto is_named = [&](const char* code) { return text.ends_with(code); };
  if (std::ranges::none_of(std::array{"CRS84", ":4326", "/4326", ":4979", ":4269", ":4258", ":4283"}, is_named))
    crs.refuse_if_new(in_quotes(text) + " is not WGS 84; convert it with ogr2ogr -t_srs EPSG:4326");
}

/// How a collection of so many features says that there are more, as ArcGIS, WFS, OGC API and STAC do.
std::optional<std::string> sign_of_more(const Settings& collection, double count) {
  for (const auto& table : {std::optional(collection), member(collection, "properties")}) {
    const auto exceeded = member(table, "exceededTransferLimit");
    if (exceeded && exceeded->is_flag() && exceeded->flag()) return "it has exceededTransferLimit";
  }
  for (const auto& total : {member(collection, "numberReturned"), member(collection, "numberMatched"),
                            member(collection, "totalFeatures"), member(member(collection, "context"), "matched")}) {
    if (!total || !total->is_number()) continue;
    if (const double all = total->number(-HUGE_VAL, HUGE_VAL); all > count && all < 1e18)
      return "it has " + std::to_string(std::int64_t(count)) + " features of " + std::to_string(std::int64_t(all));
  }
  // Some servers link to an empty page after the last.
  const auto matched = member(collection, "numberMatched");
  const bool is_counted = matched && matched->is_number();
  const auto links = member(collection, "links");
  for (const Settings& link : links && links->is_list() ? links->list() : std::vector<Settings>()) {
    const auto relation = member(link, "rel");
    const std::string to = relation && relation->is_text() ? relation->text() : "";
    if (!is_counted && (to == "next" || to.starts_with("prev"))) return "it links to another page";
  }
  for (const char* key : {"next", "previous"}) {
    const auto link = member(collection, key);
    if (!is_counted && link && link->is_text() && !link->text().empty()) return "it links to another page";
  }
  return std::nullopt;
}

/// A hull or a buffer that is made of detections keeps their labels, but is no pixel.
bool may_be_pixel(const Figure& polygon, double cell_m) {
  constexpr double kWidestPixel_m = 6000;
  const std::vector<Vector>& ring = polygon.chains[0];
  const auto is_near = [&](Vector corner) { return length(corner - ring[0]) * cell_m <= kWidestPixel_m; };
  const std::size_t corners = ring.size() - std::size_t{length(ring.back() - ring[0]) == 0};
  return polygon.chains.size() == 1 && corners == 4 && std::ranges::all_of(ring, is_near);
}

Figure centre_of(const Figure& polygon) {
  const auto [west, east] = std::ranges::minmax(polygon.chains[0], {}, &Vector::x);
  const auto [north, south] = std::ranges::minmax(polygon.chains[0], {}, &Vector::y);
  return {Kind::point, {{{(west.x + east.x) / 2, (north.y + south.y) / 2}}}};
}

class Reader {
 public:
  Reader(const VectorInput& input, const Georeference& grid, const Calendar& calendar)
      : input_(input), choices_(input.choices), grid_(grid), calendar_(calendar) {}

  std::vector<Feature> read() && {
    input_.geojson.ignore();
    if (!input_.path && grid_.lon_lat.size() < 4)
      input_.geojson.refuse("this landscape has no longitudes; send positions in cells");
    add(input_.geojson);
    number_ = first_unknown_number_;
    refuse_unknown();
    number_ = 0;
    if (!left_out_.empty()) report_left_out();
    return std::move(features_);
  }

 private:
  void doubt(const std::string& text) const {
    const std::string feature = number_ > 0 ? "feature " + std::to_string(number_) + ": " : "";
    const std::string file = input_.path ? input_.path->text() + (number_ > 0 ? ", " : ": ") : "";
    input_.path.value_or(input_.geojson).refuse_if_new(file + feature + text);
  }

  void doubt_if_whole(const std::string& cause_and_mend) const {
    if (!choices_.can_be_given) return doubt(cause_and_mend);
    if (!choices_.accept_incomplete)
      doubt(cause_and_mend + ", or " + choices_.advice("accept_incomplete", "true") + " to use what is there");
  }

  Labels labels_of(const Settings& object, bool is_collection) const {
    Labels labels(choices_, calendar_, input_.use, [this](const std::string& text) { doubt(text); });
    if (const auto properties = object.find("properties"); properties && properties->is_table()) {
      for (const std::string& key : properties->keys()) labels.add(key, (*properties)[key]);
    }
    for (const std::string& key : object.keys()) {
      const bool is_label = is_collection ? key == "time" || key == "time_s" : std::ranges::count(kMembers, key) == 0;
      if (is_label) labels.add(key, object[key]);
    }
    return labels;
  }

  void add(const Settings& object) {
    if (member(object, "error")) doubt("it is a service's error, and has no shapes; download it again");
    if (!object.find("type") && object.find("features"))
      object.refuse("is not GeoJSON; ask an ArcGIS service for f=geojson");
    if (object["type"].text() == "FeatureCollection") return add_collection(object);
    const auto number = input_.path ? object.find("number") : std::nullopt;
    number_ = number ? number->integer(1, INT32_MAX) : features_read_ + 1;
    ++features_read_;
    add_feature(object);
  }

  void add_collection(const Settings& collection) {
    check_crs_of(collection);
    const std::vector<Settings> features = collection["features"].list();
    const auto in_file = input_.path ? collection.find("number") : std::nullopt;
    if (const auto sign = sign_of_more(collection, in_file ? in_file->number(0, HUGE_VAL) : double(features.size())))
      doubt_if_whole("it is only part of a download, as " + *sign + "; download the rest, or ask for a smaller area");
    const std::size_t first = features_.size();
    for (const Settings& feature : features) add(feature);
    number_ = 0;
    const auto untimed = [](const Feature& feature) { return !feature.time_s; };
    if (choices_.ignore_times || input_.use == Use::area) return;
    if (std::ranges::none_of(std::span(features_).subspan(first), untimed)) return;
    const Labels labels = labels_of(collection, true);
    const std::optional<double> time_s = labels.time_s(false);
    if (!time_s) {
      std::vector<Label> dated = labels.unknown();
      std::erase_if(dated, [](const Label& label) { return !has_time(label.value); });
      return note_unknown(dated);
    }
    // It may be only that of the file, which an observation's must be near too.
    if (input_.use != Use::observation) {
      doubt(R"("time" stands beside the features; write it among the properties of each, or )" +
            choices_.advice_to_ignore_times());
    }
    for (Feature& feature : std::span(features_).subspan(first)) feature.time_s = feature.time_s.value_or(*time_s);
  }

  void add_feature(const Settings& object) {
    Feature feature{object};
    const Labels labels = labels_of(object, false);
    is_on_landscape_ = false;
    far_position_.reset();
    add_figures(object, feature.figures);
    const auto outside = input_.path ? member(object.find("imported"), "outside") : std::nullopt;
    // A producer's layer is of a whole country.
    if (labels.has_producer() && (outside || (!feature.figures.empty() && !is_on_landscape_))) return;
    if (outside) return doubt(outside->text());
    if (far_position_ && !(input_.path && input_.use == Use::area)) {
      far_position_->refuse(
          "is far from the landscape; write [longitude, latitude], as ogr2ogr -t_srs EPSG:4326 does, or cut off what "
          "is so far, as -clipdst does");
    }
    const bool must_hit = input_.use == Use::ignition || input_.use == Use::barrier;
    const char* const is_outside = "it is outside the landscape; write [longitude, latitude], or remove it";
    if (!input_.path && must_hit && !feature.figures.empty() && !is_on_landscape_) doubt(is_outside);
    if (const Label* other = input_.use == Use::area ? nullptr : labels.other_category()) {
      if (input_.use != Use::observation) return leave_out(*other);
      doubt("it is " + in_quotes(other->value) + ", and no fire; remove it, or " +
            choices_.advice_to_ignore({other->written}));
    }
    if (const Label* buried = input_.use == Use::barrier ? labels.underground() : nullptr) {
      // A run of an earlier edition has taken such lines for barriers.
      if (input_.edition >= 2) return leave_out({buried->written, buried->name, "underground"});
      doubt("its " + in_quotes(buried->written) +
            " says that it is underground, where it stops no fire; remove it, or " +
            choices_.advice_to_ignore({buried->written}));
    }
    if (feature.figures.empty()) return doubt_if_whole("it has no geometry; give it one, or remove it");
    for (Figure& figure : feature.figures) check(figure, labels);
    if (!input_.path && input_.use == Use::ignition && remove_points_outside(feature.figures)) {
      if (!labels.has_producer()) doubt(is_outside);
      if (feature.figures.empty()) return;
    }
    const bool has_point = std::ranges::count(feature.figures, Kind::point, &Figure::kind) > 0;
    if (input_.use == Use::ignition || input_.use == Use::barrier || has_point) feature.size_m = labels.size_m();
    if (!choices_.ignore_times && input_.use != Use::area) {
      feature.time_s = labels.time_s(has_point);
      if (!feature.time_s) note_unknown(labels.unknown());
    }
    if (!feature.size_m && (has_point || input_.use == Use::barrier)) note_unknown(labels.unknown_numbers());
    features_.push_back(std::move(feature));
  }

  void check(Figure& figure, const Labels& labels) {
    if (figure.kind == Kind::point && input_.use == Use::barrier)
      doubt("a point stops no fire; keep only lines and polygons");
    if (figure.kind != Kind::polygon || input_.use == Use::barrier) return;
    const bool is_pixel = labels.is_detection() && may_be_pixel(figure, grid_.cell_m);
    if (is_pixel && input_.use == Use::ignition) {
      figure = centre_of(figure);
      return;
    }
    if (is_pixel && input_.use == Use::observation)
      doubt("it is a satellite's pixel, and no perimeter; send the points at the centres");
    Rings rings = figure.chains;
    for (std::vector<Vector>& ring : rings) {
      ring.push_back(ring.front());
      for (std::size_t n = 1; n < ring.size(); ++n) rows_crossed_ += std::abs(ring[n].y - ring[n - 1].y);
    }
    if (rows_crossed_ > kLongestOutline) return doubt(kTooLong);
    const char* const mend = ", so it may be a hole or more fire; give each part as a polygon of its own";
    if (overlapping_ring(rings)) doubt(std::string("one of its rings overlaps another ring, or repeats it") + mend);
    if (std::ranges::any_of(rings, overlaps_itself)) doubt(std::string("one of its rings overlaps itself") + mend);
  }

  /// Returns whether there were any. They would be lit at the edge.
  bool remove_points_outside(std::vector<Figure>& figures) const {
    return 0 < std::erase_if(figures, [&](const Figure& figure) {
             const auto [x, y] = figure.chains[0][0];
             return figure.kind == Kind::point &&
                    (std::min(x, y) < 0 || x > double(grid_.width) || y > double(grid_.height));
           });
  }

  void check_crs_of(const Settings& object) const {
    if (const auto crs = object.find("crs"); crs && (crs->is_table() || crs->is_text())) check_crs(*crs);
  }

  void add_figures(const Settings& object, std::vector<Figure>& figures) {
    check_crs_of(object);
    const std::string type = object["type"].text();
    if (type == "Feature") {
      const auto geometry = object.find("geometry");
      if (geometry && geometry->is_table()) add_figures(*geometry, figures);
      return;
    }
    if (type == "GeometryCollection" || type == "FeatureCollection") {
      for (const Settings& part : object[type == "FeatureCollection" ? "features" : "geometries"].list())
        add_figures(part, figures);
      return;
    }
    const bool is_multiple = type.starts_with("Multi");
    const std::string single = type.substr(is_multiple ? 5 : 0);
    const bool takes_points = input_.use != Use::area;
    const bool takes_lines = takes_points && input_.use != Use::observation;
    if (single != "Polygon" && !(single == "Point" && takes_points) && !(single == "LineString" && takes_lines)) {
      object["type"].refuse(takes_lines    ? "must be a Point, a LineString or a Polygon, or several"
                            : takes_points ? "must be a Polygon or a Point, or several, as a line has no inside"
                                           : "must be a Polygon or a MultiPolygon");
    }
    for (const Settings& part : is_multiple ? object["coordinates"].list() : std::vector{object["coordinates"]}) {
      if (part.list().empty()) {
        if (is_multiple) doubt_if_whole("one of its parts has no geometry; give it one, or remove it");
      } else if (single == "Point") {
        figures.push_back({Kind::point, {{read_position(part)}}});
      } else if (single == "LineString") {
        figures.push_back({Kind::line, {read_chain(part, 2)}});
      } else {
        Figure& polygon = figures.emplace_back();
        for (const Settings& ring : part.list()) polygon.chains.push_back(read_chain(ring, 3));
      }
    }
  }

  std::vector<Vector> read_chain(const Settings& chain, std::size_t fewest) {
    std::vector<Vector> points;
    for (const Settings& position : chain.list()) points.push_back(read_position(position));
    if (points.size() < fewest)
      chain.refuse(fewest == 2 ? "must have at least two points" : "must have at least three points");
    const auto [west, east] = std::ranges::minmax(points, {}, &Vector::x);
    const auto [north, south] = std::ranges::minmax(points, {}, &Vector::y);
    if (west.x > -HUGE_VAL && east.x < HUGE_VAL) note_extent({west.x, north.y}, {east.x, south.y});
    return points;
  }

  Vector read_position(const Settings& position) {
    const std::vector<Settings> numbers = position.list();
    if (numbers.size() < 2) position.refuse("must be [longitude, latitude]");
    const Vector given{numbers[0].number(-HUGE_VAL, HUGE_VAL), numbers[1].number(-HUGE_VAL, HUGE_VAL)};
    const bool is_on_earth = std::abs(given.x) <= 360 && std::abs(given.y) <= 90;
    const Vector cell = input_.path   ? given * input_.cells_per_plot
                        : is_on_earth ? cell_at(given, grid_)
                                      : Vector{HUGE_VAL, HUGE_VAL};
    const auto side = double(std::max(grid_.width, grid_.height));
    if (!far_position_ && (std::min(cell.x, cell.y) < -side || std::max(cell.x, cell.y) > 2 * side))
      far_position_ = position;
    note_extent(cell, cell);
    return cell;
  }

  /// A rim takes cells a little beyond its line.
  void note_extent(Vector least, Vector most) {
    constexpr double kMargin = 4;
    is_on_landscape_ |= most.x >= -kMargin && most.y >= -kMargin && least.x <= double(grid_.width) + kTileSide &&
                        least.y <= double(grid_.height) + kTileSide;
  }

  /// They are refused together, so that one setting answers for the whole input.
  void note_unknown(const std::vector<Label>& labels) {
    constexpr std::size_t kMostListed = 100;
    for (const Label& label : labels) {
      if (unknown_.size() == kMostListed) continue;
      if (unknown_.empty()) first_unknown_number_ = number_;
      if (std::ranges::count(unknown_, label.written, &Label::written) == 0) unknown_.push_back(label);
    }
  }

  void refuse_unknown() const {
    if (unknown_.empty()) return;
    std::vector<std::string> names;
    for (const Label& label : unknown_) names.push_back(label.written);
    const auto dated = std::ranges::find_if(unknown_, has_time, &Label::value);
    const std::string name = in_quotes((dated != unknown_.end() ? *dated : unknown_[0]).written);
    const std::string mend = dated != unknown_.end()
                                 ? "; " + choices_.advice("time_property", name) + R"(, or rename that to "time")"
                                 : R"( or its size; rename that to "time", "time_s" or )" +
                                       in_quotes(input_.use == Use::barrier ? "width_m" : "radius_m");
    doubt(name + " is not understood, and looks like its time" + mend + ". If it is not, " +
          choices_.advice_to_ignore(names));
  }

  void leave_out(const Label& category) {
    ++left_out_[in_quotes(category.value)];
    category_label_ = category.written;
  }

  void report_left_out() const {
    std::string counts;
    for (const auto& [category, count] : left_out_)
      counts += (counts.empty() ? "" : ", ") + std::to_string(count) + " of " + category;
    const std::string mend = choices_.advice_to_ignore({category_label_}) + " to use them";
    const std::string what = input_.use == Use::barrier ? "no barrier that stands" : "no fire";
    if (features_.empty()) doubt("it has " + what + ", but only " + counts + "; " + mend);
    if (input_.note && input_.path)
      input_.note(input_.path->text() + " has " + counts + ", which are " + what + ", and are left out; " + mend);
  }

  const VectorInput& input_;
  const Choices& choices_;
  const Georeference& grid_;
  const Calendar& calendar_;
  std::vector<Feature> features_;
  std::int64_t features_read_ = 0;
  double rows_crossed_ = 0;
  std::vector<Label> unknown_;
  std::int64_t first_unknown_number_ = 0;
  std::map<std::string, int> left_out_;
  std::string category_label_;

  // Of the feature that is being read.
  std::int64_t number_ = 0;
  bool is_on_landscape_ = false;
  std::optional<Settings> far_position_;
};

}  // namespace

std::vector<Feature> read_features(const VectorInput& input, const Georeference& grid, const Calendar& calendar) {
  return Reader(input, grid, calendar).read();
}

}  // namespace tickgrid::models::fire
