#include "cluster/folders/workers_note.hpp"

#include <fmt/format.h>

#include <sstream>

namespace tickgrid::cluster {
namespace {

Path note_in(const Path& run_folder) { return run_folder / "tickgrid-workers"; }

}  // namespace

void note_workers(const Path& run_folder, const WorkersNote& workers) try {
  const std::string text = fmt::format("{} {} {}\n", workers.count, workers.threads, workers.memory_bytes);
  os::replace_file(note_in(run_folder), text, os::Durability::transient);
} catch (const UserError&) {
  std::error_code ignored;
  std::filesystem::remove(note_in(run_folder), ignored);
}

std::optional<WorkersNote> workers_noted_in(const Path& run_folder) {
  std::istringstream words(os::read_file(note_in(run_folder)).value_or(""));
  WorkersNote workers;
  words >> workers.count >> workers.threads >> workers.memory_bytes;
  return words && workers.count > 0 && workers.threads > 0 ? std::optional(workers) : std::nullopt;
}

}  // namespace tickgrid::cluster
