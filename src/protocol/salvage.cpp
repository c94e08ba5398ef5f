#include "protocol/salvage.hpp"

#include <fmt/format.h>

#include <set>

#include "protocol/codec.hpp"
#include "protocol/witness_quorum.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::protocol {
namespace {

/// Empty if its inputs, its lineage and its refusals can be read.
std::string find_gap(const Testimony& testimony, const Pieces& pieces) {
  const Essentials& named = testimony.essentials;
  if (named.lineage == 0) {
    return fmt::format("{} was last written by a build that kept inputs in etcd alone; resume the run with this build",
                       testimony.folder);
  }
  for (const u64 hash :
       chains_of(pieces, {.inputs = named.inputs, .lineage = named.lineage, .refusals = named.refusals})) {
    if (!pieces.contains(hash)) return describe_missing_piece(testimony, hash);
  }
  return {};
}

void require_one_run(std::span<const Testimony> testimonies) {
  for (const Testimony& other : testimonies) {
    if (other.provenance.run == testimonies.front().provenance.run) continue;
    throw UserError(fmt::format("{} and {} belong to different runs; give the folders of one run",
                                testimonies.front().folder, other.folder));
  }
}

/// An author writes each index once, and only on top of the one log that it has read.
void require_one_log(const Testimony& later, const Lineage& lineage, std::span<const Testimony> earlier) {
  const RunState log({.metadata = {.tenures = lineage.tenures}});
  std::vector<std::string> forked;
  for (const Testimony& other : earlier) {
    if (log.author_of(other.position.index) != other.provenance.author) forked.push_back(other.folder);
  }
  if (forked.empty()) return;
  throw UserError(
      fmt::format("the log has forked: {} went on without entries that are in {}; each side may have "
                  "acknowledged inputs, so take a snapshot of each by itself",
                  later.folder, fmt::join(forked, ", ")));
}

/// As when a run starts from cold, any of the folders may be an old copy.
std::string find_shortage(const Lineage& lineage, std::span<const Testimony> testimonies) {
  if (lineage.witnesses.empty()) return "these folders are from before the run began; give newer ones";
  std::set<u32> absent;
  for (const StoreId store : lineage.witnesses) absent.insert(raw(store));
  for (const Testimony& testimony : testimonies) absent.erase(raw(testimony.store));
  const std::size_t all = lineage.witnesses.size();
  const std::size_t heard = all - absent.size();
  if (outweighs_old_disks(all, assured_quorum(all), heard, heard)) return {};
  return fmt::format("only {} of the run's {} witnesses are here, and those may be behind; add the folder of store {}",
                     heard, all, fmt::join(absent, ", store "));
}

}  // namespace

std::string describe_missing_piece(const Testimony& testimony, u64 hash) {
  return fmt::format("{}/{} is missing or damaged; add the folder of a store that has that file", testimony.folder,
                     piece_file_name(hash));
}

Salvage salvage_inputs(std::vector<Testimony> testimonies, const Pieces& pieces) {
  if (testimonies.empty()) throw UserError("none of these folders has witnessed a run; give the folders of its stores");
  std::ranges::stable_sort(testimonies, std::greater(), [](const Testimony& one) { return one.position.index; });
  require_one_run(testimonies);
  const Testimony& furthest = testimonies.front();
  const auto source = std::ranges::find_if(testimonies, [&](const auto& one) { return find_gap(one, pieces).empty(); });
  if (source == testimonies.end()) throw UserError(find_gap(furthest, pieces));

  const auto lineage = decode<Lineage>(text_of_chain(pieces, source->essentials.lineage).value());
  require_one_log(*source, lineage, {source, testimonies.end()});
  Salvage salvage{*source, unpack_inputs(text_of_chain(pieces, source->essentials.inputs).value())};
  salvage.refusals = unpack<RefusedInput>(text_of_chain(pieces, source->essentials.refusals).value());
  // The stores have the planned inputs first.
  std::ranges::stable_sort(salvage.inputs, {}, &Input::tick);
  if (source->position != furthest.position) salvage.doubts.push_back(find_gap(furthest, pieces));
  if (std::string shortage = find_shortage(lineage, testimonies); !shortage.empty())
    salvage.doubts.push_back(std::move(shortage));
  return salvage;
}

}  // namespace tickgrid::protocol
