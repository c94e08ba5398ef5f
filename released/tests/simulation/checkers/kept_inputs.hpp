#pragma once

#include <set>

#include "protocol/essentials.hpp"
#include "world/drive.hpp"

namespace tickgrid::sim {

/// Reads the inputs back from the stores' disks. A store's witness names only pieces that it has synced and not
/// removed, and every acknowledged input is in those of a majority.
class KeptInputsChecker {
 public:
  void see_change(StoreId store, const Drive::Files& durable, const std::string& file, bool present);
  void check_acknowledged(const Input& input, std::size_t witnesses) const;

 private:
  /// What a store has done. Faults do not show here.
  struct Kept {
    Pieces pieces;
    Essentials named;
  };

  void see_witness(StoreId store, const Drive::Files& durable);

  std::map<StoreId, Kept> kept_;
  /// By the hash of an input's tick, key and JSON.
  std::map<u64, std::set<StoreId>> supervised_;
};

}  // namespace tickgrid::sim
