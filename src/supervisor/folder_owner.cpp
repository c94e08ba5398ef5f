#include "supervisor/folder_owner.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/hash.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::supervisor {
namespace {

Path owner_file(const Path& folder) { return folder / "owner"; }

std::string file_contents(const FolderOwner& owner) {
  const std::string lines =
      fmt::format("role: {}\nrun: {}\nscenario: {:016x}\n", owner.role, owner.run.name, owner.run.scenario);
  return fmt::format("{}checksum: {:016x}\n", lines, hash_text(lines));
}

std::string describe(const FolderOwner& owner) {
  return fmt::format("{} of run {} (scenario {:016x})", owner.role, owner.run.name, owner.run.scenario);
}

}  // namespace

RunIdentity RunIdentity::of_cluster(std::string_view cluster, u64 scenario) {
  return {std::string(cluster.substr(0, cluster.find('/'))), scenario};
}

std::optional<FolderOwner> read_owner(const Path& folder) {
  std::error_code unknown;
  if (!std::filesystem::exists(owner_file(folder), unknown) && !unknown) return std::nullopt;
  const std::string contents = runtime::read_required_file(owner_file(folder));
  std::istringstream lines(contents);
  const auto next_value = [&] {
    std::string value;
    std::getline(lines, value, ' ');
    std::getline(lines, value);
    return value;
  };
  const FolderOwner owner{next_value(), {next_value(), std::strtoull(next_value().c_str(), nullptr, 16)}};
  return file_contents(owner) == contents ? std::optional(owner) : std::nullopt;
}

void refuse_other_owner(const Path& folder, const FolderOwner& owner) {
  const std::optional<FolderOwner> found = read_owner(folder);
  if (!found || *found == owner) return;
  throw UserError(fmt::format("{}: belongs to {}, not to {}; give each its own folder, or an empty one",
                              folder.string(), describe(*found), describe(owner)));
}

void claim_folder(const Path& folder, const FolderOwner& owner, const Notify& notify) {
  refuse_other_owner(folder, owner);
  if (read_owner(folder)) return;
  if (std::filesystem::exists(owner_file(folder))) {
    notify(fmt::format("{} is damaged; the folder is taken to be that of {}", owner_file(folder).string(),
                       describe(owner)));
  }
  runtime::replace_file(owner_file(runtime::create_writable_folder(folder)), file_contents(owner),
                        runtime::Durability::durable);
}

}  // namespace tickgrid::supervisor
