#include "cluster/folders/beginning_folder.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {
namespace {

namespace fs = std::filesystem;

/// A line with a checksum, and then the encoded Beginning.
constexpr std::string_view kPlanFile = "plan";
/// Until an amended run is founded, no store has its inputs, and nobody can give them again.
constexpr std::string_view kSparePlanFile = "plan-copy";
/// After an amendment, the plan with which the folder's first run began.
constexpr std::string_view kFirstPlanFile = "first-plan";

std::string with_checksum(std::string_view encoded) { return fmt::format("{:016x}\n{}", hash_text(encoded), encoded); }

/// What decides the run's ticks, whichever build has read the snapshot.
std::string identity_of(const protocol::Beginning& beginning) {
  protocol::Beginning bare{{beginning.founding.origin, beginning.founding.planned_inputs}, beginning.checkpoint};
  // A later release writes its edition into the weather that it adds to an earlier one's run.
  const std::string edition = fmt::format(R"("edition":{},)", kEdition);
  for (protocol::Input& input : bare.founding.planned_inputs)
    input = {.tick = input.tick, .json = boost::erase_first_copy(input.json, edition)};
  if (std::optional<protocol::Origin>& origin = bare.founding.origin) {
    origin->last_input_tick = kNoTick;
    // Only the first launch knows whether a forced upgrade has lowered it.
    if (!origin->superseded.empty()) origin->superseded.back().first_changed_tick = 0;
  }
  return protocol::encode(bare);
}

protocol::Beginning read_plan(const Path& path) {
  const std::string file = os::read_required_file(path);
  const std::string_view encoded = std::string_view(file).substr(file.find('\n') + 1);
  if (with_checksum(encoded) != file) throw UserError(fmt::format("{}: is damaged; copy it again", path.string()));
  return protocol::decode<protocol::Beginning>(encoded);
}

protocol::Beginning read_either_plan(const Path& folder) try {
  return read_plan(folder / kPlanFile);
} catch (const UserError&) {
  if (std::error_code absent; !fs::exists(folder / kSparePlanFile, absent)) throw;
  return read_plan(folder / kSparePlanFile);
}

Path first_plan_in(const Path& run_folder) {
  const Path folder = beginning_in(run_folder);
  return folder / (fs::exists(folder / kFirstPlanFile) ? kFirstPlanFile : kPlanFile);
}

}  // namespace

Path beginning_in(const Path& run_folder) { return run_folder / "beginning-copy"; }

std::vector<protocol::ChunkRef> chunks_of(const protocol::Beginning& beginning) {
  protocol::Past all = beginning.past;
  if (beginning.checkpoint) all.kept.push_back(*beginning.checkpoint);
  return all.chunks();
}

void write_beginning(const Path& run_folder, const std::optional<OfferedBeginning>& offered) {
  fs::remove_all(beginning_in(run_folder));
  if (!offered) return;
  const Path folder = os::create_private_folder(beginning_in(run_folder));
  for (const protocol::ChunkRef& chunk : chunks_of(offered->beginning)) {
    const std::string name = chunk_file_name(key_of(chunk));
    std::error_code error;
    fs::create_hard_link(offered->chunks / name, folder / name, error);
    if (error) os::replace_file(folder / name, os::read_required_file(offered->chunks / name), os::Durability::durable);
  }
  write_plan(folder, offered->beginning);
}

void write_plan(const Path& folder, const protocol::Beginning& beginning) {
  os::replace_file(folder / kPlanFile, with_checksum(protocol::encode(beginning)), os::Durability::durable);
}

void write_plan_twice(const Path& folder, const protocol::Beginning& beginning) {
  os::replace_file(folder / kSparePlanFile, with_checksum(protocol::encode(beginning)), os::Durability::durable);
  write_plan(folder, beginning);
}

void write_chunk(const Path& folder, const protocol::ChunkRef& chunk, const Bytes& bytes) {
  Buffer file = begin_chunk_file(key_of(chunk), bytes.size());
  file.append(bytes.span());
  os::replace_file(folder / chunk_file_name(key_of(chunk)), file.share().text(), os::Durability::durable);
}

void inherit_first_beginning(const Path& run_folder, const Path& folder) {
  if (const std::optional<std::string> plan = os::read_file(first_plan_in(run_folder)))
    os::replace_file(folder / kFirstPlanFile, *plan, os::Durability::durable);
}

void require_same_beginning(const Path& run_folder, const OfferedBeginning& offered) {
  const Path plan = first_plan_in(run_folder);
  if (const std::optional<std::string> file = os::read_file(plan)) {
    // The checksum and the contents each tell, if the other is damaged.
    const std::string encoded = protocol::encode(offered.beginning);
    const std::string sound = with_checksum(encoded);
    if (file->ends_with(encoded) || file->starts_with(sound.substr(0, sound.find('\n')))) {
      if (*file != sound) os::replace_file(plan, sound, os::Durability::durable);
      return;
    }
    if (identity_of(read_plan(plan)) == identity_of(offered.beginning)) return;
  }
  throw UserError(
      fmt::format("{}: holds a run that did not begin with this --from and these --inputs; use another --dir, or leave "
                  "both out to resume that run",
                  run_folder.string()));
}

protocol::Beginning read_beginning(const Path& folder) {
  protocol::Beginning beginning = read_either_plan(folder);
  // Whichever build computed the checkpoint, or the run that is superseded, this one must not pass for it.
  const bool supersedes = beginning.founding.origin && !beginning.founding.origin->superseded.empty();
  if ((beginning.checkpoint || supersedes) && beginning.founding.builds.empty())
    beginning.founding.builds = {{kUnknownBuild}};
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
