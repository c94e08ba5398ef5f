// The essentials of the log: what cannot be computed again if etcd is lost, and so is kept by the stores too.
//
// Each part of them is a text, cut into a chain of pieces. A piece begins with the hash of the one before it, and is
// known by its own hash. So the hash of the last piece stands for the whole text, and any copy of a piece will do.
#pragma once

#include <map>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Who confirms the log, and who wrote it. From this, stores' folders show whether they are enough, and of one log.
struct Lineage {
  std::vector<StoreId> witnesses;
  std::vector<Tenure> tenures;
};

/// With the manifests, this makes up the catalogue.
struct History {
  std::vector<ArchiveRef> archives;
  std::vector<Build> builds;
  std::optional<Origin> origin;
  std::vector<Manifest> kept;
  bool follows_clock = false;
};

/// Small enough to travel with the heartbeats, on links that are always up.
inline constexpr std::size_t kPieceBytes = 32 * KiB;

/// By their hashes.
using Pieces = std::map<u64, Bytes>;

bool is_piece(u64 hash, const Bytes& bytes);
std::string piece_file_name(u64 hash);
/// Nothing for any other file.
std::optional<u64> parse_piece_file_name(std::string_view file);

/// Adds text to the chain that ends in `last`, or begins one if that is 0. Returns its new end.
u64 extend_chain(Pieces& pieces, u64 last, std::string_view text);
/// Last first. If a piece is missing, its hash ends the list.
std::vector<u64> chain_of(const Pieces& pieces, u64 last);
/// The same for all of their chains, the inputs' first.
std::vector<u64> chains_of(const Pieces& pieces, const Essentials& essentials);
/// Nothing if a piece is missing.
std::optional<std::string> text_of_chain(const Pieces& pieces, u64 last);

/// The text of more inputs goes on from that of fewer. Builds before storage version 15 cannot read a `body_hash`.
std::string pack_inputs(std::span<const Input> inputs);
/// Throws a Violation if the text ends within an input.
std::vector<Input> unpack_inputs(std::string_view text);

/// Likewise for refusals and for records, one at a time.
template <class Stored>
std::string pack(const Stored& item);
template <class Stored>
std::vector<Stored> unpack(std::string_view text);

}  // namespace tickgrid::protocol
