#include "protocol/store/keeper.hpp"

#include <algorithm>

#include "protocol/transfer/uploader.hpp"

namespace tickgrid::store {

Keeper::Keeper(const StoreLocation& self, Shelf& shelf, const Intake& intake, Effects& effects)
    : self_(self.id),
      shelf_(shelf),
      intake_(intake),
      effects_(effects),
      fetcher_(self.machine, Fetcher::Urgency::background) {}

void Keeper::follow(Instant now, Keep keep) {
  if (keep.version < keep_.version) return;
  const u64 inspected = keep_.inspection;
  keep_ = std::move(keep);
  keep_.inspection = std::max(keep_.inspection, inspected);
  for (const ChunkRef& ref : keep_.chunks) {
    if (keep_.inspection > inspected && ref.name.kind == ChunkName::Kind::checkpoint) shelf_.check_again(key_of(ref));
  }
  review(now);
}

void Keeper::review(Instant now) {
  shelf_.prune([this](const ChunkKey& key) { return is_dead(key); });

  std::map<ChunkName, Gap> gaps;
  for (const ChunkRef& ref : keep_.chunks) {
    const ChunkKey key = key_of(ref);
    const Shelf::Condition condition = shelf_.condition(key);
    if (shelf_.holds(key) || condition == Shelf::Condition::unchecked || shelf_.is_writing(key)) continue;
    const auto known = gaps_.extract(ref.name);
    Gap& gap = gaps[ref.name] = known ? known.mapped() : Gap{ref.hash, now};
    // A chunk is listed once it counts, and its last copy may then still be waiting its turn at the uploader.
    const bool may_come = condition == Shelf::Condition::absent && now < gap.since + Uploader::kLinger;
    gap.fetching = gap.fetching || (!may_come && !intake_.is_receiving(key));
    if (gap.fetching) fetch(ref);
  }
  for (const auto& [name, gap] : gaps_) fetcher_.cancel(name);
  gaps_ = std::move(gaps);
}

Instant Keeper::advance(Instant now) {
  for (const auto& [name, bytes] : fetcher_.take_fetched()) {
    const auto gap = gaps_.extract(name);
    if (!gap) continue;
    const ChunkKey key{name, gap.mapped().hash};
    if (shelf_.is_writing(key)) continue;
    Buffer file = begin_chunk_file(key, bytes.size());
    file.append(bytes.span());
    shelf_.write(key, file.share(), [this, key](bool synced) {
      if (synced) effects_.info("chunk_repaired", chunk_file_name(key) + " was copied from another store");
    });
  }
  return shelf_.backlogged() ? kNever : fetcher_.advance(now, effects_);
}

std::vector<Shortfall> Keeper::shortfalls() const {
  using enum Shortfall::Cause;
  std::vector<Shortfall> found;
  for (const ChunkRef& ref : keep_.chunks) {
    const Shelf::Condition condition = shelf_.condition(key_of(ref));
    if (shelf_.awaits_check(key_of(ref)))
      found.push_back({ref.name, unchecked});
    else if (!shelf_.holds(key_of(ref)))
      found.push_back({ref.name, condition == Shelf::Condition::unreadable ? unreadable : absent});
  }
  return found;
}

bool Keeper::is_store(const Address& address) const {
  return std::ranges::count(keep_.stores, address, &StoreLocation::address) > 0;
}

bool Keeper::is_dead(const ChunkKey& key) const {
  const ChunkName& name = key.name;
  return name.kind == ChunkName::Kind::checkpoint && name.entry < keep_.dead_before &&
         std::ranges::count(keep_.live, name.entry) == 0;
}

void Keeper::fetch(const ChunkRef& ref) {
  ChunkRef elsewhere = ref;
  std::erase(elsewhere.stores, self_);
  fetcher_.want(elsewhere, keep_.stores);
}

}  // namespace tickgrid::store
