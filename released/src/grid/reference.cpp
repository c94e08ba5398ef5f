#include "grid/reference.hpp"

#include "grid/scenario.hpp"
#include "grid/shard_stepper.hpp"

namespace tickgrid::grid {

Reference::Reference(const Kernel& model, JobRunner runner)
    : runner_(std::move(runner)),
      model_(model.clone()),
      shard_(Shard::create(model.schema(), runner_.threads)),
      stepper_(ShardStepper::create(shard_)) {}

void Reference::add_input(std::string_view json, Tick tick) {
  ensure(tick >= next_tick_, "an input comes after its tick");
  std::shared_ptr<Kernel> model = model_->clone();
  grid::add_input(*model, json, tick, Acceptance::offered);
  model_ = std::move(model);
}

TickSummary Reference::step() { return step_and_wait(*stepper_, {next_tick_++, model_}, runner_).outcome.summary; }

Bytes Reference::capture(const Window& window) const {
  return grid::capture(shard_->tiles(), model_->schema(), window, {extras_of(*model_).watching, next_tick_ - 1});
}

}  // namespace tickgrid::grid
