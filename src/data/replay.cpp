#include "data/replay.hpp"

#include "data/progress.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::data {

Replay::Replay(const Scenario& scenario, std::span<const protocol::Input> inputs, u32 threads)
    : runner_(runtime::blocking_pool(threads)),
      model_(scenario.kernel->clone()),
      shard_(grid::Shard::create(model_->schema(), threads)),
      // A run that starts from the result cuts its first table by the tiles' measured costs.
      stepper_(grid::ShardStepper::create(shard_, [] { return std::chrono::steady_clock::now(); })) {
  for (const protocol::Input& input : inputs) grid::add_input(*model_, input.json, input.tick);
}

void Replay::load(RunSource& source, const protocol::Manifest& checkpoint) {
  Progress progress(fmt::format("loading tick {}", checkpoint.tick), checkpoint.bytes());
  for (const protocol::CheckpointChunk& chunk : checkpoint.chunks) {
    if (chunk.ref.size > 0) runner_.run(shard_->load({source.chunk(chunk.ref)}, {chunk.range}));
    progress.add(chunk.ref.size);
  }
  tick_ = checkpoint.tick;
  summary_ = checkpoint.summary;
}

const grid::TickSummary& Replay::step() {
  const grid::Ledger sent = summary_.sent;
  summary_ = step_and_wait(*stepper_, {++tick_, model_}, runner_).outcome.summary;
  ensure(summary_.applied == sent, "a tick has not applied the messages of the one before");
  return summary_;
}

void Replay::step_through(Tick last, const RunSource* source) {
  for (Progress progress(fmt::format("replaying to tick {}", last), last - tick_); tick_ < last; progress.add(1)) {
    if (source != nullptr && source->is_interrupted()) throw std::runtime_error("interrupted");
    step();
  }
}

std::vector<std::string> builds_of_tick(std::span<const protocol::Build> builds, Tick tick) {
  std::vector<std::string> ids;
  for (const protocol::Build& build : builds) {
    if (build.first_tick <= tick) {
      ids = {build.id};
    } else if (build.basis == protocol::Build::Basis::verified) {
      ids.push_back(build.id);
    }
  }
  return ids;
}

bool was_forced(std::span<const protocol::Build> builds, Tick tick) {
  using enum protocol::Build::Basis;
  while (!builds.empty() && builds.back().basis == recomputed) builds = builds.first(builds.size() - 1);
  return !builds.empty() && builds.back().first_tick <= tick + 1 && builds.back().id == os::build_id() &&
         builds.back().basis == forced;
}

void require_same_model(const Scenario& scenario, const protocol::Excerpt& excerpt, std::string_view option) {
  if (!excerpt.checkpoint) return;
  const Tick tick = excerpt.checkpoint->tick;
  if (std::ranges::count(builds_of_tick(excerpt.builds, tick), os::build_id()) > 0) return;
  fmt::print(stderr, "tick {} was computed by another build; this one computes it again, to compare\n", tick);
  Replay replay(scenario, excerpt.inputs, os::usable_cores());
  replay.step_through(tick);
  if (replay.summary() == excerpt.checkpoint->summary) return;
  throw UserError(
      fmt::format("this build computes tick {} differently from the build of the snapshot's run; use that one, or say "
                  "{} to mix the two models",
                  tick, option));
}

}  // namespace tickgrid::data
