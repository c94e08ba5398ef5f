#include "etcd/term_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/hash.hpp"

namespace tickgrid::etcd {
namespace {

/// Inside etcd's data, so that it goes wherever the log does.
Path history_in(const Path& data_dir) { return data_dir / "member" / "term-starts"; }

std::string text_of(std::span<const TermStart> starts) {
  std::string lines;
  for (const TermStart& start : starts) lines += fmt::format("{} {} {}\n", start.term, start.index, start.mark);
  return fmt::format("{}hash {:016x}\n", lines, hash_text(lines));
}

}  // namespace

void keep_term_starts(const Path& data_dir, const WalSummary& log) {
  if (wal_files(data_dir).size() > 1) os::update_file(history_in(data_dir), text_of(log.term_starts));
}

void recall_term_starts(const Path& data_dir, WalSummary& log) {
  const std::string text = os::read_file(history_in(data_dir)).value_or("");
  std::vector<TermStart> kept;
  std::istringstream words(text);
  for (TermStart start; words >> start.term >> start.index >> start.mark;) kept.push_back(start);
  if (log.term_starts.empty() || text != text_of(kept)) return;

  const TermStart oldest = log.term_starts.front();
  const auto shared = std::ranges::find(kept, oldest.term, &TermStart::term);
  if (shared == kept.end() || shared->index > oldest.index) return;
  kept.erase(shared + 1, kept.end());
  kept.insert(kept.end(), log.term_starts.begin() + 1, log.term_starts.end());
  log.term_starts = std::move(kept);
}

}  // namespace tickgrid::etcd
