// A frame's or a checkpoint's parcels, taken in by a shard of each model, and then saved and stepped.
#include "fuzz/fuzz.hpp"
#include "grid/shard.hpp"

namespace tickgrid::fuzz {
namespace {

struct Collector final : Carrier {
  Route route(TileKey /*key*/) const override { return {0, kEndKey}; }
  void carry(Sack sack) override { mail.append(sack.parcels.span()); }

  Buffer mail;
};

/// Returns the state after the tick.
Bytes step(const Scenario& scenario, std::string_view parcels, Tick tick) {
  const auto kernel = scenario.kernel->clone();
  Shard shard(*kernel, [] { return Instant{}; });
  shard.load(Bytes::copy_of(parcels), {&kAllKeys, 1});
  shard.snapshot(kAllKeys, UINT64_MAX);
  Collector collector;
  shard.begin({.tick = tick, .owned = {kAllKeys}, .owned_next = {kAllKeys}});
  shard.step_until(kNever, collector);
  shard.accept(collector.mail.share());
  return shard.snapshot(kAllKeys, UINT64_MAX).parcels;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> states;
  for (const Scenario& scenario : scenarios()) {
    const Bytes state = step(scenario, "", 0);
    states.emplace_back(state.text());
    const ParcelFormat format(scenario.kernel->schema());
    for (const Parcel& parcel : format.parse(state.span())) {
      Buffer alone;
      format.append(parcel, ~TileSet{0}, alone);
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
