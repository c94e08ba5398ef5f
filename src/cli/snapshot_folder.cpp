#include "cli/snapshot_folder.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/hash.hpp"

namespace tickgrid {
namespace {

constexpr u32 kSnapshotFormat = 1;

}  // namespace

SnapshotWriter::SnapshotWriter(const Path& folder) : folder_(create_output_folder(folder)) {
  if (!std::filesystem::is_empty(folder_))
    throw UserError(fmt::format("{}: is not empty; give a new folder for the snapshot", folder.string()));
}

void SnapshotWriter::add(const std::string& name, std::string_view contents) {
  const Path file = folder_ / name;
  create_output_folder(file.parent_path());
  replace_file(file, contents, Keeping::durable);
  files_[name] = {{"bytes", contents.size()}, {"xxh3", fmt::format("{:016x}", hash_text(contents))}};
}

void SnapshotWriter::finish(boost::json::object facts) const {
  facts["format"] = kSnapshotFormat;
  facts["files"] = files_;
  replace_file(folder_ / "snapshot.json", boost::json::serialize(facts) + '\n', Keeping::durable);
}

}  // namespace tickgrid
