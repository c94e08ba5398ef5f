#include "data/snapshots/snapshot_index.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"

namespace tickgrid::data {
namespace {

constexpr i64 kSnapshotFormat = 1;

/// The checksum is that of the same text with an empty one.
std::string text_of(boost::json::object index) {
  index["checksum"] = "";
  index["checksum"] = fmt::format("{:016x}", hash_text(boost::json::serialize(index)));
  return boost::json::serialize(index) + '\n';
}

}  // namespace

bool is_snapshot(const Path& folder) {
  std::error_code error;
  const auto has = [&](const char* name) { return std::filesystem::exists(folder / name, error); };
  return has(kIndexFile) || has(kUnfinishedFile) || (has(kExcerptFile) && has(kChunksFolder));
}

boost::json::object describe_file(std::string_view contents) {
  return describe_file(contents.size(), hash_text(contents));
}

boost::json::object describe_file(u64 bytes, u64 hash) {
  return {{"bytes", bytes}, {"xxh3", fmt::format("{:016x}", hash)}};
}

void write_index(const Path& folder, boost::json::object index) {
  index["format"] = kSnapshotFormat;
  os::replace_file(folder / kIndexFile, text_of(std::move(index)), os::Durability::durable);
}

boost::json::object read_index(const Path& folder) {
  const std::string name = folder / kIndexFile;
  const std::optional<std::string> text = os::read_file(name);
  if (!text && is_snapshot(folder))
    throw UserError(fmt::format(
        "{}: is missing, so the snapshot is unfinished; run the `tickgrid snapshot` that began it again", name));
  if (!text)
    throw UserError(fmt::format("{}: cannot be read; name a folder that `tickgrid snapshot` has written", name));
  boost::json::error_code error;
  boost::json::value index = boost::json::parse(*text, error);
  if (!index.is_object() || text_of(index.get_object()) != *text)
    throw UserError(fmt::format("{}: is damaged; copy the snapshot again", name));
  if (index.get_object()["format"] != kSnapshotFormat)
    throw UserError(fmt::format("{}: is of a format that this build cannot read; use a newer one", name));
  return std::move(index.get_object());
}

}  // namespace tickgrid::data
