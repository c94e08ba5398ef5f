#include "wildfire/weather/band_times.hpp"

#include "wildfire/weather/forecast.hpp"
#include "wildfire/weather/forecast_times.hpp"

namespace tickgrid::models::fire {
namespace {

/// Fewer were probably meant as hours or minutes.
constexpr double kShortestBand_s = 60;

std::vector<double> seconds_after_first(const Settings& table, const std::vector<Settings>& bands,
                                        const Calendar& calendar) {
  std::vector<double> times_s;
  const auto first_time = bands.front().find("time");
  if (!first_time) {
    const double band_s = bands.size() > 1 || table.find("band_s") ? table["band_s"].number(kShortestBand_s, 1e7) : 0;
    while (times_s.size() < bands.size()) times_s.push_back(double(times_s.size()) * band_s);
    return times_s;
  }
  if (const auto band_s = table.find("band_s")) band_s->refuse("the bands have dates of their own; remove this");
  const Moment first = calendar.read(*first_time);
  for (const Settings& band : bands) times_s.push_back(double((calendar.read(band["time"]).time - first.time).count()));
  return times_s;
}

double seconds_until_first(const Settings& table, const Settings& first_time, Calendar& calendar) {
  const Moment first = calendar.read(first_time);
  const Moment start = calendar.start_by_default(first);
  if (const auto mend = calendar.doubt_about_zone(first)) table.refuse("the time of its first band " + *mend);
  if (const auto mend = calendar.has_begun() ? calendar.doubt_about_clock_since_start(first) : std::nullopt)
    table.refuse_if_new("the time of its first band " + *mend);
  return double((first.time - start.time).count());
}

/// When the rasters that have one band, and a date, have run out. A moisture's is taken to be its day's.
double end_of_lone_bands_s(const Settings& table, const Settings& first_band, double from_s, Calendar calendar) {
  double end_s = HUGE_VAL;
  const auto listed = first_band.find("lone_bands");
  for (const Settings& band : listed ? listed->list() : std::vector<Settings>()) {
    const Moment moment = calendar.read(band["time"]);
    const double time_s = double((moment.time - calendar.start_by_default(moment).time).count());
    const std::string key = band["key"].text();
    const double lasts_s = last_line_lasts_s(key.starts_with("wind") ? 3600 : 86'400);
    if (const auto mend = calendar.doubt_about_zone(moment))
      table.refuse_if_new("the time of its " + key + " " + *mend);
    if (time_s > from_s + lasts_s) {
      table.refuse_if_new("its " + key + " is of " + moment.text() +
                          (from_s > 0 ? ", long after its first band; "
                                      : ", but the run starts at " + calendar.start()->text() +
                                            (calendar.has_begun() ? "; " : "; correct wildfire.start, or ")) +
                          "name another raster");
    }
    end_s = std::min(end_s, time_s + lasts_s);
  }
  return end_s;
}

}  // namespace

std::vector<double> times_of_bands_s(const Settings& table, const std::vector<Settings>& bands, Calendar& calendar) {
  std::vector<double> times_s = seconds_after_first(table, bands, calendar);
  const auto first_time = bands.front().find("time");
  if (!first_time) return times_s;
  const double first_s = seconds_until_first(table, *first_time, calendar);
  if (first_s > 0) {
    table.refuse("its bands are from " + calendar.read(*first_time).text() + " to " + bands.back()["time"].text() +
                 ", but the run starts at " + calendar.start()->text() +
                 "; correct wildfire.start, or name other rasters");
  }
  for (double& time_s : times_s) time_s += first_s;
  return times_s;
}

std::vector<double> times_of_new_bands_s(const Settings& input, const std::vector<Settings>& bands,
                                         const Calendar& calendar) {
  std::vector<double> times_s = seconds_after_first(input, bands, calendar);
  if (const auto late = std::ranges::adjacent_find(times_s, std::greater_equal()); late != times_s.end())
    bands[late - times_s.begin() + 1]["time"].refuse("must be later than that of the band before");
  const auto first_time = bands.front().find("time");
  double first_s = 0;
  if (const auto given = input.find("first_band_s")) {
    first_s = given->number(-1e9, 1e9);
  } else if (Calendar dated = calendar; first_time && calendar.start()) {
    first_s = seconds_until_first(input, *first_time, dated);
  } else if (first_time || input.find("band_s")) {
    input.refuse(std::string(first_time ? "its bands have dates, but the run has none" : "its bands have no dates") +
                 "; give first_band_s, the seconds from the run's start to the first of them");
  }
  for (double& time_s : times_s) time_s += first_s;
  return times_s;
}

double first_needed_s(const Settings& input, const Calendar& calendar) {
  const auto from = input.find("from");
  if (!from) return number_or(input, "from_s", 0, 0, 1e9);
  if (!calendar.start()) from->refuse("the run has no date; give from_s, the seconds since its start");
  const Moment moment = calendar.read(*from);
  if (const auto doubt = calendar.doubt_about_zone(moment)) from->refuse(*doubt);
  if (const auto doubt = calendar.doubt_about_clock_since_start(moment)) from->refuse_if_new(*doubt);
  return std::max(0.0, double((moment.time - calendar.start()->time).count()));
}

std::vector<Milliseconds> ends_of_bands_ms(const Settings& table, const std::vector<Settings>& bands,
                                           std::span<const double> times_s, double from_s, const Calendar& calendar) {
  const bool is_dated = bands.front().find("time").has_value();
  const bool is_steady = bands.size() == 1 && !is_dated && !table.find("band_s");
  const double step_s =
      bands.size() > 1 ? times_s.back() - times_s.rbegin()[1] : number_or(table, "band_s", 3600, 0, 1e7);
  const double end_s = std::min(is_steady ? HUGE_VAL : times_s.back() + last_line_lasts_s(step_s),
                                end_of_lone_bands_s(table, bands.front(), from_s, calendar));
  const double longest_s = is_dated ? last_line_lasts_s(HUGE_VAL) : HUGE_VAL;
  std::vector<Milliseconds> ends_ms;
  for (const double time_s : times_s) ends_ms.push_back(clamped_ms(std::min(end_s, time_s + longest_s)));
  return ends_ms;
}

}  // namespace tickgrid::models::fire
