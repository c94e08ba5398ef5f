#include "wildfire/weather/headings.hpp"

namespace tickgrid::models::fire {
namespace {

using Units = std::vector<Quantity::Unit>;

Units speeds() {
  return {{"wind_mph", {"mph", "mileshour"}},
          {"wind_km_h", {"kmh", "kmph"}},
          {"wind_m_s", {"ms", "mps"}},
          {"wind_knots", {"kn", "kt", "kts", "knots"}}};
}
Units degrees() { return {{"wind_from_deg", {"", "deg"}}}; }
Units humidities() { return {{"rh_pct", {"", "pct"}}}; }
Units temperatures() { return {{"temp_c", {"c", "degc", "celsius"}}, {"temp_f", {"f", "degf", "fahrenheit"}}}; }
Units depths(std::string_view mm, std::string_view inches) {
  return {{mm, {"mm", "millimeters"}}, {inches, {"in", "inch", "inches"}}};
}
Units since_last() { return depths("rain_since_last_mm", "rain_since_last_in"); }
Units last_hour() { return depths("rain_last_hour_mm", "rain_last_hour_in"); }
Units so_far() { return depths("rain_so_far_mm", "rain_so_far_in"); }
Quantity bare(std::string_view name, std::string_view ours) { return {{name}, {{ours, {""}}}}; }

}  // namespace

// Those that end with set1 are Synoptic's. FARSITE's streams, WindNinja's stations and FEMS use some of the others.
const std::vector<Quantity>& usual_quantities() {
  static const std::vector<Quantity> all{
      {{"wind", "windspeed", "windspd", "speed", "ws", "windspeedset1"}, speeds()},
      {{"windfrom", "winddirection", "winddir", "windazimuth", "direction", "wd", "winddirectionset1"}, degrees()},
      {{"rh", "humidity", "relativehumidity", "relativehumidityset1"}, humidities()},
      {{"temp", "temperature", "airtemp", "airtemperature", "airtempset1"}, temperatures()},
      {{"rain", "precip", "precipitation"}, depths("rain_mm", "rain_in")},
      {{"hrlypcp", "precipaccumonehourset1"}, last_hour()},
      {{"rainsincelast"}, since_last()},
      {{"rainsofar"}, so_far()},
  };
  return all;
}

const std::vector<TableProducer>& producers() {
  static const std::vector<TableProducer> all{
      // RAWS, from FEMS or as NFDRS's FW21.
      {"WindAzimuth(degrees)", {{{"rain"}, since_last()}}, "20ft"},
      // RAWS and other stations, from Synoptic.
      {"wind_speed_set_1", {}, kEitherHeight},
      {"precip_accum_set_1", {{{"precipaccumset1"}, so_far()}}},
      // Environment Canada.
      {"Climate ID", {bare("datetimelst", "time"), {{"precipamount"}, last_hour()}}, "10m"},
      // Open-Meteo, which also serves ERA5 and HRRR for a point.
      {"wind_direction_10m (deg)",
       {{{"windspeed10m"}, speeds()},
        {{"winddirection10m"}, degrees()},
        {{"temperature2m"}, temperatures()},
        {{"relativehumidity2m"}, humidities()},
        {{"rain"}, since_last()}},
       "10m",
       "rain (",
       "precipitation ("},
      // Airports, from the Iowa Environmental Mesonet.
      {"sknt",
       {bare("valid", "time"), bare("sknt", "wind_knots"), bare("drct", "wind_from_deg"), bare("tmpf", "temp_f"),
        bare("relh", "rh_pct"), bare("p01i", "rain_last_hour_in")},
       "10m"},
      {"",
       {{{"winddir", "winddirection", "windfrom"}, {{"wind_from_tens_deg", {"10sdeg", "tensdeg"}}}},
        {{"relhum"}, humidities()}}},
  };
  return all;
}

}  // namespace tickgrid::models::fire
