// Reads the scenario's weather, from its own table or from a file.
#pragma once

#include <map>

#include "wildfire/options.hpp"
#include "wildfire/physics/fuel_models.hpp"
#include "wildfire/weather/calendar.hpp"
#include "wildfire/weather/fuel_history.hpp"

namespace tickgrid::models::fire {

inline constexpr double kHurricane_m_s = 70;
/// Just under 99 mph, which stations write for a missing reading.
inline constexpr double kStrongestLikelyWind_m_s = 44;

/// What is said of a wind that is stronger than that.
std::string doubt_about_wind(double wind_m_s);

/// And of one in a live forecast that is stronger than the run allows.
std::string exceeds_strongest(double wind_m_s, double strongest_m_s);

/// The one key of a table that gives the wind's speed, such as wind_mph.
std::string_view speed_key_of(const Settings& table);
double m_s_in_one(std::string_view speed_key);

/// What a word such as WSW or calm stands for under that key, if anything.
std::optional<double> number_named(std::string_view key, const std::string& word);
/// A number of steady weather, which may be such a word.
double steady_number(const Settings& table, std::string_view key);

bool may_be_radians(const std::vector<double>& directions);
inline constexpr const char* kRadians = "seems to be in radians; write degrees, and round them if they are so already";

/// What makes winds at one height those at another. Throws a UserError if only one is midflame.
double factor_between(const std::string& given_height, const std::string& runs_height);
/// The `wind_height` that new weather gives for itself, or else empty.
std::string own_wind_height(const Settings& table);

struct Wind {
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north

  bool operator==(const Wind&) const = default;
};

struct Reading {
  Wind wind;
  ByClass moisture_pct = {};
  Milliseconds runs_out_ms = kNeverMs;  ///< unless a later one has begun by then

  bool operator==(const Reading&) const = default;
};

struct Readings {
  /// By the times from which they hold.
  std::map<Milliseconds, Reading> lines;
  std::vector<EarlierFuel> fuel;
};

/// What the scenario says of all its forecasts, the live ones too.
struct ReadingRules {
  explicit ReadingRules(const Setup& setup);

  std::string runs_height() const { return wind_height.empty() ? "20ft" : wind_height; }
  /// Where the height of the file's winds can be given, and so far as "to".
  std::string advice_about_height() const {
    return news_height ? "set wind_height, beside the file in a .toml or beside the input's text, to"
                       : "set wildfire.wind_height to";
  }

  std::string wind_height;  ///< that of the file's winds; empty unless a setting gives it
  /// Only for new weather: the run's height, to which its winds are brought.
  std::optional<std::string> news_height;
  /// Whether winds that say they are at 10 m are brought to 20 ft.
  bool reduces_winds = false;
  bool holds_last = false;
  int edition = 0;
};

/// A time before the start is 0, and one that no run reaches is kNeverMs.
Milliseconds clamped_ms(double time_s);

/// The first line holds from 0. A wind up to `expected_m_s` is never taken for a mistake.
Readings read_forecast(const Setup& setup, Calendar& calendar, const ReadingRules& rules, double expected_m_s);

/// What a run has when new weather comes.
struct RunSoFar {
  double now_s = 0;
  const Calendar& calendar;
  const ReadingRules& rules;
  const FuelHistory& fuel;
  /// No new wind may be stronger.
  double strongest_m_s = 0;
};

/// Those of a live input, of which the first may be later.
Readings read_news(const Settings& input, const RunSoFar& run);

/// Judges steady numbers as a scenario's are. New weather may lack moistures.
Wind read_steady_news(const Settings& table);

/// Those of a list of the three dead fuels, and the live ones of the weather's table.
ByClass with_live_moistures(const Settings& dead_pct, const Settings& table);

}  // namespace tickgrid::models::fire
