#include "etcd/term_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/hash.hpp"

namespace tickgrid::etcd {
namespace {

/// Inside etcd's data, so that it goes wherever the log does.
Path history_in(const Path& member) { return member / "term-starts"; }

std::string text_of(std::span<const TermStart> starts) {
  std::string lines;
  for (const TermStart& start : starts) lines += fmt::format("{} {} {}\n", start.term, start.index, start.mark);
  return fmt::format("{}hash {:016x}\n", lines, hash_text(lines));
}

/// Nothing if it is damaged.
std::optional<std::vector<TermStart>> parse_term_starts(const std::string& text) {
  std::vector<TermStart> starts;
  std::istringstream words(text);
  for (TermStart start; words >> start.term >> start.index >> start.mark;) starts.push_back(start);
  return text == text_of(starts) ? std::optional(starts) : std::nullopt;
}

}  // namespace

void keep_term_starts(const Path& data_dir, const WalSummary& log) {
  if (wal_files(data_dir).size() > 1) os::update_file(history_in(data_dir / "member"), text_of(log.term_starts));
}

std::optional<Path> find_damaged_term_starts(const Path& member) {
  const std::optional<std::string> text = os::read_file(history_in(member));
  return text && !parse_term_starts(*text) ? std::optional(history_in(member)) : std::nullopt;
}

void recall_term_starts(const Path& member, WalSummary& log) {
  auto kept = parse_term_starts(os::read_file(history_in(member)).value_or("")).value_or(std::vector<TermStart>());
  if (log.term_starts.empty()) return;

  const TermStart oldest = log.term_starts.front();
  const auto shared = std::ranges::find(kept, oldest.term, &TermStart::term);
  if (shared == kept.end() || shared->index > oldest.index) return;
  kept.erase(shared + 1, kept.end());
  kept.insert(kept.end(), log.term_starts.begin() + 1, log.term_starts.end());
  log.term_starts = std::move(kept);
}

}  // namespace tickgrid::etcd
