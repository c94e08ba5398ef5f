#include "protocol/worker/replica.hpp"

namespace tickgrid {
namespace {

class Bin final : public Carrier {
 public:
  explicit Bin(Range kept) : kept_(kept) {}

  /// A shard expects routes to end where its own keys begin and end.
  Route route(TileKey key) const override {
    return {0, key < kept_.from ? kept_.from : key < kept_.end ? kept_.end : kEndKey};
  }
  void carry(Sack /*sack*/) override {}

 private:
  Range kept_;
};

}  // namespace

Replica::Replica(const WorkerContext& context, Effects& effects, Tick snapshot_tick)
    : context_(context),
      page_bytes_(context.page_bytes() / 4),
      shard_(*context.kernel, context.options.stopwatch, page_bytes_),
      page_fetcher_(shard_.pages(), context.options.coordinators, raw(context.id()), effects),
      tick_(snapshot_tick) {}

u64 Replica::receive(const ShadowPart& part) {
  if (part.sequence != parts_) return parts_;
  arriving_.append(part.bytes.span());
  backlog_bytes_ += part.bytes.size();
  if (part.ends != ShadowPart::Ends::nothing) backlog_.push_back({arriving_.share(), part.ends});
  return ++parts_;
}

bool Replica::replay_some(Range range, Instant deadline, u64 most_tile_bytes) {
  if (stepping_) {
    Bin bin(range);
    if (std::optional<TickOutcome> outcome = shard_.step_until(deadline, bin)) {
      stepping_ = false;
      overflow_ = std::move(outcome->overflow);
    }
    return !shard_.starved();
  }
  // The source may have heard of the next tick's inputs before this worker has.
  if (backlog_.empty() || !overflow_.empty() || tick_ >= context_.schedule.horizon()) return false;
  const Batch batch = std::move(backlog_.front());
  backlog_.pop_front();
  backlog_bytes_ -= batch.parcels.size();
  shard_.load(batch.parcels, {&range, 1});
  stepping_ = batch.ends != ShadowPart::Ends::batch;
  on_latest_ = batch.ends == ShadowPart::Ends::latest_tick;
  if (stepping_) shard_.begin({++tick_, {range}, {range}, most_tile_bytes});
  return true;
}

}  // namespace tickgrid
