#include "wildfire/csv.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <cmath>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostLinesOfTitle = 100;
constexpr std::size_t kMostBytesShown = 40;

bool is_letter_or_digit(char letter) { return std::isalnum(letter, std::locale::classic()); }

bool is_skipped(const std::string& line) {
  return line.starts_with('#') || std::ranges::none_of(line, is_letter_or_digit);
}

std::vector<std::string> values_of(const std::string& record, char separator) {
  using Rules = boost::escaped_list_separator<char>;
  std::vector<std::string> values;
  for (const std::string& value : boost::tokenizer<Rules>(record, Rules("", std::string(1, separator), "\"")))
    values.push_back(boost::trim_copy(value, std::locale::classic()));
  return values;
}

std::vector<std::string> plain_names(const auto& names) {
  std::vector<std::string> plain(names.size());
  std::ranges::transform(names, plain.begin(), plain_name);
  return plain;
}

}  // namespace

std::vector<std::string> lines_of(std::string_view bytes) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (bytes.starts_with(kByteOrderMark)) bytes.remove_prefix(kByteOrderMark.size());
  if (std::ranges::count(bytes.substr(0, 16), '\0') > 1)
    throw UserError("is not UTF-8 text, but perhaps UTF-16, a workbook or a raster; save a table as CSV in UTF-8");
  std::string text(bytes);
  boost::replace_all(text, "\u00a0", " ");
  std::vector<std::string> lines;
  // Where line feeds end the lines, a carriage return is only a space. Adding a column to Windows' lines leaves one.
  const char end = text.find('\n') < text.find_last_not_of("\r\n") ? '\n' : '\r';
  boost::split(lines, text, [end](char letter) { return letter == end; });
  return lines;
}

std::string plain_name(std::string_view name) {
  using Spelling = std::pair<std::string_view, std::string_view>;
  // The sign for degrees ends with the same byte in UTF-8 as in Windows' own encodings.
  static constexpr std::array kSpellings{Spelling{"%", "pct"}, Spelling{"percent", "pct"}, Spelling{"\xb0", "deg"},
                                         Spelling{"degrees", "deg"}, Spelling{"kph", "kmh"}};
  std::string plain = boost::to_lower_copy(std::string(name), std::locale::classic());
  for (const auto& [written, usual] : kSpellings) {
    if (const auto at = plain.find(written); at != std::string::npos) plain.replace(at, written.size(), usual);
  }
  std::erase_if(plain, std::not_fn(is_letter_or_digit));
  return plain;
}

Csv::Csv(std::string_view text, std::span<const std::string_view> known) {
  const std::vector<std::string> lines = lines_of(text);
  std::size_t next = find_headings(lines, known, false);
  if (headings_.empty()) next = find_headings(lines, known, true);
  if (headings_.empty()) return;
  titles_.assign(lines.begin(), lines.begin() + std::ptrdiff_t(std::min(next - 1, kMostLinesOfTitle)));
  // Under a last column that may be empty, one value too many could as well come from a decimal comma.
  const bool may_trail = std::ranges::count(plain_names(known), plain_headings_.back()) > 0;
  while (next < lines.size()) {
    if (is_skipped(lines[next])) {
      std::vector<std::string> values = values_of(lines[next++], separator_);
      if (values.size() >= headings_.size() && values != headings_) skipped_rows_.push_back({next, std::move(values)});
      continue;
    }
    const std::size_t number = next + 1;
    const std::string record = take_record(lines, next);
    std::vector<std::string> values = values_of(record, separator_);
    while (may_trail && values.size() > headings_.size() && values.back().empty()) values.pop_back();
    if (values.size() != headings_.size()) {
      const char* mend = std::ranges::count(record, '"') % 2 != 0 ? "close or remove its quotation mark"
                         : values.size() == 1
                             ? "begin a remark with #, and part values as the headings are parted"
                             : "part the values as the headings are parted, and write decimals with a point";
      throw UserError("line " + std::to_string(number) + ": has " + std::to_string(values.size()) +
                      " values, but there are " + std::to_string(headings_.size()) + " headings; " + mend);
    }
    if (values != headings_) lines_.push_back({number, std::move(values)});
  }
}

std::size_t Csv::find_headings(const std::vector<std::string>& lines, std::span<const std::string_view> known,
                               bool in_comments) {
  const std::vector<std::string> wanted = plain_names(known);
  std::ptrdiff_t most = 0;
  std::size_t below = 0;
  for (std::size_t n = 0, tried = 0; n < lines.size() && tried < kMostLinesOfTitle; ++n) {
    if (is_skipped(lines[n]) != in_comments) continue;
    ++tried;
    for (const char separator : {',', ';', '\t'}) {
      std::vector<std::string> values = values_of(lines[n], separator);
      const std::vector<std::string> plain = plain_names(values);
      const auto found = std::ranges::count_if(wanted, [&](auto& name) { return std::ranges::count(plain, name) > 0; });
      if (found <= most) continue;
      most = found;
      below = n + 1;
      separator_ = separator;
      headings_ = std::move(values);
      plain_headings_ = plain;
    }
  }
  return below;
}

std::string Csv::take_record(const std::vector<std::string>& lines, std::size_t& next) const {
  const auto is_whole = [&](const std::string& line) {
    return std::ranges::count(line, separator_) + 1 >= std::ssize(headings_);
  };
  std::string record = lines[next++];
  const bool began_whole = is_whole(record);
  // A stray quotation mark must not swallow the row below it.
  for (auto marks = std::ranges::count(record, '"');
       marks % 2 != 0 && next < lines.size() && !(began_whole && is_whole(lines[next])); ++next) {
    marks += std::ranges::count(lines[next], '"');
    record.append(" ").append(lines[next]);
  }
  return record;
}

bool Csv::has(std::string_view heading) const { return std::ranges::count(plain_headings_, plain_name(heading)) > 0; }

std::optional<std::string_view> Csv::first_of(std::span<const std::string_view> headings) const {
  auto found = std::ranges::find_first_of(headings, headings_);
  if (found == headings.end()) found = std::ranges::find_if(headings, [&](std::string_view one) { return has(one); });
  return found == headings.end() ? std::nullopt : std::optional(*found);
}

void Csv::rename(const std::string& heading, std::string_view name) {
  *std::ranges::find(headings_, heading) = name;
  plain_headings_ = plain_names(headings_);
}

bool Csv::first_row_has_no_number() const {
  const auto is_number = [](const std::string& value) { return value.find_first_of("0123456789") == 0; };
  return rows() > 0 && std::ranges::none_of(values(0), is_number);
}

const std::string& Csv::unit(const std::string& heading) const {
  return units_.at(std::ranges::find(headings_, heading) - headings_.begin());
}

const std::string& Csv::text(std::size_t row, std::string_view heading) const {
  const bool is_exact = std::ranges::count(headings_, heading) > 0;
  const std::vector<std::string>& names = is_exact ? headings_ : plain_headings_;
  const std::string name = is_exact ? std::string(heading) : plain_name(heading);
  const auto columns = std::ranges::count(names, name);
  if (columns == 0) throw UserError("there is no column " + std::string(heading) + "; add it");
  if (columns > 1) throw UserError("there are two columns " + std::string(heading) + "; remove one");
  return values(row)[std::ranges::find(names, name) - names.begin()];
}

double Csv::number(std::size_t row, std::string_view heading, std::string_view unit) const {
  std::string written = text(row, heading);
  const auto comma = written.find(',');
  if (separator_ != ';' && comma != std::string::npos && comma + 4 == written.size() && !written.starts_with('0'))
    refuse(row, heading, "is " + quoted(row, heading) + ", whose comma may mark thousands; write a point, or nothing");
  std::ranges::replace(written, ',', '.');
  double value = 0;
  const char* const end = written.data() + written.size();
  const auto [rest, error] = std::from_chars(written.data() + (written.starts_with('+') ? 1 : 0), end, value);
  if (error == std::errc{} && std::isfinite(value) && (rest == end || plain_name({rest, end}) == unit)) return value;
  refuse(row, heading,
         "must be a number in that unit, not " + quoted(row, heading) +
             "; correct it, or remove the line if one before it is to hold");
}

double Csv::number_within(std::size_t row, std::string_view heading, int least, int most) const {
  const double value = number(row, heading, heading.substr(heading.rfind('_') + 1));
  if (value < least || value > most) {
    refuse(row, heading,
           "must be from " + std::to_string(least) + " to " + std::to_string(most) + ", not " + quoted(row, heading) +
               "; check its unit, or remove the line");
  }
  return value;
}

void Csv::refuse(std::size_t row, std::string_view heading, const std::string& mend) const {
  throw UserError(place(row, heading) + " " + mend);
}

std::string Csv::place(std::size_t row, std::string_view heading) const {
  return "line " + std::to_string(lines_.at(row).number) + ": " + std::string(heading);
}

std::string Csv::quoted(std::size_t row, std::string_view heading) const {
  return '"' + text(row, heading).substr(0, kMostBytesShown) + '"';
}

}  // namespace tickgrid::models::fire
