#include "cluster/begun_mark.hpp"

#include <fmt/format.h>

#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {
namespace {

bool is_there(const Path& mark) {
  std::error_code unreadable;
  return std::filesystem::exists(mark, unreadable);
}

}  // namespace

void write_begun_mark(const Path& mark, const std::string& run, const supervisor::Notify& notify) try {
  if (is_there(mark)) return;
  os::replace_file(mark, run, os::Durability::durable);
} catch (const UserError& error) {
  // In a shared folder, another machine may have been writing it too.
  if (!is_there(mark)) notify(fmt::format("cannot note that the run has begun: {}", error.what()));
}

std::string run_in_begun_mark(const Path& mark) { return os::read_file(mark).value_or(""); }

void refuse_mark_of_other_run(const Path& mark, const std::string& run) {
  const std::string begun = run_in_begun_mark(mark);
  if (begun.empty() || run.empty() || begun == run) return;
  throw UserError(
      fmt::format("{}: run {} had begun here, but the cluster has begun again at tick 0, as run {}; stop it and bring "
                  "back the disks, or delete this file to join the new run",
                  mark.string(), begun, run));
}

std::string refusal_to_begin(std::span<const Path> marks) {
  std::vector<std::string> found;
  for (const Path& mark : marks) {
    if (is_there(mark)) found.push_back(mark.string());
  }
  if (found.empty()) return {};
  return fmt::format(
      "etcd has lost the whole log of a run that had begun; bring back its disks. To begin again at tick 0 and without "
      "its inputs, delete {} on every machine, and start again with empty data folders",
      fmt::join(found, " and "));
}

}  // namespace tickgrid::cluster
