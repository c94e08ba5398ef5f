#include "cli/begun_mark.hpp"

#include <fmt/format.h>

#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

bool is_there(const Path& mark) {
  std::error_code unreadable;
  return std::filesystem::exists(mark, unreadable);
}

}  // namespace

void write_begun_mark(const Path& mark, const Notify& notify) try {
  if (is_there(mark)) return;
  replace_file(mark, "This run has begun. While this file is here, it does not begin again on empty disks.\n",
               Keeping::durable);
} catch (const UserError& error) {
  // In a shared folder, another machine may have been writing it too.
  if (!is_there(mark)) notify(fmt::format("cannot note that the run has begun: {}", error.what()));
}

std::string refusal_to_begin(std::span<const Path> marks) {
  std::vector<std::string> found;
  for (const Path& mark : marks) {
    if (is_there(mark)) found.push_back(mark.string());
  }
  if (found.empty()) return {};
  return fmt::format(
      "etcd has lost the whole log of a run that had begun; bring back its disks. To begin again at tick 0 and without "
      "its inputs, delete {} and start again",
      fmt::join(found, " and "));
}

}  // namespace tickgrid
