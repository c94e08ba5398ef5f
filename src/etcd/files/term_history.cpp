#include "etcd/files/term_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/hash.hpp"

namespace tickgrid::etcd {
namespace {

/// Inside etcd's data, so that it goes wherever the log does.
Path history_in(const Path& member) { return member / "term-starts"; }
Path senders_history_in(const Path& member) { return member / "senders-term-starts"; }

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

std::vector<TermStart> with_earlier_terms(std::span<const TermStart> starts, std::span<const TermStart> earlier) {
  if (starts.empty()) return {};
  const auto shared = std::ranges::find(earlier, starts.front().term, &TermStart::term);
  if (shared == earlier.end() || shared->index > starts.front().index) return {starts.begin(), starts.end()};
  std::vector<TermStart> all(earlier.begin(), shared + 1);
  all.insert(all.end(), starts.begin() + 1, starts.end());
  return all;
}

void keep_term_starts(const Path& data_dir, const WalSummary& log) {
  const Path member = data_dir / "member";
  if (wal_files(data_dir).size() > 1 || std::filesystem::exists(senders_history_in(member)))
    os::update_file(history_in(member), text_of(log.term_starts));
}

void keep_senders_terms(const Path& data_dir, std::span<const TermStart> terms) {
  os::update_file(senders_history_in(data_dir / "member"), text_of(terms));
}

void adopt_earlier_terms(const Path& data_dir, std::span<const TermStart> earlier, WalSummary& log) {
  std::vector<TermStart> all = with_earlier_terms(log.term_starts, earlier);
  if (all.empty() || all.front().index == log.term_starts.front().index) return;
  os::update_file(history_in(data_dir / "member"), text_of(all));
  log.term_starts = std::move(all);
}

std::optional<Path> find_damaged_term_starts(const Path& member) {
  const std::optional<std::string> text = os::read_file(history_in(member));
  return text && !parse_term_starts(*text) ? std::optional(history_in(member)) : std::nullopt;
}

void recall_term_starts(const Path& member, WalSummary& log) {
  for (const Path& file : {senders_history_in(member), history_in(member)}) {
    if (const auto kept = parse_term_starts(os::read_file(file).value_or("")))
      log.term_starts = with_earlier_terms(log.term_starts, *kept);
  }
}

}  // namespace tickgrid::etcd
