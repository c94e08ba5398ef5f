#pragma once

#include "base/bytes.hpp"
#include "protocol/excerpt.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::data {

/// A live run no longer has a checkpoint that was being read. Another attempt gets another checkpoint.
class CheckpointGone : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Somewhere from which a run's saved ticks can be read: its gateways, its folders, or a snapshot.
class RunSource {
 public:
  /// What it could not supply or vouch for, in words for an operator.
  struct Gaps {
    std::vector<std::string> in_inputs;
    std::vector<std::string> other;

    bool empty() const { return in_inputs.empty() && other.empty(); }
  };

  virtual ~RunSource() = default;

  virtual const Scenario& scenario() const = 0;
  /// With the latest checkpoint at or before the tick.
  virtual protocol::Excerpt excerpt(Tick tick) = 0;
  /// Of the checkpoint in the latest excerpt, checked against its hash. Several threads may call this at once.
  virtual Bytes chunk(const protocol::ChunkRef& ref) = 0;
  /// The records that it has of these ticks, a line of JSON for each.
  virtual std::string records(Tick first, Tick last) = 0;
  /// Those that the run keeps for going back to, oldest first. excerpt() tells whether one can be read.
  virtual std::vector<protocol::Manifest> kept_checkpoints() { return {}; }
  virtual Gaps gaps() const { return {}; }
  virtual bool is_live() const { return false; }
  /// Whether its reader is to give up.
  virtual bool is_interrupted() const { return false; }
  /// The tick that is "now" to the run's users. It may lie beyond all that the source has: the run may be replaying or
  /// catching up, or have shown ticks of which a crash has left no record. Later excerpts have all inputs through it.
  virtual Tick present() { return excerpt(protocol::kAnyTick).highest_tick; }
};

/// The last of the scenario's ticks that is due by this machine's clock, if the run follows the clock. Or kNoTick.
Tick tick_by_clock(const Scenario& scenario, const protocol::Excerpt& run);

/// Those of these ticks, from records in the order of their ticks.
std::string_view select_records(std::string_view lines, Tick first, Tick last);

}  // namespace tickgrid::data
