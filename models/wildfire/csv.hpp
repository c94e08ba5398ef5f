#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tickgrid::models::fire {

/// A table with a line of headings. Blank lines and those that start with # are skipped.
class Csv {
 public:
  /// Throws a UserError unless each line has one value for each heading.
  explicit Csv(std::string_view text);

  std::size_t rows() const { return lines_.empty() ? 0 : lines_.size() - 1; }
  bool has(std::string_view heading) const { return column(heading).has_value(); }

  /// These throw a UserError that names the line and the column.
  const std::string& text(std::size_t row, std::string_view heading) const;
  double number(std::size_t row, std::string_view heading, double least, double most) const;
  [[noreturn]] void refuse(std::size_t row, std::string_view heading, const std::string& mend) const;

 private:
  struct Line {
    int number = 0;
    std::vector<std::string> values;
  };

  std::optional<std::size_t> column(std::string_view heading) const;

  std::vector<Line> lines_;
};

}  // namespace tickgrid::models::fire
