// What stores' folders show of a run without etcd, and whether that is all that was acknowledged.
#pragma once

#include "protocol/essentials.hpp"

namespace tickgrid::protocol {

/// A folder's sound file `witness`.
struct Testimony {
  std::string folder;
  StoreId store{};
  LogPosition position;
  Provenance provenance;
  Essentials essentials;
};

struct Salvage {
  /// The furthest whose inputs could be read.
  Testimony source;
  std::vector<Input> inputs;
  /// Why an acknowledged input may be missing, and what would help, in words for an operator. Empty if none can be.
  std::vector<std::string> doubts;
  std::vector<RefusedInput> refusals;
};

std::string describe_missing_piece(const Testimony& testimony, u64 hash);

/// Throws a UserError if the folders are not all of one log, or if none has its inputs whole.
Salvage salvage_inputs(std::vector<Testimony> testimonies, const Pieces& pieces);

}  // namespace tickgrid::protocol
