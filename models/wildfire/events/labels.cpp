#include "wildfire/events/labels.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <regex>

#include "wildfire/events/producers.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kWidest_m = 20'000;
constexpr double kLatest_s = 1e9;

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }
bool is_small(char letter) { return letter >= 'a' && letter <= 'z'; }
bool is_capital(char letter) { return letter >= 'A' && letter <= 'Z'; }

/// Radius (m) becomes radius_m. With `splits_case`, FireID2 becomes fire_id_2.
std::string plain(std::string_view text, bool splits_case = false) {
  std::string name;
  char before = ' ';
  const auto is_mark = [](char letter) { return !is_digit(letter) && !is_small(letter) && !is_capital(letter); };
  for (const char letter : text) {
    const bool turns = (is_small(before) && is_capital(letter)) || is_digit(before) != is_digit(letter);
    if (!is_mark(letter) && !name.empty() && (is_mark(before) || (splits_case && turns))) name += '_';
    if (!is_mark(letter)) name += is_capital(letter) ? char(letter - 'A' + 'a') : letter;
    before = letter;
  }
  return name;
}

bool is_among(std::string_view name, Names names) { return std::ranges::find(names, name) != names.end(); }

bool begins_with_any(const std::string& name, Names beginnings) {
  return std::ranges::any_of(beginnings, [&](std::string_view one) { return name.starts_with(one); });
}

std::vector<std::string> words_of(const Label& label) {
  std::vector<std::string> words;
  boost::split(words, plain(label.written, true), [](char letter) { return letter == '_'; });
  return words;
}

bool has_word(const Label& label, Names wanted) {
  return std::ranges::any_of(words_of(label), [&](const std::string& word) { return is_among(word, wanted); });
}

std::string text_of(const Settings& value) {
  if (value.is_text()) return boost::trim_copy(value.text(), std::locale::classic());
  if (value.is_list()) return value.list().empty() ? "" : text_of(value.list().front());
  if (value.is_table()) return value.keys().empty() ? "" : text_of(value[value.keys().front()]);
  if (value.is_flag()) return value.flag() ? "true" : "false";
  if (!value.is_number()) return "";
  std::array<char, 400> digits{};
  const double number = value.number(-HUGE_VAL, HUGE_VAL);
  return {digits.begin(), std::to_chars(digits.begin(), digits.end(), number, std::chars_format::fixed).ptr};
}

std::optional<double> number_in(const std::string& text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(number)) return std::nullopt;
  return number;
}

/// ArcGIS writes a time as milliseconds since 1970, and others as seconds.
std::optional<Moment> since_1970(const std::string& text) {
  const double number = number_in(text).value_or(0);
  const double seconds = number < 4e9 ? number : number / 1000;
  if (seconds < 6e8 || seconds >= 4e9) return std::nullopt;
  return Moment{.time = std::chrono::sys_seconds(std::chrono::seconds(std::int64_t(seconds))),
                .has_zone = true,
                .names_its_zone = true};
}

/// The clock may be written as 1230. Only a producer is known to mean minutes by 25.
std::string joined(const Label* date, std::string clock, bool is_producers) {
  if (date == nullptr) return clock;
  if (clock.size() <= 6 && clock.ends_with(".0")) clock.resize(clock.size() - 2);
  const std::size_t digits = std::min(clock.find_first_not_of("0123456789"), clock.size());
  const bool has_colon = digits < clock.size() && clock[digits] == ':';
  const bool is_packed = digits <= 4 && digits >= (is_producers ? 1 : 3) && clock.find_first_of("-/.:") > digits;
  if (is_packed) clock.insert(0, 4 - digits, '0').insert(2, ":");
  if (!is_packed && !has_colon) return clock;
  const std::optional<Moment> day = since_1970(date->value);
  const std::string written = day ? day->text() : date->value;
  static const std::regex kMidnight("[T ]00:00(:00)?(\\.0+)?(Z|\\+00(:?00)?)?$");
  return std::regex_replace(written.substr(0, 80), kMidnight, "") + " " + clock;
}

const Producer* producer_with(const std::string& name, Use use) {
  const auto* const found = std::ranges::find_if(kProducers, [&](const Producer& producer) {
    return is_among(name, producer.signs) && (use == Use::barrier || !producer.has_only_barriers);
  });
  return found == kProducers.end() ? nullptr : found;
}

}  // namespace

std::string in_quotes(std::string_view text) {
  std::size_t end = std::min<std::size_t>(text.size(), 80);
  while (end < text.size() && end > 0 && (text[end] & 0xc0) == 0x80) --end;
  return '"' + std::string(text.substr(0, end)) + '"';
}

bool has_time(const std::string& value) {
  constexpr std::size_t kMostLetters = 4000;
  static const std::string kMonth = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}";
  static const std::regex kTime(
      R"(\b(19|20)\d\d[-/.]\d\d?[-/.]\d|\b\d\d?[-/]\d\d?[-/]\d\d|\b\d\d?\.\d\d?\.(19|20)\d\d|\b[012]?\d:[0-5]\d(?!\d))"
      R"(|\b\d\d? ?[ap]m\b|\b\d{4,6}z\b|\b\d\d?(st|nd|rd|th)?\W?)" +
          kMonth + R"(\W{0,2}(19|20)\d\d|\b)" + kMonth + R"(\W{1,2}\d\d?(st|nd|rd|th)?\W{1,2}(19|20)\d\d)",
      std::regex::icase);
  if (number_in(value) || std::ranges::none_of(value, is_digit)) return since_1970(value).has_value();
  return std::regex_search(value.substr(0, kMostLetters), kTime);
}

Choices::Choices(const Settings& table, std::string key) : file_key(std::move(key)) {
  const auto find = [&](const char* setting) {
    return table.find(file_key.empty() ? setting : file_key + "_" + setting);
  };
  if (const auto accepts = find("accept_incomplete")) accept_incomplete = accepts->flag();
  if (file_key == "places") return;
  if (const auto label = find("time_property")) time_property = label->text();
  if (const auto labels = find("ignore_properties")) {
    for (const Settings& label : labels->list()) ignore_properties.insert(label.text());
  }
  if (const auto ignores = find(file_key == "ignitions" ? "time_s" : "ignore_times"))
    ignore_times = file_key == "ignitions" || ignores->flag();
}

std::string Choices::advice(const std::string& setting, const std::string& value) const {
  return file_key.empty() ? "add \"" + setting + "\": " + value
                          : "set wildfire." + file_key + "_" + setting + " = " + value;
}

std::string Choices::advice_to_ignore(std::vector<std::string> labels) const {
  labels.insert(labels.begin(), ignore_properties.begin(), ignore_properties.end());
  for (std::string& label : labels) label = in_quotes(label);
  return advice("ignore_properties", "[" + boost::join(labels, ", ") + "]");
}

std::string Choices::advice_to_ignore_times() const {
  if (file_key == "ignitions") return advice("time_s", "0") + " to light every feature as the run starts";
  return advice("ignore_times", "true") + (file_key.empty() ? " if it is of now" : " if all stand from the start");
}

Labels::Labels(const Choices& choices, const Calendar& calendar, Use use, Doubt doubt)
    : choices_(choices), calendar_(calendar), use_(use), doubt_(std::move(doubt)) {}

void Labels::add(const std::string& written, const Settings& value) {
  Label label{written, plain(written), text_of(value)};
  if (const Producer* shown = producer_with(label.name, use_))
    producer_ = producer_ == nullptr ? shown : std::min(producer_, shown);
  if (!label.value.empty() && !choices_.ignore_properties.contains(written)) labels_.push_back(std::move(label));
}

const Label* Labels::find(std::string_view name) const {
  const auto found = std::ranges::find(labels_, name, &Label::name);
  return name.empty() || found == labels_.end() ? nullptr : &*found;
}

bool Labels::is_detection() const { return producer_ != nullptr && producer_->is_detection; }

const Label* Labels::other_category() const {
  const bool is_barrier = use_ == Use::barrier;
  const auto doubt_about = [&](const Label& label, const std::string& cause) {
    doubt_("its " + in_quotes(label.written) + " is " + in_quotes(label.value) + ", " + cause + "; remove it, or " +
           choices_.advice_to_ignore({label.written}) + " to use every feature");
  };
  if (const Label* hidden = find("kml_hidden"); hidden != nullptr && !is_detection()) {
    doubt_("its placemark " + in_quotes(hidden->value) + " is hidden; show it, or delete it");
  }
  if (const Label* deleted = find("deletethis"); deleted != nullptr && plain(deleted->value).starts_with("yes"))
    return deleted;
  // A plan whose time the user has written is to be carried out then.
  const bool is_scheduled = find("time") != nullptr || find("time_s") != nullptr;
  for (const Label& label : labels_) {
    if (!is_among(label.name, kCategoryLabels)) continue;
    const std::string category = plain(label.value);
    if (begins_with_any(category, is_barrier ? kBarriers : kFires)) return nullptr;
    if (begins_with_any(category, kPlans)) return is_barrier && is_scheduled ? nullptr : &label;
    if (begins_with_any(category, is_barrier ? kFires : kBarriers) || begins_with_any(category, kOtherCategories))
      return &label;
    doubt_about(label, "which is not understood");
  }
  for (const Label& label : labels_) {
    if (!is_barrier || is_scheduled) break;
    const std::string category = plain(label.value);
    if (!begins_with_any(category, kPlans)) continue;
    if (category.ends_with("_line") || category.ends_with("_break")) return &label;
    doubt_about(label, R"(so it may not stand yet, and it has no "time")");
  }
  return nullptr;
}

const Label* Labels::underground() const {
  const auto says_so = [&](const Label& label) {
    const std::string value = plain(label.value);
    if (label.name == "tunnel" && !is_among(value, kTunnels) && !is_among(value, kDenials)) {
      doubt_("its " + in_quotes(label.written) + " is " + in_quotes(label.value) +
             R"(, which is not understood; write "yes" or "no", or )" + choices_.advice_to_ignore({label.written}));
    }
    if (label.name == "tunnel") return is_among(value, kTunnels);
    if (label.name == "location") return value == "underground";
    // GDAL keeps OpenStreetMap's rarer tags in one text.
    if (label.name == "other_tags")
      return label.value.find(R"("tunnel"=>)") != std::string::npos &&
             label.value.find(R"("tunnel"=>"no")") == std::string::npos;
    return label.name == "fcode" && begins_with_any(value, kBuriedWaters);
  };
  const auto found = std::ranges::find_if(labels_, says_so);
  return found == labels_.end() ? nullptr : &*found;
}

double Labels::number_of(const Label& label, double most) const {
  const std::optional<double> number = number_in(label.value);
  if (number && *number >= 0 && *number <= most) return *number;
  doubt_(label.name + " must be a number from 0 to " + std::to_string(int(most)) + ", not " + in_quotes(label.value));
  return 0;
}

std::optional<double> Labels::size_m() const {
  const bool is_barrier = use_ == Use::barrier;
  const std::string size = is_barrier ? "width" : "radius";
  if (const Label* own = find(size + "_m")) return number_of(*own, kWidest_m);
  static const std::regex kInText(R"(\b(radius|width)[ _(]{1,3}m\b[\s):=]{0,4}\d)", std::regex::icase);
  for (const Label& label : labels_) {
    const std::optional<double> number = number_in(label.value);
    if (is_barrier && producer_ != nullptr && is_among(label.name, producer_->widths)) {
      if (number && *number > 0) return std::min(*number * producer_->width_unit_m, kWidest_m);
    } else if ((label.name.find(size) != std::string::npos ||
                (!is_barrier && has_word(label, {"diameter", "buffer"})) ||
                (label.name == "description" && std::regex_search(label.value.substr(0, 4000), kInText))) &&
               !has_word(label, {"stroke", "marker", "maxwidth"})) {
      doubt_(in_quotes(label.name) + " looks like its " + size + "; give that in metres as \"" + size + "_m\", or " +
             choices_.advice_to_ignore({label.written}));
    }
  }
  return std::nullopt;
}

/// Of two ways to read a date, only the one nearer the start can be in the run.
std::optional<Moment> Labels::moment_of(const std::string& text, bool is_utc) const {
  if (const auto moment = since_1970(text)) return moment;
  if (const auto moment = is_utc ? moment_of(text + " UTC", false) : std::nullopt) return moment;
  const auto distance_s = [&](const std::optional<Moment>& moment) {
    return moment ? std::abs(double((moment->time - calendar_.start().value_or(*moment).time).count())) : HUGE_VAL;
  };
  return std::ranges::min({calendar_.read(text, DateOrder::day_first), calendar_.read(text, DateOrder::month_first)},
                          {}, distance_s);
}

/// Whether that time or day is over by the start, whatever a zone that is missing may be.
bool Labels::has_passed(const std::string& text, bool is_utc) const {
  std::optional<Moment> moment = moment_of(text, is_utc);
  if (!moment) moment = moment_of(text + " 23:59", is_utc);
  const std::optional<Moment>& start = calendar_.start();
  if (!moment || !start) return false;
  const bool is_comparable = moment->has_zone == start->has_zone;
  return moment->time + std::chrono::hours(is_comparable ? 0 : 14) <= start->time;
}

std::optional<std::string> Labels::doubt_about(Moment moment) const {
  const std::optional<Moment>& start = calendar_.start();
  if (!start && calendar_.has_begun()) return R"(is a date, but the run has no date; give "time_s" in its place)";
  if (!start) return "is a date, but the run has no date; set wildfire.start, such as to " + in_quotes(moment.text());
  if (auto doubt = calendar_.doubt_about_zone(moment)) return doubt;
  if (calendar_.may_be_period(moment)) return std::string("may be a period; ") + Calendar::kPeriodOrZone;
  for (const Label& label : labels_) {
    const bool is_zone = is_among(label.name, kZoneLabels) ||
                         (has_word(label, {"zone", "offset"}) && !boost::iequals(label.value, "west") &&
                          calendar_.read("2000-01-01 00:00:00 " + label.value, DateOrder::day_first));
    if (is_zone && !moment.names_its_zone) {
      return "has no zone, and " + in_quotes(label.name) +
             " stands apart from its time; write the zone in the time, as in 2024-08-01T14:00-07:00";
    }
  }
  if (moment.time < start->time && !choices_.file_key.empty() && use_ == Use::ignition)
    return "is before the run starts, at " + start->text() + "; move it, or set an earlier wildfire.start";
  return calendar_.doubt_about_daylight_saving(*start, moment);
}

std::optional<double> Labels::seconds_until(const Label& label, const std::string& text, bool is_utc) const {
  if (use_ == Use::barrier && has_passed(text, is_utc)) return 0;
  const std::optional<Moment> moment = moment_of(text, is_utc);
  std::optional<std::string> doubt = moment ? doubt_about(*moment) : Calendar::kNoTime;
  if (!moment && moment_of(text + " 00:00", false))
    doubt = "has no time of day; write one, as in 2024-08-01T14:00-07:00";
  for (const std::string& word : words_of(label)) {
    if (doubt || moment.value().names_its_zone) break;
    if (const auto named = moment_of(text + " " + word, false); named && named != moment)
      doubt = "may be in the zone that its label names; write the zone in the time, as in 2024-08-01T14:00-07:00";
  }
  if (!doubt) {
    const auto after = moment.value().time - calendar_.start().value().time;
    const auto other = calendar_.read(text, DateOrder::day_first);
    const auto another = calendar_.read(text, DateOrder::month_first);
    // The two are at least 27 days apart.
    const bool is_plain = !other || !another || other == another || after <= std::chrono::days(7);
    if (is_plain || use_ == Use::observation) return double(after.count());
    doubt = Calendar::kTwoOrders;
  }
  doubt_("its " + label.written + " " + in_quotes(text) + " " + *doubt + ". Or " + choices_.advice_to_ignore_times());
  return 0;
}

std::optional<double> Labels::time_s(bool is_point) const {
  const auto first_of = [&](std::initializer_list<TimeLabel> times, bool is_producers) -> std::optional<double> {
    for (const auto& [time, date] : times) {
      const Label* label = find(time);
      if (label == nullptr) continue;
      const bool is_utc = (is_producers && !producer_->names_its_zone && !has_word(*label, {"local"})) ||
                          has_word(*label, {"utc", "gmt", "zulu"});
      return seconds_until(*label, joined(find(date), label->value, is_producers), is_utc);
    }
    return std::nullopt;
  };
  if (choices_.time_property) {
    if (const auto chosen =
            first_of({{plain(*choices_.time_property), "date"}}, has_producer() && !producer_->has_only_barriers))
      return chosen;
  }
  if (const auto own = first_of(kOwnTimes, false)) return own;
  if (const auto own = use_ == Use::barrier ? std::nullopt : first_of(kOwnTimesOfFires, false)) return own;
  if (const Label* own = find("time_s")) {
    if (find("tick") != nullptr && choices_.file_key == "ignitions") {
      doubt_("it was exported with no date, and its time_s counts from another run's start; " +
             choices_.advice_to_ignore_times() + ", or " + own->value + " if both runs start at the same time");
    }
    return number_of(*own, kLatest_s);
  }
  if (producer_ == nullptr) return std::nullopt;
  if (const auto producers = first_of(producer_->times, true)) return producers;
  if (use_ == Use::barrier) return first_of(producer_->times_of_barriers, true);
  return is_point ? first_of(producer_->times_of_points, true) : std::nullopt;
}

std::vector<Label> Labels::unknown() const {
  std::vector<Label> found;
  // A producer's other dates are those of its records, and a line that it has mapped is there.
  if (use_ == Use::barrier && producer_ != nullptr) return found;
  static const std::regex kInText(R"(\btime[ _(]{1,3}s\b[\s):=]{0,4}\d)", std::regex::icase);
  for (const Label& label : labels_) {
    if (is_among(label.name, {"radius_m", "width_m", "kml_folder", "kml_hidden"}) || is_among(label.name, kZoneLabels))
      continue;
    if (use_ == Use::barrier && has_word(label, kEditWords)) continue;
    const bool is_named_as_time = has_word(label, kTimeWords);
    const bool is_harmless = !is_named_as_time && has_word(label, kHarmlessWords);
    const bool is_number = label.value.find_first_of("0123456789") == label.value.find_first_not_of("+-.");
    const bool may_be_time = (has_time(label.value) && !(is_harmless && number_in(label.value))) ||
                             (label.name == "description" && std::regex_search(label.value.substr(0, 4000), kInText)) ||
                             is_named_as_time || (producer_ == nullptr && is_number && !is_harmless);
    if (may_be_time && !(use_ == Use::barrier && has_passed(label.value, false))) found.push_back(label);
  }
  return found;
}

std::vector<Label> Labels::unknown_numbers() const {
  std::vector<Label> found = producer_ == nullptr ? unknown() : std::vector<Label>();
  std::erase_if(found, [&](const Label& label) {
    const bool is_number = label.value.find_first_of("0123456789") == label.value.find_first_not_of("+-.");
    return !is_number || has_time(label.value) || has_word(label, kTimeWords) || has_word(label, kClockWords) ||
           label.written == choices_.time_property;
  });
  return found;
}

}  // namespace tickgrid::models::fire
