#include "grid/reference.hpp"

#include "grid/scenario.hpp"
#include "grid/shard.hpp"

namespace tickgrid {
namespace {

struct BackToSender final : Carrier {
  Route route(TileKey /*key*/) const override { return {0, kEndKey}; }
  void carry(Sack sack) override { sacks.push_back(std::move(sack.parcels)); }

  std::vector<Bytes> sacks;
};

}  // namespace

Reference::Reference(const Kernel& model)
    : kernel_(model.clone()), shard_(std::make_unique<Shard>(*kernel_, [] { return Instant{}; })) {}

Reference::~Reference() = default;

void Reference::add_input(std::string_view json, Tick tick) {
  ensure(tick >= next_tick_, "an input comes after its tick");
  tickgrid::add_input(*kernel_, json, tick);
}

Tally Reference::step() {
  BackToSender carrier;
  shard_->begin({.tick = next_tick_++, .owned = {kAllKeys}, .owned_next = {kAllKeys}});
  const Tally tally = shard_->step_until(kNever, carrier).value().tally;
  for (const Bytes& parcels : carrier.sacks) shard_->accept(parcels);
  return tally;
}

Bytes Reference::capture(const Window& window) const {
  return tickgrid::capture(shard_->tiles(), kernel_->schema(), window);
}

}  // namespace tickgrid
