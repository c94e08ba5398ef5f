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
  /// Reads `start` and `time_zone`.
  explicit Calendar(const Settings& wildfire);

  /// Nothing if the scenario has no dates.
  const std::optional<Moment>& start() const { return start_; }
  /// Returns the start, which is `moment` unless there was one already.
  Moment start_by_default(Moment moment) { return start_.emplace(start_.value_or(moment)); }

  std::optional<Moment> read(const std::string& text, DateOrder order) const;
  /// Refuses a date that can be read in two ways, unless one of them is near the start.
  Moment read(const Settings& value) const;
  /// Refuses one that is before the start, or cannot be compared with it.
  double seconds_until(const Settings& value) const;

  /// A cause and a mend, if its zone is unreal, or only one of this moment and the start has a zone.
  std::optional<std::string> doubt_about_zone(Moment moment) const;
  /// A cause and a mend, if `later` names no zone, and its clock may have been changed since `earlier`.
  std::optional<std::string> doubt_about_daylight_saving(Moment earlier, Moment later) const;
  /// Whether it looks like one, and neither the start nor `time_zone` has the zone that it would otherwise have.
  bool may_be_period(Moment moment) const;

  static constexpr const char* kPeriodOrZone =
      "write only when a period begins, or write the seconds before a zone, as in 08:00:00-09:00";
  static constexpr const char* kNoTime = "must be a date and time such as 2024-08-01T14:00 or 2024-08-01T14:00-07:00";
  static constexpr const char* kTwoOrders =
      "may have the day or the month first; write the year first, as in 2024-08-01";

 private:
  std::optional<std::chrono::minutes> usual_offset_;
  bool is_utc_ = false;
  std::optional<Moment> start_;
};

}  // namespace tickgrid::models::fire
