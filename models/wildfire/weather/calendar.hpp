// Dates and times as people write them, and the one at which a run starts.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {

struct Moment {
  /// In UTC if it has a zone, and otherwise as it was written.
  std::chrono::sys_seconds time;
  bool has_zone = false;
  /// How far its zone is ahead of UTC.
  std::chrono::minutes offset{0};
  /// It is written as a period would be, as in 2024-08-01 08:00-09:00.
  bool looks_like_period = false;
  /// Its zone is written in it, and is not just the scenario's `time_zone`.
  bool names_its_zone = false;

  std::chrono::sys_seconds on_clock() const { return time + offset; }
  bool operator==(const Moment& other) const { return time == other.time && has_zone == other.has_zone; }
  /// Such as 2024-08-01T21:00:00Z.
  std::string text() const;
};

/// How to read a date such as 8/1/2024.
enum class DateOrder : std::uint8_t { day_first, month_first };

class Calendar {
 public:
  /// Of a run with no dates.
  Calendar() = default;
  /// Reads `start` and `time_zone`.
  explicit Calendar(const Settings& wildfire);

  /// For a live input. Its mends then name no setting of the scenario.
  Calendar after_start() const;
  /// For new weather that comes so long after the start. Any `time_zone` in that table replaces the scenario's.
  Calendar for_news(const Settings& table, double now_s) const;
  bool has_begun() const { return has_begun_; }

  /// Nothing if the scenario has no dates.
  const std::optional<Moment>& start() const { return start_; }
  /// Returns the start, which is `moment` unless there was one already.
  Moment start_by_default(Moment moment) { return start_.emplace(start_.value_or(moment)); }

  /// With no `time_zone`, only the clocks of places near that longitude then decide whether a time is refused.
  void place_at(double longitude_deg) { longitude_deg_ = longitude_deg; }

  std::optional<Moment> read(const std::string& text, DateOrder order) const;
  /// Whether it is so near the present that its day and month cannot have been swapped.
  bool is_current(Moment moment) const;
  /// Refuses a date that can be read in two ways, unless one of them is current.
  Moment read(const Settings& value) const;
  /// Refuses one that is before the start, or cannot be compared with it.
  double seconds_until(const Settings& value) const;

  /// A cause and a mend, if its zone is unreal, or only one of this moment and the start has a zone.
  std::optional<std::string> doubt_about_zone(Moment moment) const;
  /// A cause and a mend, if `later` names no zone, and its clock may have been changed since `earlier`.
  std::optional<std::string> doubt_about_daylight_saving(Moment earlier, Moment later) const;
  /// The same since the start, unless new weather has given its own zone.
  std::optional<std::string> doubt_about_clock_since_start(Moment moment) const;
  /// Where the zone of times that have none can be given, and so far as "to".
  std::string advice_about_zone() const;
  /// Whether it looks like one, and neither the start nor `time_zone` has the zone that it would otherwise have.
  bool may_be_period(Moment moment) const;

  static constexpr const char* kPeriodOrZone =
      "write only when a period begins, or write the seconds before a zone, as in 08:00:00-09:00";
  static constexpr const char* kNoTime = "must be a date and time such as 2024-08-01T14:00 or 2024-08-01T14:00-07:00";
  static constexpr const char* kTwoOrders =
      "may have the day or the month first; write the year first, as in 2024-08-01";

 private:
  void read_zone_in(const Settings& table);

  std::optional<std::chrono::minutes> usual_offset_;
  bool is_utc_ = false;
  std::optional<double> longitude_deg_;
  std::optional<Moment> start_;
  bool has_begun_ = false;
  /// Only for new weather: how long after the start it comes, and whether it names a zone of its own.
  std::optional<std::chrono::seconds> now_;
  bool has_own_zone_ = false;
};

}  // namespace tickgrid::models::fire
