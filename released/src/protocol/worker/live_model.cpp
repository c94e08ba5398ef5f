#include "protocol/worker/live_model.hpp"

#include "grid/scenario.hpp"

namespace tickgrid::protocol {
namespace {

/// A job holds a copy of its inputs, so a worker that joins late takes a long log in several jobs.
constexpr u64 kMostBytesPerJob = 1 * MiB;

struct Version {
  std::shared_ptr<const Kernel> model;
  std::size_t new_inputs = 0;
};

}  // namespace

void LiveModel::add_sealed_inputs() {
  if (job_.running()) return;
  std::vector<Input> inputs;
  u64 bytes = 0;
  for (std::size_t n = inputs_added_; n < schedule_.inputs().size() && bytes < kMostBytesPerJob; ++n) {
    // An input cannot be removed from the model, and etcd could still lose it until the horizon has passed its tick.
    if (schedule_.inputs()[n].tick >= schedule_.horizon()) break;
    bytes += inputs.emplace_back(schedule_.inputs()[n]).json.size();
  }
  if (inputs.empty()) return;
  job_.start(serial_job("add_inputs", [last = model_, inputs = std::move(inputs)] {
    const std::shared_ptr<Kernel> model = last->clone();
    for (const Input& input : inputs) grid::add_input(*model, input.json, input.tick);
    return Version{model, inputs.size()};
  }));
}

void LiveModel::handle(JobOutput& output) {
  if (auto* version = job_.output<Version>(output)) {
    model_ = std::move(version->model);
    inputs_added_ += version->new_inputs;
  }
}

void LiveModel::handle(const JobDone& done) {
  if (job_.ends(done)) add_sealed_inputs();
}

std::shared_ptr<const Kernel> LiveModel::for_tick(Tick tick) const {
  const std::vector<Input>& inputs = schedule_.inputs();
  return inputs_added_ >= inputs.size() || inputs[inputs_added_].tick > tick ? model_ : nullptr;
}

}  // namespace tickgrid::protocol
