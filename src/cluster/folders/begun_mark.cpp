#include "cluster/folders/begun_mark.hpp"

#include <fmt/format.h>

#include <set>

#include "base/hash.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {
namespace {

bool is_there(const Path& mark) {
  std::error_code unreadable;
  return std::filesystem::exists(mark, unreadable);
}

constexpr std::size_t kRunDigits = 16;

std::string with_checksum(std::string_view run) { return fmt::format("{} {:016x}\n", run, hash_text(run)); }

}  // namespace

Path begun_mark_beside_snapshots(const Path& snapshots, std::string_view cluster) {
  return snapshots / fmt::format("begun-{:016x}", hash_text(cluster));
}

void write_begun_mark(const Path& mark, const std::string& run, const supervisor::Notify& notify) try {
  if (is_there(mark) && (run.empty() || !run_in_begun_mark(mark).empty())) return;
  os::replace_file(mark, with_checksum(run), os::Durability::durable);
} catch (const UserError& error) {
  // In a shared folder, another machine may have been writing it too.
  if (!is_there(mark)) notify(fmt::format("cannot note that the run has begun: {}", error.what()));
}

std::string run_in_begun_mark(const Path& mark) {
  const std::string text = os::read_file(mark).value_or("");
  const std::string run = text.substr(0, kRunDigits);
  // Storage versions before 15 wrote no checksum.
  const bool is_bare = text.size() == kRunDigits && text.find_first_not_of("0123456789abcdef") == std::string::npos;
  return is_bare || text == with_checksum(run) ? run : "";
}

protocol::RunId run_in_begun_marks(std::span<const Path> marks) {
  std::set<u64> runs;
  for (const Path& mark : marks) runs.insert(std::strtoull(run_in_begun_mark(mark).c_str(), nullptr, 16));
  runs.erase(0);
  return protocol::RunId{runs.size() == 1 ? *runs.begin() : 0};
}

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
