// One event or effect as a line of words, and the patterns that pick lines out.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/ids.hpp"

namespace tickgrid::transcript {

using namespace protocol;

using Words = std::vector<std::string>;

Words split_words(std::string_view text);

/// A word such as `tick=17`, which is printed and matched as `tick=T+2` once the story has named tick 15 T.
std::string tick_word(std::string_view name, Tick tick);

struct Line {
  /// Who, and what: `worker0 -> worker1 Frame tick=17`.
  Words words;
  /// Words that patterns can match, but that are printed only where `show` asks for them.
  Words details;
  /// Free text, such as a log event's. Only --all prints it.
  std::string remark;
  Duration at{};

  /// The number in the word that tick_word() made with this name.
  std::optional<Tick> tick(std::string_view name) const;
};

/// Alternatives, separated by commas. A line matches one if it has all its words, each of which may have wildcards as
/// in the shell. Words of the form `name=value` may come in any order, and the others must be in the line's order. The
/// line must lack a word that is given as `!word`.
class Pattern {
 public:
  /// Throws for a capitalised word that names no kind of line, so that a renamed message cannot make a check vacuous.
  explicit Pattern(std::string text);

  const std::string& text() const { return text_; }
  bool mentions_t() const;
  bool matches(const Line& line, std::optional<Tick> t) const;
  /// The line's words, and those of its details that a matching alternative names.
  std::string print(const Line& line, std::optional<Tick> t) const;

 private:
  std::string text_;
  std::vector<Words> alternatives_;
};

/// All that is known of a line, with its time.
std::string print_in_full(const Line& line, std::optional<Tick> t);

}  // namespace tickgrid::transcript
