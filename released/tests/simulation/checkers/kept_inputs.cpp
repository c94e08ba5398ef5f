#include "checkers/kept_inputs.hpp"

#include "base/hash.hpp"
#include "checkers/promise.hpp"
#include "protocol/store/files.hpp"
#include "protocol/witness_quorum.hpp"

namespace tickgrid::sim {
namespace {

u64 hash_of(const Input& input) {
  return hash_pair(input.tick, hash_pair(hash_text(input.key), hash_text(input.json)));
}

Essentials named_on(const Drive::Files& durable) {
  const auto file = durable.find(std::string(kWitnessFile));
  if (file == durable.end() || !parse_witness_file(file->second.span())) return {};
  return essentials_in_witness_file(file->second.span());
}

}  // namespace

void KeptInputsChecker::see_change(StoreId store, const Drive::Files& durable, const std::string& file, bool present) {
  if (file == kWitnessFile && present) see_witness(store, durable);
  const std::optional<u64> hash = parse_piece_file_name(file);
  if (!hash) return;
  Pieces& pieces = kept_[store].pieces;
  if (present) {
    pieces[*hash] = durable.at(file);
    return;
  }
  demand(std::ranges::count(chains_of(pieces, named_on(durable)), *hash) == 0, "inputs",
         "store {} removes {}, which its witness names", raw(store), file);
  pieces.erase(*hash);
}

void KeptInputsChecker::see_witness(StoreId store, const Drive::Files& durable) {
  auto& [pieces, named] = kept_[store];
  const Essentials before = std::exchange(named, named_on(durable));
  if (named == before) return;
  // An old disk brings back pieces that the store had removed.
  for (const auto& [file, bytes] : durable) {
    const std::optional<u64> hash = file.ends_with(".piece") ? parse_piece_file_name(file) : std::nullopt;
    if (hash && !pieces.contains(*hash) && is_piece(*hash, bytes)) pieces[*hash] = bytes;
  }
  for (const u64 hash : chains_of(pieces, named))
    demand(pieces.contains(hash), "inputs", "store {} witnesses before it has {}", raw(store), piece_file_name(hash));
  if (named.inputs == before.inputs) return;
  for (const Input& input : unpack_inputs(text_of_chain(pieces, named.inputs).value()))
    supervised_[hash_of(input)].insert(store);
}

void KeptInputsChecker::check_acknowledged(const Input& input, std::size_t witnesses) const {
  const auto found = supervised_.find(hash_of(input));
  const std::size_t keepers = found != supervised_.end() ? found->second.size() : 0;
  demand(keepers >= witness_quorum(witnesses), "inputs",
         "input {} is acknowledged with its bytes on {} of {} witnesses", input.key, keepers, witnesses);
}

}  // namespace tickgrid::sim
