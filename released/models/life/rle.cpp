#include "life/rle.hpp"

#include <algorithm>
#include <cctype>
#include <string>

#include "tickgrid/settings.hpp"

namespace tickgrid::models {
namespace {

constexpr std::int64_t kMostAcross = 1'000'000'000;
constexpr std::int64_t kMostCells = 100'000'000;

class RleReader {
 public:
  explicit RleReader(const std::function<void(std::uint32_t, std::uint32_t)>& alive) : alive_(alive) {}

  void read(std::string_view text) {
    while (!text.empty() && !ended_) {
      const std::string_view line = text.substr(0, text.find('\n'));
      text.remove_prefix(std::min(line.size() + 1, text.size()));
      ++line_;
      read_line(line);
    }
    if (!ended_) refuse("the pattern is cut off; it must end with '!'");
  }

 private:
  void read_line(std::string_view line) {
    std::string compact;
    for (const unsigned char symbol : line) {
      if (std::isspace(symbol) == 0) compact += char(std::tolower(symbol));
    }
    if (compact.starts_with('#')) return;
    if (compact.starts_with("x=")) return check_rule(compact);
    for (const char symbol : compact) {
      if (!ended_) read_symbol(symbol);
    }
  }

  void check_rule(std::string_view header) const {
    const std::size_t at = header.find("rule=");
    if (at == std::string_view::npos) return;
    const std::string_view rule = header.substr(at + 5);
    if (rule != "b3/s23" && rule != "23/3" && rule != "s23/b3" && rule != "life") refuse("the rule must be B3/S23");
  }

  void read_symbol(char symbol) {
    if (symbol >= '0' && symbol <= '9') {
      run_ = 10 * run_ + (symbol - '0');
      if (run_ > kMostAcross) refuse("a run is too long");
      return;
    }
    const std::int64_t length = std::max<std::int64_t>(run_, 1);
    run_ = 0;
    if (symbol == '!') {
      ended_ = true;
    } else if (symbol == '$') {
      row_ += length;
      column_ = 0;
    } else if (symbol == 'b' || symbol == 'o') {
      column_ += length;
    } else {
      refuse("only digits, 'b', 'o', '$' and '!' may appear in a pattern");
    }
    if (symbol == 'o') cells_ += length;
    if (row_ > kMostAcross || column_ > kMostAcross || cells_ > kMostCells) refuse("the pattern is too large");
    for (std::int64_t back = symbol == 'o' ? length : 0; back > 0; --back) alive_(column_ - back, row_);
  }

  [[noreturn]] void refuse(const std::string& mend) const {
    throw UserError("line " + std::to_string(line_) + ": " + mend);
  }

  const std::function<void(std::uint32_t, std::uint32_t)>& alive_;
  std::int64_t line_ = 0;
  std::int64_t row_ = 0;
  std::int64_t column_ = 0;
  std::int64_t run_ = 0;
  std::int64_t cells_ = 0;
  bool ended_ = false;
};

}  // namespace

void read_rle(std::string_view text, const std::function<void(std::uint32_t, std::uint32_t)>& alive) {
  RleReader(alive).read(text);
}

}  // namespace tickgrid::models
