#include "protocol/coordinator/leader_model.hpp"

#include <fmt/format.h>

#include "base/document.hpp"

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

bool commutes(const Kernel& model, const Input& input) try {
  const Commuting* const commuting = extras_of(model).commuting;
  return commuting != nullptr && commuting->commutes(Document::from_json("input", input.json).root());
} catch (const UserError&) {
  return false;
}

ModelAtPlace InputModels::at(std::size_t place, std::span<const Input> scheduled,
                             std::span<const Input> planned) const {
  const auto lacking = [&](std::size_t from, std::size_t end) {
    std::vector<Input> inputs;
    for (std::size_t n = from; n < end; ++n) {
      const Input& input = n < scheduled.size() ? scheduled[n] : planned[n - scheduled.size()];
      if (!ahead->contains(input.key)) inputs.push_back(input);
    }
    return inputs;
  };
  const std::size_t all = scheduled.size() + planned.size();
  std::vector<Input> later = lacking(place, all);
  if (later.empty() && all_inputs == all) return {whole};
  return {so_far, lacking(inputs_so_far, place), std::move(later)};
}

const InputModels* ModelFollower::follow(const StoredLog& log, const Beginning* beginning) {
  const RunState& state = log.state();
  const std::span<const Input> scheduled = state.schedule().inputs();
  const std::span<const Input> planned =
      beginning != nullptr ? beginning->founding.planned_inputs : state.metadata().planned_inputs;
  const std::size_t all = scheduled.size() + planned.size();
  // An author writes each index once, and only on top of the one log that it has read.
  const bool is_same_log = provenance_.run == log.run() && followed_ <= state.position().index &&
                           provenance_.author == state.author_of(followed_);
  if (!is_same_log || all < models_.all_inputs) {
    job_.cancel();
    models_ = {bare_};
  }
  followed_ = state.position().index;
  provenance_ = log.provenance();
  if (all == models_.all_inputs) return &models_;
  if (job_.running()) return nullptr;

  // No live input can come before those of a run's first tick.
  const Tick first_tick = beginning != nullptr && beginning->checkpoint ? beginning->checkpoint->tick + 1 : kNoTick;
  const std::size_t place =
      scheduled.size() + (std::ranges::upper_bound(planned, first_tick, {}, &Input::tick) - planned.begin());
  job_.start(serial_job("replay_inputs", [before = models_, from = models_.at(place, scheduled, planned), place, all] {
    std::vector<Input> first = from.earlier;
    std::vector<Input> last;
    auto ahead = std::make_shared<std::set<std::string>>(*before.ahead);
    for (const Input& input : from.later) {
      const bool goes_ahead = commutes(*from.model, input);
      (goes_ahead ? first : last).push_back(input);
      if (goes_ahead) ahead->insert(input.key);
    }
    const std::shared_ptr<const Kernel> so_far = with_inputs(*from.model, first);
    return InputModels{so_far, place, with_inputs(*so_far, last), all, ahead};
  }));
  return nullptr;
}

void ModelFollower::handle(JobOutput& output) {
  if (auto* models = job_.output<InputModels>(output)) models_ = std::move(*models);
}

LeaderModel::LeaderModel(const LeaderContext& context, ModelFollower& follower)
    : context_(context),
      follower_(follower),
      sealing_(context.effects, kLookahead, context.last_tick()),
      starting_(context.effects, 1, context.last_tick()) {
  await_follower();
}

void LeaderModel::await_follower() {
  if (newest()) return;
  const Beginning* beginning = context_.awaits_founding() ? context_.options.beginning.get() : nullptr;
  if (const InputModels* models = follower_.follow(context_.log, beginning)) models_ = *models;
}

void LeaderModel::adopt(InputModels models, ActivationsByTick activations) {
  models_ = std::move(models);
  starting_.revise(activations);
  sealing_.revise(std::move(activations));
}

std::shared_ptr<const ActivatedTiles> LeaderModel::activations(ActivationLookahead& lookahead, Tick tick) {
  return newest() ? lookahead.at(tick, newest(), context_.detector.capacity_bytes()) : nullptr;
}

std::string LeaderModel::describe_wait() const {
  if (!newest()) {
    return fmt::format("the leader is waiting for the model to take the log's {} inputs",
                       context_.schedule().inputs().size());
  }
  const std::optional<Tick> tick = starting_.awaited() ? starting_.awaited() : sealing_.awaited();
  return tick ? fmt::format("the leader is waiting for the model to say what activates in tick {}", *tick) : "";
}

void LeaderModel::handle(JobOutput& output) {
  await_follower();
  sealing_.handle(output);
  starting_.handle(output);
}

void LeaderModel::handle(const JobDone& done) {
  await_follower();
  sealing_.handle(done);
  starting_.handle(done);
}

}  // namespace tickgrid::protocol
