#include "cluster/beginning_folder.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {
namespace {

namespace fs = std::filesystem;

/// A line with a checksum, and then the encoded Beginning.
constexpr std::string_view kPlanFile = "plan";

std::string with_checksum(std::string_view encoded) { return fmt::format("{:016x}\n{}", hash_text(encoded), encoded); }

/// What decides the run's ticks, whichever build has read the snapshot.
std::string identity_of(const protocol::Beginning& beginning) {
  protocol::Beginning bare{{beginning.founding.origin, beginning.founding.planned_inputs}, beginning.checkpoint};
  for (protocol::Input& input : bare.founding.planned_inputs) input.key.clear();
  return protocol::encode(bare);
}

}  // namespace

Path beginning_in(const Path& run_folder) { return run_folder / "beginning-copy"; }

void write_beginning(const Path& run_folder, const std::optional<OfferedBeginning>& offered) {
  fs::remove_all(beginning_in(run_folder));
  if (!offered) return;
  const Path folder = os::create_private_folder(beginning_in(run_folder));
  const protocol::Manifest checkpoint = offered->beginning.checkpoint.value_or(protocol::Manifest{});
  for (const protocol::CheckpointChunk& chunk : checkpoint.chunks) {
    if (chunk.ref.size == 0) continue;
    const std::string name = chunk_file_name(key_of(chunk.ref));
    std::error_code error;
    fs::create_hard_link(offered->chunks / name, folder / name, error);
    if (error) os::replace_file(folder / name, os::read_required_file(offered->chunks / name), os::Durability::durable);
  }
  os::replace_file(folder / kPlanFile, with_checksum(protocol::encode(offered->beginning)), os::Durability::durable);
}

void require_same_beginning(const Path& run_folder, const OfferedBeginning& offered) {
  const Path folder = beginning_in(run_folder);
  if (const std::optional<std::string> file = os::read_file(folder / kPlanFile)) {
    // The checksum and the contents each tell, if the other is damaged.
    const std::string encoded = protocol::encode(offered.beginning);
    const std::string sound = with_checksum(encoded);
    if (file->ends_with(encoded) || file->starts_with(sound.substr(0, sound.find('\n')))) {
      if (*file != sound) os::replace_file(folder / kPlanFile, sound, os::Durability::durable);
      return;
    }
    if (identity_of(read_beginning(folder)) == identity_of(offered.beginning)) return;
  }
  throw UserError(
      fmt::format("{}: holds a run that did not begin with this --from and these --inputs; use another --dir, or leave "
                  "both out to resume that run",
                  run_folder.string()));
}

protocol::Beginning read_beginning(const Path& folder) {
  const std::string file = os::read_required_file(folder / kPlanFile);
  const std::string_view encoded = std::string_view(file).substr(file.find('\n') + 1);
  if (with_checksum(encoded) != file)
    throw UserError(fmt::format("{}: is damaged; copy it again", (folder / kPlanFile).string()));
  auto beginning = protocol::decode<protocol::Beginning>(encoded);
  // Whichever build computed the checkpoint, this one must not pass for it.
  if (beginning.checkpoint && beginning.founding.builds.empty()) beginning.founding.builds = {{kUnknownBuild}};
  return beginning;
}

Bytes read_chunk(const Path& folder, const protocol::ChunkRef& chunk) {
  const Path path = folder / chunk_file_name(key_of(chunk));
  const Bytes file = Bytes::copy_of(os::read_required_file(path));
  if (const std::string damage = chunk_file_damage(key_of(chunk), file.span()); !damage.empty())
    throw UserError(fmt::format("{}: is damaged: {}", path.string(), damage));
  return protocol::chunk_in(file);
}

}  // namespace tickgrid::cluster
