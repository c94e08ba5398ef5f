#include "wildfire/csv.hpp"

#include <algorithm>
#include <charconv>
#include <sstream>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {
namespace {

std::string trimmed(const std::string& value) {
  const auto first = value.find_first_not_of(" \t\r");
  return first == std::string::npos ? "" : value.substr(first, value.find_last_not_of(" \t\r") + 1 - first);
}

std::vector<std::string> split(const std::string& line) {
  std::vector<std::string> values(1);
  bool quoted = false;
  for (const char letter : line) {
    if (letter == '"') {
      quoted = !quoted;
    } else if (letter == ',' && !quoted) {
      values.emplace_back();
    } else {
      values.back() += letter;
    }
  }
  std::ranges::transform(values, values.begin(), trimmed);
  return values;
}

}  // namespace

Csv::Csv(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::istringstream stream{std::string(text)};
  int number = 1;
  for (std::string line; std::getline(stream, line); ++number) {
    if (!trimmed(line).empty() && line[0] != '#') lines_.push_back({number, split(line)});
  }
  for (const Line& line : lines_) {
    const std::size_t headings = lines_.front().values.size();
    if (line.values.size() == headings) continue;
    throw UserError("line " + std::to_string(line.number) + ": has " + std::to_string(line.values.size()) +
                    " values, but there are " + std::to_string(headings) +
                    " headings; put commas between columns, and write decimals with a point");
  }
}

std::optional<std::size_t> Csv::column(std::string_view heading) const {
  if (lines_.empty()) return std::nullopt;
  const auto& headings = lines_.front().values;
  if (std::ranges::count(headings, heading) > 1) {
    throw UserError("there are two columns " + std::string(heading) + "; remove one");
  }
  const auto found = std::ranges::find(headings, heading);
  return found == headings.end() ? std::nullopt : std::optional<std::size_t>(found - headings.begin());
}

const std::string& Csv::text(std::size_t row, std::string_view heading) const {
  const auto at = column(heading);
  if (!at) throw UserError("there is no column " + std::string(heading) + "; add it");
  return lines_.at(row + 1).values[*at];
}

double Csv::number(std::size_t row, std::string_view heading, double least, double most) const {
  const std::string& written = text(row, heading);
  double value = 0;
  const auto [end, error] = std::from_chars(written.data(), written.data() + written.size(), value);
  if (error == std::errc{} && end == written.data() + written.size() && least <= value && value <= most) return value;
  std::ostringstream mend;
  mend << "must be a number from " << least << " to " << most << ", not \"" << written << '"';
  refuse(row, heading, mend.str());
}

void Csv::refuse(std::size_t row, std::string_view heading, const std::string& mend) const {
  throw UserError("line " + std::to_string(lines_.at(row + 1).number) + ": " + std::string(heading) + " " + mend);
}

}  // namespace tickgrid::models::fire
