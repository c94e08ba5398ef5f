#include "cli/store_folder.hpp"

#include <fmt/format.h>

#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid {

void check_store_folder(const Path& folder, const FolderOwner& owner) {
  // To a store, chunks of another format would look damaged, and it would delete them.
  const std::string witness = read_file(folder / kWitnessFile).value_or("");
  const u64 version = version_of_witness_file(std::as_bytes(std::span(witness))).value_or(kStorageVersion);
  if (can_read_storage(version)) return refuse_other_owner(folder, owner);
  throw UserError(fmt::format("{}: holds a run in {}; use the build that began it, or another folder", folder.string(),
                              describe_unreadable_storage(version)));
}

}  // namespace tickgrid
