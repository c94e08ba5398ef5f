// A frame's or a checkpoint's batches, taken in by a shard of each model, and then saved and stepped.
#include "fuzz/fuzz.hpp"
#include "grid/shard_stepper.hpp"

namespace tickgrid::fuzz {
namespace {

/// Returns the state after the tick.
Bytes step(const Scenario& scenario, std::string_view batches, Tick tick) {
  const auto shard = grid::load_range(scenario.kernel->schema(), Bytes::copy_of(batches));
  grid::copy_range(*shard);
  grid::step_and_wait(*grid::ShardStepper::create(shard), {tick, scenario.kernel});
  return grid::copy_range(*shard).batches;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> states;
  for (const Scenario& scenario : scenarios()) {
    const Bytes state = step(scenario, "", 0);
    states.emplace_back(state.text());
    const grid::BatchFormat format(scenario.kernel->schema());
    for (const grid::Batch& batch : format.parse(state.span())) {
      Buffer alone;
      format.append(batch, ~grid::TileSet{0}, alone);
      states.emplace_back(alone.share().text());
    }
  }
  return states;
}

void try_input(std::string_view input) {
  for (const Scenario& scenario : scenarios()) {
    try {
      step(scenario, input, 1);
    } catch (const Violation&) {
    }
  }
}

}  // namespace tickgrid::fuzz
