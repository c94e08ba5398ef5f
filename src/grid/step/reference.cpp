#include "grid/step/reference.hpp"

#include "grid/model/judge_input.hpp"
#include "grid/model/scenario.hpp"
#include "grid/step/shard_stepper.hpp"
#include "grid/windows/survey.hpp"

namespace tickgrid::grid {

Reference::Reference(const Kernel& model, JobRunner runner, Acceptance inputs)
    : runner_(std::move(runner)),
      model_(model.clone()),
      shard_(Shard::create(model.schema(), runner_.threads)),
      stepper_(ShardStepper::create(shard_)),
      inputs_(inputs) {}

void Reference::add_input(std::string_view json, Tick tick) {
  ensure(tick >= next_tick_, "an input comes after its tick");
  std::shared_ptr<Kernel> model = model_->clone();
  grid::add_input(*model, json, tick, Acceptance::offered);
  model_ = std::move(model);
}

TickSummary Reference::step() {
  const auto survey = [&] { return survey_of(shard_->tiles(), cells_, *model_, next_tick_ - 1); };
  if (const auto doubt = inputs_ == Acceptance::offered ? weigh_inputs(*model_, next_tick_, survey) : std::nullopt)
    throw UserError("the input of tick " + std::to_string(next_tick_) + ": " + *doubt);
  const TickSummary summary = step_and_wait(*stepper_, {next_tick_++, model_}, runner_).outcome.summary;
  cells_ = summary.cells;
  return summary;
}

Bytes Reference::capture(const Window& window) const {
  return grid::capture(shard_->tiles(), model_->schema(), window, {extras_of(*model_).watching, next_tick_ - 1});
}

}  // namespace tickgrid::grid
