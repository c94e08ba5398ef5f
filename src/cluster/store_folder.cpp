#include "cluster/store_folder.hpp"

#include <fmt/format.h>

#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {

void check_store_folder(const Path& folder, const supervisor::FolderOwner& owner) {
  // A store would take chunks of another format for damaged ones, and delete them.
  const std::string witness = os::read_file(folder / protocol::kWitnessFile).value_or("");
  const u64 version =
      protocol::version_of_witness_file(std::as_bytes(std::span(witness))).value_or(protocol::kStorageVersion);
  if (protocol::can_read_storage(version)) return supervisor::refuse_other_owner(folder, owner);
  throw UserError(fmt::format("{}: holds a run in {}; use the build that began it, or another folder", folder.string(),
                              protocol::describe_unreadable_storage(version)));
}

}  // namespace tickgrid::cluster
