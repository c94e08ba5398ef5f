#include "protocol/coordinator/leader_model.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {

std::shared_ptr<const Kernel> with_inputs(const Kernel& bare, std::span<const Input> inputs) {
  std::unique_ptr<Kernel> model = bare.clone();
  for (const Input& input : inputs) {
    try {
      grid::add_input(*model, input.json, input.tick);
    } catch (const std::bad_alloc&) {
      throw;
    } catch (const std::exception&) {
      // An edited model may refuse what an earlier build took. The workers meet the same error, and halt the run.
    }
  }
  return model;
}

LeaderModel::LeaderModel(const LeaderContext& context)
    : context_(context),
      replay_(context.effects),
      sealing_(context.effects, kLookahead, context.last_tick()),
      starting_(context.effects, 1, context.last_tick()) {
  std::vector<Input> inputs =
      context.awaits_founding() ? context.options.beginning->founding.planned_inputs : context.schedule().inputs();
  std::ranges::copy(context.metadata().planned_inputs, std::back_inserter(inputs));
  if (inputs.empty()) {
    newest_ = context.scenario.kernel;
    return;
  }
  replay_.start(serial_job("replay_inputs", [bare = context.scenario.kernel, inputs = std::move(inputs)] {
    return with_inputs(*bare, inputs);
  }));
}

void LeaderModel::adopt(std::shared_ptr<const Kernel> model, ActivationsByTick activations) {
  newest_ = std::move(model);
  starting_.revise(activations);
  sealing_.revise(std::move(activations));
}

std::shared_ptr<const ActivatedTiles> LeaderModel::activations(ActivationLookahead& lookahead, Tick tick) {
  return newest_ ? lookahead.at(tick, newest_, context_.detector.capacity_bytes()) : nullptr;
}

std::string LeaderModel::describe_wait() const {
  if (!newest_) {
    return fmt::format("the leader is waiting for the model to take the log's {} inputs",
                       context_.schedule().inputs().size());
  }
  const std::optional<Tick> tick = starting_.awaited() ? starting_.awaited() : sealing_.awaited();
  return tick ? fmt::format("the leader is waiting for the model to say what activates in tick {}", *tick) : "";
}

void LeaderModel::handle(JobOutput& output) {
  if (auto* model = replay_.output<std::shared_ptr<const Kernel>>(output)) newest_ = std::move(*model);
  sealing_.handle(output);
  starting_.handle(output);
}

void LeaderModel::handle(const JobDone& done) {
  replay_.ends(done);
  sealing_.handle(done);
  starting_.handle(done);
}

}  // namespace tickgrid::protocol
