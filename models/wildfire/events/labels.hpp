// What the properties of a feature mean: when it is, how wide, and whether it is a fire or a barrier at all.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tickgrid/settings.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

enum class Use : std::uint8_t { ignition, barrier, observation, area };

/// The settings that answer a refusal. They stand beside a live input's GeoJSON, or beside a file's name with its key
/// before them, as in barriers_time_property.
struct Choices {
  /// For a file that is named by an option, beside which no setting can stand.
  Choices() : can_be_given(false) {}
  Choices(const Settings& table, std::string file_key = "");

  /// Tells the user how to give that setting. The value is written alike in JSON and TOML.
  std::string advice(const std::string& setting, const std::string& value) const;
  std::string advice_to_ignore(std::vector<std::string> labels) const;
  std::string advice_to_ignore_times() const;

  bool can_be_given = true;
  std::string file_key;
  std::optional<std::string> time_property;
  std::set<std::string> ignore_properties;
  bool ignore_times = false;
  bool accept_incomplete = false;
};

struct Label {
  std::string written;
  std::string name;  ///< as producers.hpp has it
  std::string value;
};

struct Producer;

/// Those of one feature. Each `doubt` is a cause and a mend, and it returns only for what a run has accepted already.
class Labels {
 public:
  using Doubt = std::function<void(const std::string&)>;

  Labels(const Choices& choices, const Calendar& calendar, Use use, Doubt doubt);

  /// An empty value is left out. A table or a list stands for its first value.
  void add(const std::string& written, const Settings& value);

  bool has_producer() const { return producer_ != nullptr; }
  bool is_detection() const;
  /// The label that shows it to be something else than its use needs, such as a line that is only planned.
  const Label* other_category() const;
  /// The label that shows a road or a stream to run below the ground.
  const Label* underground() const;
  /// In seconds since the start.
  std::optional<double> time_s(bool is_point) const;
  /// Its radius, or a barrier's width.
  std::optional<double> size_m() const;
  /// Of a feature that has no time: those that are not understood, and may be one.
  std::vector<Label> unknown() const;
  /// Of a feature that has no size: those that are not understood, and may be one.
  std::vector<Label> unknown_numbers() const;

 private:
  const Label* find(std::string_view name) const;
  double number_of(const Label& label, double most) const;
  std::optional<Moment> moment_of(const std::string& text, bool is_utc) const;
  std::optional<double> seconds_until(const Label& label, const std::string& text, bool is_utc) const;
  std::optional<std::string> doubt_about(Moment moment) const;
  bool has_passed(const std::string& text, bool is_utc) const;

  const Choices& choices_;
  const Calendar& calendar_;
  Use use_;
  Doubt doubt_;
  std::vector<Label> labels_;
  const Producer* producer_ = nullptr;
};

/// In quotation marks, and cut short if it is long.
std::string in_quotes(std::string_view text);
/// Whether it is a date or a time of day, or has one in it.
bool has_time(const std::string& value);

}  // namespace tickgrid::models::fire
