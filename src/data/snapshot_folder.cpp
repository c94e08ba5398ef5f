#include "data/snapshot_folder.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/hash.hpp"

namespace tickgrid::data {
namespace {

constexpr u32 kSnapshotFormat = 1;

}  // namespace

SnapshotWriter::SnapshotWriter(const Path& folder) : folder_(os::create_output_folder(folder)) {
  if (!std::filesystem::is_empty(folder_))
    throw UserError(fmt::format("{}: is not empty; give a new folder for the snapshot", folder.string()));
}

void SnapshotWriter::add(const std::string& name, std::string_view contents) {
  const Path file = folder_ / name;
  os::create_output_folder(file.parent_path());
  os::replace_file(file, contents, os::Durability::durable);
  files_[name] = {{"bytes", contents.size()}, {"xxh3", fmt::format("{:016x}", hash_text(contents))}};
}

void SnapshotWriter::finish(boost::json::object facts) const {
  facts["format"] = kSnapshotFormat;
  facts["files"] = files_;
  os::replace_file(folder_ / "snapshot.json", boost::json::serialize(facts) + '\n', os::Durability::durable);
}

}  // namespace tickgrid::data
