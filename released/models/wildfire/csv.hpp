// A table of text, as people and spreadsheets save one.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tickgrid::models::fire {

/// Throws a UserError unless it is text.
std::vector<std::string> lines_of(std::string_view bytes);

/// Its letters and digits, in lower case, with one spelling for each unit: "Wind (km/h)" and "wind_kph" are alike.
std::string plain_name(std::string_view name);

/// Commas, semicolons or tabs part the values. Empty lines and those that start with # are skipped, unless
/// only such a line has the headings.
class Csv {
 public:
  struct Line {
    std::size_t number = 0;
    std::vector<std::string> values;
  };

  /// The headings are in the line that has most of those `known`, and what is above them is skipped. Throws a UserError
  /// unless each line below has one value for each heading.
  Csv(std::string_view text, std::span<const std::string_view> known);

  /// None if no line has one that is known.
  const std::vector<std::string>& headings() const { return headings_; }
  /// The lines above the headings, comments too.
  const std::vector<std::string>& titles() const { return titles_; }
  /// The lines below the headings that were skipped, though they have a value under each.
  const std::vector<Line>& skipped_rows() const { return skipped_rows_; }
  std::size_t rows() const { return lines_.size(); }
  bool has(std::string_view heading) const;
  /// The first that is a heading to the letter, or else the first whose plain name is a heading's.
  std::optional<std::string_view> first_of(std::span<const std::string_view> headings) const;
  void rename(const std::string& heading, std::string_view name);
  bool first_row_has_no_number() const;
  void take_first_row_as_units() {
    units_ = values(0);
    lines_.erase(lines_.begin());
  }
  const std::vector<std::string>& units() const { return units_; }
  const std::string& unit(const std::string& heading) const;
  const std::vector<std::string>& values(std::size_t row) const { return lines_.at(row).values; }

  /// These throw a UserError that names the line and the column.
  const std::string& text(std::size_t row, std::string_view heading) const;
  /// It may have a decimal comma, and be followed by `unit`, which is a plain name.
  double number(std::size_t row, std::string_view heading, std::string_view unit) const;
  /// Such as a logger's 99999 would pass for weather. The heading ends with the unit.
  double number_within(std::size_t row, std::string_view heading, int least, int most) const;
  [[noreturn]] void refuse(std::size_t row, std::string_view heading, const std::string& mend) const;

  /// Such as "line 3: m1_pct".
  std::string place(std::size_t row, std::string_view heading) const;
  /// The value in quotes, cut short if it is long.
  std::string quoted(std::size_t row, std::string_view heading) const;

 private:
  /// Returns the index of the line below them.
  std::size_t find_headings(const std::vector<std::string>& lines, std::span<const std::string_view> known,
                            bool in_comments);
  /// Joins the lines over which a value in quotes runs, and leaves `next` after them.
  std::string take_record(const std::vector<std::string>& lines, std::size_t& next) const;

  char separator_ = ',';
  std::vector<std::string> titles_;
  std::vector<std::string> headings_;
  std::vector<std::string> plain_headings_;
  std::vector<std::string> units_;
  std::vector<Line> lines_;
  std::vector<Line> skipped_rows_;
};

}  // namespace tickgrid::models::fire
