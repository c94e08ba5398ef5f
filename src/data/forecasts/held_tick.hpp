#pragma once

#include <map>

#include "data/run_source.hpp"

namespace tickgrid::data {

/// One tick of a run, with all of its inputs, in this process's memory. The run is not needed after that.
class HeldTick final : public RunSource {
 public:
  /// Without a tick, it is the run's present, to which the ticks are computed here if need be.
  HeldTick(RunSource& run, std::optional<Tick> tick);

  const Scenario& scenario() const override { return scenario_; }
  protocol::Excerpt excerpt(Tick tick) override;
  Bytes chunk(const protocol::ChunkRef& ref) override { return chunks_.at(ref.hash); }
  std::string records(Tick /*first*/, Tick /*last*/) override { return {}; }

 private:
  void read(RunSource& run, std::optional<Tick> tick);

  Scenario scenario_;
  protocol::Excerpt excerpt_;
  std::map<u64, Bytes> chunks_;  ///< by their hashes
};

}  // namespace tickgrid::data
