#include "cli/ending_file.hpp"

#include <fmt/format.h>

#include <array>
#include <sstream>

#include "io/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

std::string text_of(const Ending& ending) {
  constexpr std::array kWords{"resumed", "stopped", "finished"};
  if (ending.kind == Ending::Kind::goes_on && ending.stop == 0 && ending.leavers == Ending::Leavers::none) return {};
  return fmt::format("{} {} {} {}\n", kWords.at(raw(ending.kind)), ending.saved_tick, ending.stop, raw(ending.leavers));
}

}  // namespace

Ending read_ending(const Path& file) {
  std::istringstream words(read_file(file).value_or(""));
  std::string kind;
  Ending ending;
  if (!(words >> kind >> ending.saved_tick >> ending.stop)) return {};
  if (int leavers = 0; words >> leavers) ending.leavers = Ending::Leavers(leavers);
  if (kind == "finished") ending.kind = Ending::Kind::finished;
  if (kind == "stopped") ending.kind = Ending::Kind::stopped;
  return ending;
}

bool is_lifted(const Path& file, u64 stop) {
  const Ending ending = read_ending(file);
  return ending.kind == Ending::Kind::goes_on && stop != 0 && ending.stop == stop;
}

void EndingWriter::operator()(Ending ending) try {
  term_ = std::max(term_, ending.term);
  if (ending.kind == Ending::Kind::goes_on) ending.stop = written_.stop;
  if (ending.term < term_ || text_of(ending) == text_of(written_)) return;
  replace_file(file_, text_of(ending), Keeping::transient);
  written_ = ending;
} catch (const UserError& error) {
  write_log_sparingly(Note::Level::warning, "ending_unwritten", error.what());
}

}  // namespace tickgrid
