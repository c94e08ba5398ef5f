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
constexpr Duration kMarkLasts = 2500ms;

Path excuse_beside(const Path& file) { return Path(file) += "-not-needed"; }

Path question_beside(const Path& file) { return Path(file) += "-asked"; }

Path answer_beside(const Path& file) { return Path(file) += "-answered"; }

/// It writes nothing unless the node has made the mark, so a stalled disk holds up no role of a machine that stays.
void renew(const Path& mark) {
  std::error_code absent;
  std::filesystem::last_write_time(mark, std::chrono::file_clock::now(), absent);
}

bool is_fresh(const Path& mark) {
  std::error_code error;
  const auto given = std::filesystem::last_write_time(mark, error);
  return !error && std::chrono::abs(std::chrono::file_clock::now() - given) < kMarkLasts;
}

std::string text_of(const protocol::Ending& ending) {
  constexpr std::array kWords{"resumed", "stopped", "finished", "undecided"};
  if (ending.kind == protocol::Ending::Kind::goes_on && ending.stop == 0 && !ending.has_begun &&
      ending.leavers == protocol::Ending::Leavers::none)
    return {};
  return fmt::format("{} {} {} {}{}{}\n", kWords.at(raw(ending.kind)), ending.saved_tick, ending.stop,
                     raw(ending.leavers), ending.has_begun ? " begun" : "", ending.is_alarmed ? " alarmed" : "");
}

}  // namespace

protocol::Ending read_ending(const Path& file) {
  std::istringstream words(os::read_file(file).value_or(""));
  std::string kind;
  protocol::Ending ending;
  if (!(words >> kind >> ending.saved_tick >> ending.stop)) return {};
  if (int leavers = 0; words >> leavers) ending.leavers = protocol::Ending::Leavers(leavers);
  for (std::string word; words >> word;) {
    ending.has_begun |= word == "begun";
    ending.is_alarmed |= word == "alarmed";
  }
  if (kind == "undecided") ending.kind = protocol::Ending::Kind::undecided;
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

bool is_excused_from_asking(const Path& file) { return is_fresh(excuse_beside(file)); }

void forget_ending(const Path& file) {
  for (const Path& each : {file, question_beside(file), answer_beside(file)}) std::filesystem::remove(each);
}

void watch_questions(const Path& file) {
  for (const Path& mark : {question_beside(file), answer_beside(file)}) std::ofstream(mark).close();
}

bool do_roles_ask(const Path& file) { return is_fresh(question_beside(file)); }

bool does_coordinator_answer(const Path& file) { return is_fresh(answer_beside(file)); }

std::optional<protocol::AskEnding> ending_question(const Path& file, std::span<const Path> begun_marks) {
  if (is_excused_from_asking(file)) return std::nullopt;
  renew(question_beside(file));
  return protocol::AskEnding{refusal_to_begin(begun_marks)};
}

void EndingWriter::operator()(protocol::Ending ending) try {
  using protocol::Ending;
  renew(answer_beside(file_));
  // As the machines of a run that is over exit, its leader ceases to be sure of that.
  const bool tells_nothing = ending.kind == Ending::Kind::undecided && !ending.is_over() &&
                             (ending.leavers == Ending::Leavers::none || read_ending(file_).is_over());
  if (tells_nothing) return;
  if (!ending.is_over() && ending.leavers != Ending::Leavers::all_and_saved) {
    ending.has_begun &= tells_of_beginning_;
    ending.saved_tick = kNoTick;
  }
  term_ = std::max(term_, ending.term);
  if (ending.kind == Ending::Kind::goes_on || ending.kind == Ending::Kind::undecided) ending.stop = written_.stop;
  if (ending.term < term_ || text_of(ending) == text_of(written_)) return;
  os::replace_file(file_, text_of(ending), os::Durability::transient);
  written_ = ending;
} catch (const UserError& error) {
  os::write_log_rate_limited(protocol::LogEvent::Level::warning, "ending_unwritten", error.what());
}

}  // namespace tickgrid::cluster
