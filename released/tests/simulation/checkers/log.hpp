#pragma once

#include <set>

#include "protocol/state_machine.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// Follows what etcd really commits. The log is one chain, which a deposed leader never extends; and nothing is
/// stepped, published or acknowledged unless that log has sealed it.
class LogChecker {
 public:
  /// Returns the entry that the transaction adds to the log, if any.
  std::optional<Entry> commit(const Transaction& transaction);

  void check_frame(const Frame& frame, const Address& to) const;
  void check_record(const TickRecord& record) const;
  /// The epoch was in force at that tick, in its generation.
  void check_epoch(Epoch epoch, Tick tick) const;
  void check_table(Epoch epoch, Tick first_tick, const partition::Table& table) const;
  void check_called_saved(Tick tick) const;
  void check_acknowledged(const Input& input) const;

  const RunState& state() const { return state_; }

 private:
  struct EpochRecord {
    Generation generation{};
    Layout layout;
    /// Those who have since taken the place of one in its roster.
    std::set<Address> heirs;
  };

  void apply(const Entry& entry);
  void check_sealed(Generation generation, Tick tick) const;

  RunState state_;
  Term term_{};
  std::string unfinished_entry_;
  std::map<Generation, Tick> horizons_;
  std::map<Epoch, EpochRecord> epochs_;
  Tick highest_saved_ = kNoTick;
};

}  // namespace tickgrid::sim
