// The producers and the labels of vector input that are understood. labels.cpp obeys these, and refuses any other that
// may be a time or a size. Labels are written here in small letters, with _ for any other mark.
#pragma once

#include <initializer_list>
#include <string_view>

namespace tickgrid::models::fire {

using Names = std::initializer_list<std::string_view>;

struct TimeLabel {
  std::string_view time;
  /// Has the day, if `time` has only the clock.
  std::string_view date = {};
};

struct Producer {
  /// Any of these labels shows that a feature is this producer's, so none may be common in other files.
  Names signs;
  /// When the feature was as it is drawn, in UTC. The first that it has counts. A shapefile cuts labels to ten letters.
  std::initializer_list<TimeLabel> times = {};
  /// The same, but only of a point: a perimeter is later than its fire's discovery.
  std::initializer_list<TimeLabel> times_of_points = {};
  /// The same, but only of a barrier: it stood when it was first mapped.
  std::initializer_list<TimeLabel> times_of_barriers = {};
  Names widths = {};
  double width_unit_m = 1;
  /// Its polygons are a sensor's pixels, and say nothing of the land between them.
  bool is_detection = false;
  /// Its times name their zone, so one that does not is the user's own.
  bool names_its_zone = false;
  /// It maps no fires.
  bool has_only_barriers = false;
};

/// The user's own, which are in the scenario's `time_zone` and come before any producer's.
inline const std::initializer_list<TimeLabel> kOwnTimes{{"time", "date"}};
/// On a map of roads, this is when a line was last edited.
inline const std::initializer_list<TimeLabel> kOwnTimesOfFires{{"timestamp"}};

/// Of several whose signs a feature has, the first counts.
inline const std::initializer_list<Producer> kProducers{
    // NASA's FIRMS
    {.signs = {"bright_ti4", "bright_t31", "acq_datetime", "acq_time"},
     .times = {{"acq_datetime"}, {"acq_time", "acq_date"}},
     .is_detection = true},
    {.signs = {"detection_time"},
     .times = {{"detection_time", "detection_date"}},
     .is_detection = true,
     .names_its_zone = true},
    // NWCG's event points, lines and polygons, and the GeoMAC perimeters before them
    {.signs = {"featurecategory", "featurecat", "mapmethod", "polygondatetime", "polygondat", "linedatetime",
               "linedateti", "pointdatetime", "pointdatet", "perimeterdatetime"},
     .times = {{"polygondatetime"},
               {"polygondat"},
               {"linedatetime"},
               {"linedateti"},
               {"pointdatetime"},
               {"pointdatet"},
               {"perimeterdatetime"}},
     .times_of_barriers = {{"createdate"}},
     .widths = {"linewidthfeet", "linewidthf"},
     .width_unit_m = 0.3048},
    // NIFC's WFIGS, and CAL FIRE's perimeters and incidents
    {.signs = {"poly_incidentname", "poly_incid", "poly_gisacres", "poly_polygondatetime", "poly_polyg",
               "poly_datecurrent", "poly_datec", "irwinid", "uniquefireidentifier", "acresburned", "starteddateonly"},
     .times = {{"poly_polygondatetime"}, {"poly_polyg"}, {"poly_datecurrent"}, {"poly_datec"}},
     .times_of_points = {{"firediscoverydatetime"}, {"attr_firediscoverydatetime"}, {"firediscov"}, {"started"}}},
    // The histories of CAL FIRE and NIFC, whose perimeters are final and have no hour
    {.signs = {"alarm_date", "cont_date", "unqe_fire_id", "unqe_fire"}},
    // CWFIS's perimeters and hotspots
    {.signs = {"hcount", "rep_date"}, .times = {{"lastdate"}, {"rep_date"}}},
    // EFFIS's burnt areas
    {.signs = {"firedate"}, .times = {{"finaldate"}, {"lastupdate"}}},
    // Roads and rivers: OpenStreetMap, TIGER, the Forest Service and the NHD
    {.signs = {"osm_id", "highway", "waterway", "fclass"}, .widths = {"width", "est_width"}, .has_only_barriers = true},
    {.signs = {"mtfcc", "linearid", "rte_cn", "reachcode"}, .has_only_barriers = true},
};

/// Their values say what a feature is, in NWCG's words.
inline const Names kCategoryLabels{"featurecategory", "featurecat", "feature_ca", "poly_featurecategory", "poly_featu"};

/// The beginnings of those words.
inline const Names kFires{"wildfire",      "prescribed_fire", "ir_heat",      "ir_intense", "ir_scattered",
                          "ir_isolated",   "heat_perimeter",  "intense_heat", "fire_edge",  "uncontrolled_fire_edge",
                          "fire_origin",   "point_of_origin", "spot_fire",    "hot_spot",   "scattered_heat",
                          "active_burnout"};
inline const Names kBarriers{"completed_", "road_as_completed_line", "line_break_completed", "contained_"};
inline const Names kPlans{"proposed", "planned"};
inline const Names kOtherCategories{
    "access_",        "escape_route",     "aerial_hazard", "aviation_route",    "branch_break",
    "division_break", "break_line",       "closure",       "evacuation",        "fence",
    "fire_spread",    "highlighted_",     "hose",          "management_action", "other",
    "repair_",        "retardant_",       "safety_zone",   "temporary_flight",  "value_at_risk",
    "aerial_foam",    "aerial_retardant", "aerial_water",  "air_tanker",        "helitanker",
    "foam_drop",      "water_drop",       "cloud_cover",   "ir_cloud",          "possible_ir"};

/// The values of `tunnel` on a road in the open. Geofabrik writes T and F.
inline const Names kDenials{"no", "n", "f", "false", "0", "0_0", "none", "null", "nan", "na", "n_a", ""};
/// OpenStreetMap's values of `tunnel`, and the ways of saying yes.
inline const Names kTunnels{"yes",
                            "y",
                            "t",
                            "true",
                            "1",
                            "1_0",
                            "tunnel",
                            "culvert",
                            "flooded",
                            "covered",
                            "passage",
                            "building_passage",
                            "avalanche_protector"};
/// How the NHD's codes of underground conduits and pipelines begin.
inline const Names kBuriedWaters{"4200", "42803", "42804", "42807", "42808", "42811", "42812"};

inline const Names kZoneLabels{"tz", "timezone", "time_zone", "utc_offset"};

/// A number is no time and no size if its label has one of these words, and none of kTimeWords.
inline const Names kHarmlessWords{
    // names and numberings
    "id", "fid", "oid", "gid", "uid", "objectid", "globalid", "no", "num", "number", "code", "index", "ref", "name",
    "label", "version", "class", "type", "category", "status", "level", "layer", "priority", "order", "zone", "sector",
    "division", "unit", "crew", "engine", "route", "phone", "zip", "address", "description", "remark", "comment",
    "comments", "note", "notes", "source", "tick",
    // measures of the shape
    "acres", "gisacres", "ha", "hectares", "area", "size", "length", "leng", "shape", "perimeter", "miles", "lat",
    "lon", "lng", "long", "latitude", "longitude", "x", "y", "z", "ele", "elev", "elevation", "alt", "altitude",
    "scale",
    // of the land, the fire and the sensor
    "rh", "fuel", "temp", "temperature", "wind", "slope", "pct", "percent", "contained", "lanes", "speed", "maxspeed",
    "population", "frp", "confidence", "brightness", "scan", "track", "satellite", "count",
    // of the drawing
    "stroke", "fill", "marker", "color", "opacity", "tessellate", "extrude", "visibility"};
inline const Names kTimeWords{"date", "time", "when", "start", "delay"};
inline const Names kClockWords{"timestamp", "datetime", "year", "month", "day", "hour", "minute", "second"};
/// The date of a record's last change says nothing of when its road was built.
inline const Names kEditWords{"lastupdate", "update", "updated", "edit", "edited", "editdate", "modified"};

}  // namespace tickgrid::models::fire
