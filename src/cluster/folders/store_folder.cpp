#include "cluster/folders/store_folder.hpp"

#include <fmt/format.h>

#include "os/log.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {
namespace {

constexpr Duration kCheckEvery = std::chrono::seconds(30);
/// A large landscape is checked for no more than one part in so many of the time.
constexpr int kRestPerCheck = 50;

void update_scenario(const Path& folder, bool with_pages, const Scenario& scenario) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const Path& file = entry.path();
    if (file.filename().string().starts_with(kScenarioPrefix) && file.extension() == ".new")
      std::filesystem::remove(file, error);
  }
  const bool keeps_pages = with_pages && scenario::find_import_damage(scenario).empty();
  for (const auto& [name, contents] : scenario::files_of_copy(scenario)) {
    if (keeps_pages || name != "imported.pages")
      os::update_file(folder / (std::string(kScenarioPrefix) + name), contents.text());
  }
}

}  // namespace

void check_store_folder(const Path& folder, const supervisor::FolderOwner& owner) {
  require_readable_format(folder);
  supervisor::refuse_other_owner(folder, owner);
}

void require_readable_format(const Path& folder) {
  // A store would take chunks of another format for damaged ones, and delete them.
  const std::string witness = os::read_file(folder / protocol::kWitnessFile).value_or("");
  const u64 version =
      protocol::version_of_witness_file(std::as_bytes(std::span(witness))).value_or(protocol::kStorageVersion);
  if (protocol::can_read_storage(version)) return;
  throw UserError(
      fmt::format("{}: holds a run in {}; use the build that began it, or another folder. If the format is an older "
                  "one, `tickgrid snapshot` converts it",
                  folder.string(), protocol::describe_unreadable_storage(version)));
}

std::vector<Path> with_holders(const Path& folder) {
  std::vector<Path> all{folder};
  if (std::error_code absent; !std::filesystem::exists(folder / protocol::kWitnessFile, absent)) return all;
  // A store's folder may be a link to another disk, and may be named by a link from elsewhere.
  const Path named = std::filesystem::absolute(folder / "").lexically_normal().parent_path();
  for (const Path& store : {named, std::filesystem::canonical(folder)})
    all.insert(all.end(), {store.parent_path(), store.parent_path().parent_path()});
  return all;
}

void keep_scenario_in_store(const Path& folder, const supervisor::FolderOwner& owner, bool with_pages,
                            const Scenario& scenario, const std::stop_token& stop) {
  do {
    const Instant began = std::chrono::steady_clock::now();
    try {
      supervisor::refuse_other_owner(folder, owner);
      update_scenario(folder, with_pages, scenario);
    } catch (const std::exception& error) {
      os::write_log_rate_limited(protocol::LogEvent::Level::warning, "scenario_not_kept", error.what());
    }
    supervisor::sleep_for(std::max<Duration>(kCheckEvery, kRestPerCheck * (std::chrono::steady_clock::now() - began)),
                          stop);
  } while (!stop.stop_requested());
}

}  // namespace tickgrid::cluster
