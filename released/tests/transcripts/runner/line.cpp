#include "line.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "wording.hpp"

namespace tickgrid::transcript {
namespace {

constexpr std::string_view kTickMark = "=@";

std::string resolve(const std::string& word, std::optional<Tick> t) {
  const std::size_t mark = word.find(kTickMark);
  if (mark == std::string::npos) return word;
  const std::string name = word.substr(0, mark);
  const Tick tick = std::stoll(word.substr(mark + kTickMark.size()));
  if (tick == kNoTick) return name + "=none";
  if (!t) return fmt::format("{}={}", name, tick);
  return tick == *t ? name + "=T" : fmt::format("{}=T{:+}", name, tick - *t);
}

Words resolve(Words words, std::optional<Tick> t) {
  for (std::string& word : words) word = resolve(word, t);
  return words;
}

Words all_words(const Line& line, std::optional<Tick> t) {
  Words words = line.words;
  words.insert(words.end(), line.details.begin(), line.details.end());
  return resolve(std::move(words), t);
}

bool fits(const std::string& wanted, const std::string& word) { return fnmatch(wanted.c_str(), word.c_str(), 0) == 0; }

bool has_all(const Words& wanted_words, const Words& words) {
  auto next = words.begin();
  for (const std::string& wanted : wanted_words) {
    if (wanted.starts_with('!')) {
      if (std::ranges::any_of(words, std::bind_front(fits, wanted.substr(1)))) return false;
      continue;
    }
    const bool ordered = wanted.find('=') == std::string::npos;
    const auto found =
        std::find_if(ordered ? next : words.begin(), words.end(), [&](const auto& word) { return fits(wanted, word); });
    if (found == words.end()) return false;
    if (ordered) next = found + 1;
  }
  return true;
}

}  // namespace

Words split_words(std::string_view text) {
  std::istringstream stream{std::string(text)};
  return {std::istream_iterator<std::string>(stream), {}};
}

std::string tick_word(std::string_view name, Tick tick) { return fmt::format("{}{}{}", name, kTickMark, tick); }

std::optional<Tick> Line::tick(std::string_view name) const {
  const std::string prefix = fmt::format("{}{}", name, kTickMark);
  for (const Words* list : {&words, &details}) {
    for (const std::string& word : *list)
      if (word.starts_with(prefix)) return std::stoll(word.substr(prefix.size()));
  }
  return std::nullopt;
}

Pattern::Pattern(std::string text) : text_(std::move(text)) {
  std::istringstream stream(text_);
  for (std::string alternative; std::getline(stream, alternative, ',');) {
    const Words& words = alternatives_.emplace_back(split_words(alternative));
    if (words.empty()) throw std::runtime_error("a pattern has an empty alternative");
    for (std::string word : words) {
      if (word.starts_with('!')) word.erase(0, 1);
      if (std::isupper(word[0]) != 0 && std::ranges::none_of(kinds(), std::bind_front(fits, word)))
        throw std::runtime_error(fmt::format("no message, log change or request is called {}", word));
    }
  }
  if (alternatives_.empty()) throw std::runtime_error("a pattern is missing");
}

bool Pattern::mentions_t() const { return text_.find("=T") != std::string::npos; }

bool Pattern::matches(const Line& line, std::optional<Tick> t) const {
  const Words words = all_words(line, t);
  return std::ranges::any_of(alternatives_, [&](const Words& wanted) { return has_all(wanted, words); });
}

std::string Pattern::print(const Line& line, std::optional<Tick> t) const {
  const Words words = all_words(line, t);
  Words printed = resolve(line.words, t);
  const auto fate = std::ranges::find_if(printed, [](const std::string& word) { return word.starts_with('('); });
  Words asked_for;
  std::ranges::copy_if(resolve(line.details, t), std::back_inserter(asked_for), [&](const std::string& detail) {
    return std::ranges::any_of(alternatives_, [&](const Words& wanted) {
      const auto names_it = [&](const std::string& one) { return one != "*" && fits(one, detail); };
      return has_all(wanted, words) && std::ranges::any_of(wanted, names_it);
    });
  });
  printed.insert(fate, asked_for.begin(), asked_for.end());
  return fmt::to_string(fmt::join(printed, " "));
}

std::string print_in_full(const Line& line, std::optional<Tick> t) {
  return fmt::format("{:7.0f} ms  {}{}{}", in_ms(line.at), fmt::join(all_words(line, t), " "),
                     line.remark.empty() ? "" : "  # ", line.remark);
}

}  // namespace tickgrid::transcript
