#include "grid/shard.hpp"

#include <numeric>
#include <set>
#include <utility>

#include "grid/ignition.hpp"
#include "grid/sparse.hpp"

namespace tickgrid {
namespace {

constexpr const char* kWrongOwner = "a tile or a message is at the wrong owner";

Range whole_block(TileKey block) { return {block, block + kBlockTiles}; }

}  // namespace

Shard::Shard(Kernel& kernel, Stopwatch stopwatch, std::optional<u64> page_bytes)
    : kernel_(kernel),
      stopwatch_(std::move(stopwatch)),
      format_(kernel.schema()),
      tiles_(kernel.schema()),
      outbox_(format_),
      pages_(kernel.imported, page_bytes),
      mail_(format_) {
  step_.pages = &pages_;
}

void Shard::accept(const Bytes& parcels) {
  const std::vector<Parcel> parsed = format_.parse(parcels.span());
  for (const Parcel& parcel : parsed) {
    if (parcel.contents != Contents::tiles) continue;
    format_.for_each_item(parcel, [&](u32, std::span<const std::byte> tile) { tiles_.adopt(tile); });
  }
  inbox_.add(parcels, parsed);
}

void Shard::load(const Bytes& snapshot, std::span<const Range> ranges) {
  const Bytes parcels = make_dense(snapshot);
  Buffer mail;
  for (const Parcel& parcel : format_.parse(parcels.span())) {
    const TileSet mine = tiles_within(parcel.block, ranges);
    if (parcel.contents != Contents::tiles) {
      format_.append(parcel, mine, mail);
      continue;
    }
    format_.for_each_item(parcel, [&](u32 n, std::span<const std::byte> tile) {
      if ((mine >> n & 1) != 0) tiles_.adopt(tile);
    });
  }
  accept(mail.share());
}

Snapshot Shard::snapshot(Range range, u64 bytes) {
  u64 size = 0;
  for (const Parcel& parcel : inbox_.within(range)) {
    size += parcel.items.size();
    if (size < bytes) continue;
    range.end = std::min(range.end, parcel.block + kBlockTiles);
    break;
  }
  const auto& blocks = tiles_.blocks();
  size = 0;
  for (auto at = blocks.lower_bound(block_of(range.from)); at != blocks.end() && at->first < range.end; ++at) {
    size += sizeof(ParcelHeader) +
            std::popcount(at->second.present & tiles_within(at->first, {&range, 1})) * tiles_.bytes_each();
    if (size >= bytes) range.end = std::min(range.end, at->first + kBlockTiles);
  }
  const std::span<const Parcel> mail = inbox_.within(range);
  for (const Parcel& parcel : mail) size += sizeof(ParcelHeader) + parcel.items.size();

  Snapshot snapshot{range};
  Buffer out(size);
  snapshot.digest = pack_tiles(tiles_, range, out).digest;
  const std::size_t mail_from = out.size();
  for (const Parcel& parcel : mail) format_.append(parcel, tiles_within(parcel.block, {&range, 1}), out);
  for (const Parcel& parcel : format_.parse(out.span().subspan(mail_from)))
    snapshot.pending += format_.ledger_of(parcel);
  snapshot.parcels = out.share();
  return snapshot;
}

void Shard::begin(TickPlan plan) {
  plan_ = std::move(plan);
  step_.tick = plan_.tick;
  outcome_ = {};
  made_.clear();
  list_jobs();
  if (pages_.fetches()) expect_pages();
}

/// Those of this tick's blocks, in the order of stepping, then those of the blocks around them.
void Shard::expect_pages() {
  std::vector<PageNumber> numbers;
  std::set<TileKey> seen;
  const auto add = [&](i64 x, i64 y) {
    if (std::min(x, y) < 0 || std::max(x, y) >= kMapSide) return;
    const TileKey block = block_of(key_of({u32(x), u32(y)}));
    if (seen.insert(block).second)
      std::ranges::copy(kernel_.pages(square_of(whole_block(block))), back_inserter(numbers));
  };
  for (const i64 distance : {i64{0}, i64{kBlockSide}}) {
    for (auto job = jobs_.rbegin(); job != jobs_.rend(); ++job) {
      const Point origin = origin_of(job->block);
      for (const i64 dy : {-distance, i64{0}, distance}) {
        for (const i64 dx : {-distance, i64{0}, distance}) add(origin.x + dx, origin.y + dy);
      }
    }
  }
  pages_.expect(numbers);
}

void Shard::list_jobs() {
  std::map<TileKey, TileSet> igniting;
  for (const TileKey key : igniting_tiles(kernel_, plan_.tick, plan_.owned)) {
    igniting[block_of(key)] |= TileSet{1} << key % kBlockTiles;
  }
  std::vector<TileKey> blocks;
  for (const auto& [block, tiles] : igniting) blocks.push_back(block);
  for (const Parcel& parcel : inbox_.within(kAllKeys)) {
    if (blocks.empty() || blocks.back() != parcel.block) blocks.push_back(parcel.block);
  }
  for (const auto& [key, block] : tiles_.blocks()) {
    ensure((block.present & ~tiles_within(key, plan_.owned)) == 0, kWrongOwner);
    if (block.awake != 0 || (block.present & ~tiles_within(key, plan_.owned_next)) != 0) blocks.push_back(key);
  }
  std::ranges::sort(blocks, std::greater{});
  blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
  // Back and forth, so that a tick begins with the tiles that are still in the cache from the end of the last.
  if (plan_.tick % 2 != 0) std::ranges::reverse(blocks);
  std::ranges::stable_partition(blocks, [&](TileKey block) {
    return (tiles_within(block, plan_.owned) & ~tiles_within(block, plan_.owned_next)) == 0;
  });
  for (const TileKey block : blocks) jobs_.push_back({block, igniting.contains(block) ? igniting[block] : 0});
}

std::optional<TickOutcome> Shard::step_until(Instant deadline, Carrier& carrier) {
  lap_ = stopwatch_();
  do {
    if (!progress_) {
      if (jobs_.empty()) return finish(carrier);
      starved_ = !pages_.hold(kernel_.pages(square_of(whole_block(jobs_.back().block))));
      if (starved_) break;
      progress_ = open(jobs_.back());
      jobs_.pop_back();
      lap_ = stopwatch_();
    }
    if (progress_->left != 0) step_next_tile(*progress_);
    outbox_.shed_buckets(carrier);
    if (progress_->left == 0) {
      ship(std::exchange(progress_, std::nullopt)->block, carrier);
      outbox_.pass_on(carrier);
    }
  } while (lap_ < deadline);
  return std::nullopt;
}

Shard::Progress Shard::open(const Job& job) {
  Progress progress{.block = job.block, .igniting = job.igniting};
  if (const auto found = tiles_.blocks().find(job.block); found != tiles_.blocks().end())
    progress.before = found->second;
  const std::span<const Parcel> parcels = inbox_.within(whole_block(job.block));
  const TileSet owned = tiles_within(job.block, plan_.owned);

  // Most far messages fall on barren land, and need no sorting.
  const bool empty = (progress.before.present | job.igniting) == 0;
  if (empty && owned == ~TileSet{0} && !kernel_.habitable(square_of(whole_block(job.block)), plan_.tick)) {
    for (const Parcel& parcel : parcels) outcome_.tally.applied += format_.ledger_of(parcel);
    return progress;
  }
  mail_.sort(parcels);
  ensure((mail_.addressed() & ~owned) == 0, kWrongOwner);
  progress.left = progress.before.awake | mail_.addressed() | job.igniting;
  return progress;
}

void Shard::step_next_tile(Progress& progress) {
  const u32 n = std::countr_zero(progress.left);
  const TileKey key = progress.block + n;
  progress.left &= progress.left - 1;
  outcome_.tally.applied += mail_.deliver(n, step_);
  if (progress.before.tiles[n] == nullptr) {
    const bool may_live = (progress.igniting >> n & 1) != 0 || kernel_.habitable(square_of({key, key + 1}), plan_.tick);
    if (!may_live || !find_room(key)) return;
  }

  TileRecord& tile = tiles_.check_out(key);
  step_.next_cells = look_ahead(progress, tile).cells();
  step_.origin = origin_of(key);
  step_.active = &tile.active;
  step_.cells = tile.cells();
  step_.far_sent_words = 0;
  step_.totals = {};
  step_.sleeps = false;
  step_.blank_before = progress.before.tiles[n] != nullptr ? tile.blank_bytes : format_.schema().cells_bytes;
  step_.blank_after = 0;
  kernel_.step(step_);
  tile.totals = step_.totals;
  tile.asleep = step_.sleeps ? 1 : 0;
  tile.blank_bytes = u32(step_.blank_after);
  outbox_.post_letters(step_);
  if (!step_.sleeps) outbox_.post_strips(tile);

  const Instant stepped = stopwatch_();
  if (tiles_.check_in(tile)) {
    charge(tile, stepped);
  } else {
    outcome_.tally += {.totals = step_.totals};
    lap_ = stepped;
  }
}

/// Starts to fetch what the block's next tile needs, but for its cells, which the model can fetch at a better time.
const TileRecord& Shard::look_ahead(const Progress& progress, const TileRecord& otherwise) const {
  const TileSet coming = progress.left & progress.before.present;
  if (coming == 0) return otherwise;
  const u32 n = std::countr_zero(coming);
  prefetch(progress.before.tiles[n], sizeof(TileRecord));
  mail_.look_ahead(n);
  return *progress.before.tiles[n];
}

bool Shard::find_room(TileKey key) {
  made_.push_back(key);
  outcome_.overflowed |= tiles_.bytes() + tiles_.bytes_each() > most_tile_bytes_;
  return !outcome_.overflowed;
}

void Shard::charge(TileRecord& tile, Instant stepped) {
  const Instant now = stopwatch_();
  const Duration took = now - std::exchange(lap_, now);
  timer_.charge(tile.cost_ns, tile.last_step_ns, double(took.count()), double((now - stepped).count()));
}

void Shard::ship(TileKey block, Carrier& carrier) {
  if (tiles_within(block, plan_.owned_next) == ~TileSet{0}) return;
  for (Range part{block, block}; part.end < block + kBlockTiles;) {
    const Carrier::Route route = carrier.route(part.end);
    part = {part.end, std::min(route.end, block + kBlockTiles)};
    if (contains(plan_.owned_next, part.from)) continue;
    std::vector<TileKey> leaving;
    tiles_.for_each(part, [&](const TileRecord& tile) { leaving.push_back(tile.key); });
    if (leaving.empty()) continue;
    const u64 tile_bytes = leaving.size() * tiles_.bytes_each();
    Buffer parcel(sizeof(ParcelHeader) + tile_bytes);
    outcome_.tally += pack_tiles(tiles_, part, parcel);
    for (const TileKey key : leaving) tiles_.drop(key);
    carrier.carry({route.destination, parcel.share(), tile_bytes});
  }
}

TickOutcome Shard::finish(Carrier& carrier) {
  inbox_.clear();
  outbox_.empty_into(carrier);
  tiles_.compact();
  TickOutcome outcome = std::move(outcome_);
  outcome.tally += tiles_.sum();
  outcome.tally.sent = outbox_.close_tick();
  return outcome;
}

}  // namespace tickgrid
