// Prints how old the saved tick gets behind crowded links. Run it with and without TICKGRID_STRIPE=4.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

u32 setting(const char* name, u32 usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoul(value) : usual;
}

/// The links and the parts are those of `scenarios/storm-42m.toml` at its peak.
TEST(DISABLED_Race, OfSaves) {
  Plan plan = steady_plan(8, 1200, setting("EMBER_RATE", 2000));
  plan.run.replicas = setting("REPLICAS", 1);
  if (plan.run.replicas == 2) plan.scenario = steady_plan(8, 600, setting("EMBER_RATE", 2000)).scenario;
  plan.network.node_bytes_per_s = 15e6;
  plan.run.balance = false;
  WatchedRun run(plan);
  double chunk_bytes = 0;
  double frame_bytes = 0;
  run.watch_sends([&](const Process& sender, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part != nullptr && !send.to.starts_with(fmt::format("store{}", sender.node())))
      chunk_bytes += part->bytes.size();
    if (const auto* frame = std::get_if<Frame>(&send.message)) frame_bytes += frame->batches.size();
  });
  Duration oldest{};
  Duration lag{};
  std::set<Tick> saved;
  for (int tick = 0; tick < 700; ++tick) {
    run.run_ticks(1);
    const Tick announced = run.checker().state().metadata().witnessed.saved_tick;
    saved.insert(announced);
    if (tick < 30 || announced < 0) continue;
    oldest = std::max(oldest, run.now() - run.ticks.at(announced).at);
    lag = std::max(lag, run.ticks.back().lag);
  }
  const double link_bytes = 8 * 15e6 * in_ms(run.now()) / 1000;
  fmt::print("race: {} saves of {:.0f} MB, oldest {:.1f} s, lag {:.2f} s; of the links, frames {:.2f}, chunks {:.2f}\n",
             saved.size() - 1, double(run.checker().state().metadata().saved.value().bytes()) / 1e6,
             in_ms(oldest) / 1000, in_ms(lag) / 1000, frame_bytes / link_bytes, chunk_bytes / link_bytes);
}

}  // namespace
}  // namespace tickgrid::sim
