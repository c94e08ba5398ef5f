#include "protocol/store/repairer.hpp"

#include <algorithm>

#include "protocol/timing/storage.hpp"
#include "protocol/transfer/uploader.hpp"

namespace tickgrid::protocol::store {
namespace {

/// A writer whose copy of a listed chunk has been arriving for this long has a slow link, which the stores that have
/// the chunk may not.
constexpr Duration kCrawlsAfter = 5s;
constexpr std::size_t kMostUnassignedAtOnce = 64;

}  // namespace

Repairer::Repairer(const StoreLocation& self, ChunkFiles& chunks, const UploadReceiver& uploads, Effects& effects)
    : self_(self.id),
      chunks_(chunks),
      uploads_(uploads),
      effects_(effects),
      fetcher_(self.machine, Fetcher::Urgency::background) {}

void Repairer::follow(Instant now, ChunkAssignment assignment) {
  if (assignment.version < assignment_.version) return;
  const u64 inspected = assignment_.inspection;
  assignment_ = std::move(assignment);
  assignment_.inspection = std::max(assignment_.inspection, inspected);
  for (const ChunkRef& ref : assignment_.chunks) {
    if (assignment_.inspection > inspected && ref.name.kind == ChunkName::Kind::checkpoint)
      chunks_.check_again(key_of(ref));
  }
  review(now);
}

void Repairer::prune() {
  // The leader's word that a chunk is elsewhere holds for this moment only.
  const std::vector<ChunkName> surplus = std::exchange(assignment_.surplus, {});
  const std::vector<ChunkName> before = std::exchange(unassigned_, {});
  std::set<ChunkName> assigned;
  for (const ChunkRef& ref : assignment_.chunks) assigned.insert(ref.name);
  chunks_.prune([&](const ChunkKey& key) {
    const ChunkName& name = key.name;
    if (is_dead(key)) return true;
    if (assigned.contains(name)) return false;
    if (std::ranges::count(surplus, name) > 0) return true;
    const bool may_be_listed =
        name.kind == ChunkName::Kind::archive || std::ranges::count(assignment_.live, name.entry) > 0;
    const bool has_its_turn = before.size() < kMostUnassignedAtOnce || before.back() < name;
    if (may_be_listed && has_its_turn && unassigned_.size() < kMostUnassignedAtOnce) unassigned_.push_back(name);
    return false;
  });
}

void Repairer::review(Instant now) {
  prune();

  std::map<ChunkName, Gap> gaps;
  for (const ChunkRef& ref : assignment_.chunks) {
    const ChunkKey key = key_of(ref);
    const ChunkFiles::Condition condition = chunks_.condition(key);
    if (chunks_.holds(key) || condition == ChunkFiles::Condition::unchecked || chunks_.is_writing(key)) continue;
    const auto known = gaps_.extract(ref.name);
    Gap& gap = gaps[ref.name] = known ? known.mapped() : Gap{ref.hash, now};
    // A chunk is listed as soon as a quorum has it, and the uploader may still be about to send this store's copy.
    if (uploads_.has_received(ref.name.entry, gap.since)) gap.since = now;
    const bool may_come = condition == ChunkFiles::Condition::absent && now < gap.since + kLeaveCopyToRepairAfter;
    if (uploads_.has_been_receiving(key, now - kCrawlsAfter)) crawling_.emplace(ref.name.entry, ref.name.worker);
    gap.fetching |= crawling_.contains({ref.name.entry, ref.name.worker}) || (!may_come && !uploads_.is_receiving(key));
    // A later order makes the writers give up their last copies.
    gap.fetching |= ref.name.kind == ChunkName::Kind::checkpoint && ref.name.entry < assignment_.dead_before;
    if (gap.fetching) fetch(ref);
  }
  for (const auto& [name, gap] : gaps_) fetcher_.cancel(name);
  gaps_ = std::move(gaps);
  std::erase_if(crawling_, [&](const auto& part) { return std::ranges::count(assignment_.live, part.first) == 0; });
  for (const StoreId store : assignment_.slow_stores) fetcher_.suspect(now, store);
}

Instant Repairer::advance(Instant now) {
  for (const auto& [name, bytes] : fetcher_.take_fetched()) {
    const auto gap = gaps_.extract(name);
    if (!gap) continue;
    const ChunkKey key{name, gap.mapped().hash};
    if (chunks_.is_writing(key)) continue;
    Buffer file = begin_chunk_file(key, bytes.size());
    file.append(bytes.span());
    chunks_.write(key, file.share(), [this, key](bool synced) {
      if (synced) effects_.info("chunk_repaired", chunk_file_name(key) + " was copied from another store");
    });
  }
  return chunks_.backlogged() ? kNever : fetcher_.advance(now, effects_);
}

std::vector<Shortfall> Repairer::shortfalls() const {
  using enum Shortfall::Cause;
  std::vector<Shortfall> found;
  for (const ChunkRef& ref : assignment_.chunks) {
    const ChunkFiles::Condition condition = chunks_.condition(key_of(ref));
    if (chunks_.awaits_check(key_of(ref)))
      found.push_back({ref.name, unchecked});
    else if (!chunks_.holds(key_of(ref)))
      found.push_back({ref.name, condition == ChunkFiles::Condition::unreadable ? unreadable : absent});
  }
  return found;
}

bool Repairer::is_store(const Address& address) const {
  return std::ranges::count(assignment_.stores, address, &StoreLocation::address) > 0;
}

bool Repairer::is_dead(const ChunkKey& key) const {
  const ChunkName& name = key.name;
  return name.kind == ChunkName::Kind::checkpoint && name.entry < assignment_.dead_before &&
         std::ranges::count(assignment_.live, name.entry) == 0;
}

void Repairer::fetch(const ChunkRef& ref) {
  ChunkRef elsewhere = ref;
  std::erase(elsewhere.stores, self_);
  fetcher_.want(elsewhere, assignment_.stores, uploads_.head_of(key_of(ref)));
}

}  // namespace tickgrid::protocol::store
