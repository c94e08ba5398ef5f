#include "cluster/ending_file.hpp"

#include <fmt/format.h>

#include <array>
#include <fstream>
#include <sstream>

#include "cluster/begun_mark.hpp"
#include "os/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {
namespace {

/// A little more than the time between a node's polls. The roles must ask before the leader's machine has lingered.
constexpr Duration kExcuseLasts = 2500ms;

Path excuse_beside(const Path& file) { return Path(file) += "-not-needed"; }

std::string text_of(const protocol::Ending& ending) {
  constexpr std::array kWords{"resumed", "stopped", "finished"};
  if (ending.kind == protocol::Ending::Kind::goes_on && ending.stop == 0 && !ending.has_begun &&
      ending.leavers == protocol::Ending::Leavers::none)
    return {};
  return fmt::format("{} {} {} {}{}\n", kWords.at(raw(ending.kind)), ending.saved_tick, ending.stop,
                     raw(ending.leavers), ending.has_begun ? " begun" : "");
}

}  // namespace

protocol::Ending read_ending(const Path& file) {
  std::istringstream words(os::read_file(file).value_or(""));
  std::string kind;
  protocol::Ending ending;
  if (!(words >> kind >> ending.saved_tick >> ending.stop)) return {};
  if (int leavers = 0; words >> leavers) ending.leavers = protocol::Ending::Leavers(leavers);
  if (std::string word; words >> word) ending.has_begun = word == "begun";
  if (kind == "finished") ending.kind = protocol::Ending::Kind::finished;
  if (kind == "stopped") ending.kind = protocol::Ending::Kind::stopped;
  return ending;
}

void excuse_from_asking(const Path& file, bool knows) {
  // What the roles have written must not be left to grow stale.
  const protocol::Ending written = read_ending(file);
  const bool is_blank =
      written.kind == protocol::Ending::Kind::goes_on && written.leavers == protocol::Ending::Leavers::none;
  // If the disk fails, the excuse lapses.
  if (std::error_code ignored; knows && is_blank)
    std::ofstream(excuse_beside(file)).close();
  else
    std::filesystem::remove(excuse_beside(file), ignored);
}

bool is_excused_from_asking(const Path& file) {
  std::error_code error;
  const auto given = std::filesystem::last_write_time(excuse_beside(file), error);
  return !error && std::chrono::abs(std::chrono::file_clock::now() - given) < kExcuseLasts;
}

std::optional<protocol::AskEnding> ending_question(const Path& file, std::span<const Path> begun_marks) {
  if (is_excused_from_asking(file)) return std::nullopt;
  return protocol::AskEnding{refusal_to_begin(begun_marks)};
}

void EndingWriter::operator()(protocol::Ending ending) try {
  ending.has_begun &= tells_of_beginning_;
  term_ = std::max(term_, ending.term);
  if (ending.kind == protocol::Ending::Kind::goes_on) ending.stop = written_.stop;
  if (ending.term < term_ || text_of(ending) == text_of(written_)) return;
  os::replace_file(file_, text_of(ending), os::Durability::transient);
  written_ = ending;
} catch (const UserError& error) {
  os::write_log_rate_limited(protocol::LogEvent::Level::warning, "ending_unwritten", error.what());
}

}  // namespace tickgrid::cluster
