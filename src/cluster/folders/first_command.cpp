#include "cluster/folders/first_command.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "cluster/folders/beginning_folder.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cluster {
namespace {

Path note_in(const Path& run_folder) { return beginning_in(run_folder) / "from"; }

Path from_of(const UpArguments& up) { return (std::filesystem::absolute(up.start.from) / "").parent_path(); }

/// Nothing unless --from is in the folder of --snapshots.
std::optional<std::string> note_of(const UpArguments& up) {
  if (up.start.from.empty() || up.snapshots.folder.empty()) return std::nullopt;
  const Path from = from_of(up);
  if (std::error_code absent; !std::filesystem::equivalent(from.parent_path(), up.snapshots.folder, absent))
    return std::nullopt;
  const std::string inputs = up.start.inputs.empty() ? "" : os::read_required_file(up.start.inputs);
  u64 hash = hash_text(inputs);
  for (const Path& file : up.start.weather)
    hash = hash_pair(hash, hash_bytes(os::map_file(os::open_to_read(file)).span()));
  return fmt::format("{} {:016x}\n", from.filename().string(), hash);
}

}  // namespace

void remember_first_command(const UpArguments& up) {
  if (const auto note = note_of(up)) os::replace_file(note_in(up.dir), *note, os::Durability::durable);
}

void inherit_first_command(const Path& run_folder, const Path& beginning) {
  if (const auto note = os::read_file(note_in(run_folder)))
    os::replace_file(beginning / note_in(run_folder).filename(), *note, os::Durability::durable);
}

StartArguments start_of_launch(const UpArguments& up, const std::function<bool(const std::string&)>& is_as_left) {
  StartArguments start = up.start;
  if (scenario::acceptance_in(up.dir) != Acceptance::accepted) return start;
  const std::optional<std::string> note = os::read_file(note_in(up.dir));
  if (note && note == note_of(up) && is_as_left(from_of(up).filename())) {
    start.from.clear();
    start.inputs.clear();
    start.weather.clear();
  }
  if (start.scenario.empty() && start.from.empty()) start.scenario = scenario::scenario_copy_in(up.dir);
  return start;
}

}  // namespace tickgrid::cluster
