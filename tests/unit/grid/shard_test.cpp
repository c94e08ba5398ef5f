#include "grid/step/shard.hpp"

#include <gmock/gmock.h>

#include <future>
#include <random>

#include "grid/step/reference.hpp"
#include "grid/step/shard_stepper.hpp"
#include "runtime/thread_pool.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::grid {
namespace {

/// Uses all that hotspot and life do not: two near fields of different sizes, wide far messages, sleep and the map's
/// edge.
struct Drizzle {
  static constexpr std::string_view name = "drizzle";
  struct Cells {
    Plane<u64> wet;
    Plane<std::uint16_t> mist;
  };
  static constexpr std::tuple fields{Field{"mist", &Cells::mist, Visibility::near},
                                     Field{"wet", &Cells::wet, Visibility::near}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::eight;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::add_input, Optional::pages, Optional::describe};
  using Far = std::array<u32, 3>;
  static constexpr i64 kSide = 700;

  explicit Drizzle(const Setup& setup) : flight(setup.seed) {}
  static u32 reach() { return 200; }
  static bool ignites(Square square, Tick tick) { return tick % 16 == 0 && square.x == 0 && square.y == 0; }
  static bool habitable(Square square, Tick /*tick*/) { return square.x < kSide && square.y < kSide; }

  void step(Tile<Drizzle>& tile) const {
    const auto wet = tile.before(&Cells::wet);
    const auto mist = tile.before(&Cells::mist);
    u64 sum = hash_pair(key_of(tile.origin()), tile.tick());
    for (const Arrival<Far>& drop : tile.arrivals())
      sum = hash_pair(sum, drop.message()[0] + drop.message()[2] + drop.column());
    for (int r = -1; r <= kTileSide; ++r) {
      for (int c = -1; c <= kTileSide; ++c) sum += wet[r][c] * (r + 3) + u64{mist[r][c]} * (c + 5);
    }
    tile.cells() = {};
    for (int i = 0; i < 9 && sum % 11 != 0; ++i) {
      const int r = i / 3 * (kTileSide - 1) / 2;
      const int c = i % 3 * (kTileSide - 1) / 2;
      tile.cells().wet[r][c] = hash_pair(sum, i) | 1;
      tile.cells().mist[r][c] = sum >> i;
    }
    tile.activate_where(tile.cells().wet);
    const Point to{tile.origin().x + u32(sum % (2 * flight)) - flight, tile.origin().y + u32(sum / 7 % flight)};
    for (u32 i = 0; i < sum % 200; ++i) tile.send(to, Far{u32(hash_pair(sum, i)), 0, i % 2});
    tile.add(0, count(tile.active()));
    if (sum % 3 != 0) tile.sleep();
  }

  u32 flight;
};

std::shared_ptr<const Kernel> drizzle(u32 flight = 200) {
  return model<Drizzle>().create({.seed = flight, .settings = Settings(nullptr)});
}

/// Shards that own random ranges of the wet land, cut anew for every tick.
class Cluster {
 public:
  static constexpr u32 kShards = 3;

  explicit Cluster(u32 threads) : runner_(runtime::blocking_pool(threads)) {
    cut();
    replace_shards();
  }

  TickSummary step() {
    const auto owned = owned_;
    cut();
    TickSummary summary;
    std::vector<SendBuffer> sent;
    for (u32 i = 0; i < kShards; ++i) {
      const TickPlan plan{tick_, model_, owned[i], owned_[i], [this](TileKey key) { return route(key); }, i};
      SteppedTick stepped = step_and_wait(*steppers_[i], plan, runner_);
      summary += stepped.outcome.summary;
      std::ranges::move(stepped.sent, std::back_inserter(sent));
    }
    std::ranges::shuffle(sent, random_);
    std::array<std::vector<Bytes>, kShards> tiles;
    for (const SendBuffer& buffer : sent) {
      const u32 to = buffer.destination;
      buffer.tile_bytes > 0 ? tiles[to].push_back(buffer.batches) : shards_[to]->accept_messages(buffer.weighed());
    }
    for (u32 i = 0; i < kShards; ++i) runner_.run(shards_[i]->adopt_tiles(tiles[i]));
    ++tick_;
    return summary;
  }

  std::vector<std::shared_ptr<Snapshot>> snapshots(u64 chunk_bytes) {
    std::vector<std::shared_ptr<Snapshot>> all;
    for (u32 i = 0; i < kShards; ++i) all.push_back(shards_[i]->snapshot(owned_[i], chunk_bytes));
    return all;
  }

  /// Replaces the shards by new ones, with other ranges, that go on after `tick`.
  void load(const std::vector<Snapshot::Chunk>& chunks, Tick tick) {
    std::vector<Bytes> contents;
    for (const Snapshot::Chunk& chunk : chunks) contents.push_back(chunk.batches);
    cut();
    replace_shards();
    for (u32 i = 0; i < kShards; ++i) runner_.run(shards_[i]->load(contents, owned_[i]));
    tick_ = tick + 1;
  }

 private:
  Route route(TileKey key) const {
    const auto next = std::ranges::upper_bound(cuts_, key);
    return {u32(next - cuts_.begin()) % kShards, *next};
  }

  void replace_shards() {
    for (u32 i = 0; i < kShards; ++i) {
      shards_[i] = Shard::create(model_->schema(), runner_.threads);
      steppers_[i] = ShardStepper::create(shards_[i]);
    }
  }

  void cut() {
    cuts_.clear();
    owned_ = {};
    for (TileKey from = 0; from != kEndKey; from = cuts_.back()) {
      cuts_.push_back(from < 256 ? from + 1 + random_() % 90 : kEndKey);
      owned_[(cuts_.size() - 1) % kShards].push_back({from, cuts_.back()});
    }
  }

  std::mt19937_64 random_{1};
  JobRunner runner_;
  std::shared_ptr<const Kernel> model_ = drizzle();
  std::array<std::shared_ptr<Shard>, kShards> shards_;
  std::array<std::shared_ptr<ShardStepper>, kShards> steppers_;
  std::vector<TileKey> cuts_;
  std::array<Ranges, kShards> owned_;
  Tick tick_ = 0;
};

std::vector<Snapshot::Chunk> pack(const std::vector<std::shared_ptr<Snapshot>>& snapshots) {
  std::vector<Snapshot::Chunk> chunks;
  for (const auto& snapshot : snapshots) {
    for (std::size_t n = 0; n < snapshot->chunk_count(); ++n) chunks.push_back(snapshot->pack(n));
  }
  return chunks;
}

/// What chunks say that they hold, in the form of the tally that they should match.
TickSummary sum_of(const std::vector<Snapshot::Chunk>& chunks) {
  TickSummary held;
  for (const Snapshot::Chunk& chunk : chunks) held += {.digest = chunk.digest, .sent = chunk.pending};
  return held;
}

class OnThreads : public testing::TestWithParam<u32> {};
INSTANTIATE_TEST_SUITE_P(Shard, OnThreads, testing::Values(1, 2, 7));

TEST_P(OnThreads, EveryTickIsTheReferencesWhateverMovesOrIsReloaded) {
  Reference reference(*drizzle());
  Cluster cluster(GetParam());
  TickSummary before;
  for (Tick tick = 0; tick < 60; ++tick) {
    const TickSummary summary = reference.step();
    ASSERT_EQ(cluster.step(), summary) << "tick " << tick;
    ASSERT_EQ(summary.applied, before.sent);
    ASSERT_EQ(summary.cells, summary.totals[0]);
    before = summary;
    if (tick % 7 != 0) continue;
    const std::vector<Snapshot::Chunk> chunks = pack(cluster.snapshots(1));
    ASSERT_EQ(sum_of(chunks), (TickSummary{.digest = summary.digest, .sent = summary.sent}));
    cluster.load(chunks, tick);
  }
  EXPECT_GT(before.cells, 500);
}

TEST_P(OnThreads, ASnapshotKeepsItsTickWhileItIsPackedBesideLaterTicks) {
  Reference reference(*drizzle());
  std::vector<TickSummary> expected(64);
  std::ranges::generate(expected, [&] { return reference.step(); });
  Cluster cluster(GetParam());
  for (Tick tick = 0; tick < 60; ++tick) {
    ASSERT_EQ(cluster.step(), expected[tick]);
    const auto snapshots = cluster.snapshots(200 * KiB);
    // In turn, the chunks are packed at the same time as the next ticks, and only after them.
    auto packed = std::async(tick % 2 == 0 ? std::launch::async : std::launch::deferred, pack, snapshots);
    for (Tick later = tick + 1; later <= tick + 3; ++later) ASSERT_EQ(cluster.step(), expected[later]);
    const std::vector<Snapshot::Chunk> chunks = packed.get();
    ASSERT_EQ(sum_of(chunks), (TickSummary{.digest = expected[tick].digest, .sent = expected[tick].sent}));
    for (const Snapshot::Chunk& chunk : chunks) ASSERT_LE(chunk.batches.size(), 400 * KiB);
    cluster.load(chunks, tick);
  }
}

struct OneShard : testing::Test, Router {
  Route route(TileKey /*key*/) const override { return {0, kEndKey}; }
  void send(SendBuffer buffer) override { buffers.push_back(std::move(buffer.batches)); }

  TickOutcome step(TickPlan plan) { return step_and_wait(*stepper, std::move(plan)).outcome; }

  std::shared_ptr<const Kernel> model = drizzle();
  std::shared_ptr<Shard> shard = Shard::create(model->schema(), 1);
  std::shared_ptr<ShardStepper> stepper = ShardStepper::create(shard);
  std::vector<Bytes> buffers;
};

TEST_F(OneShard, RefusesMessagesForKeysThatItDoesNotOwn) {
  ASSERT_GT(step({0, model}).summary.sent.count, 0);
  const Ranges first_tile{{0, 1}};
  EXPECT_THROW(step({1, model, first_tile, first_tile}), Violation);
}

TEST_F(OneShard, RefusesATileTwiceOrDamaged) {
  step({0, model});
  const Bytes state = copy_range(*shard).batches;
  EXPECT_THROW(run_inline(shard->load({state}, {kAllKeys})), Violation);

  Buffer damaged;
  damaged.append(state.span());
  damaged.data()[shard->tiles().sizes().whole() / 2] ^= std::byte{1};
  EXPECT_THROW(load_range(model->schema(), damaged.share()), Violation);
}

TEST_F(OneShard, RefusesAMovedTileTwiceOrDamaged) {
  const SteppedTick stepped = step_and_wait(*stepper, {.tick = 0, .model = model, .owned_next = {}, .self = 1});
  const Bytes tile = std::ranges::max(stepped.sent, {}, &SendBuffer::tile_bytes).batches;
  const auto adopt = [&](std::vector<Bytes> tiles) {
    run_inline(Shard::create(model->schema(), 1)->adopt_tiles(std::move(tiles)));
  };
  adopt({tile});
  EXPECT_THROW(adopt({tile, tile}), Violation);

  Buffer damaged;
  damaged.append(tile.span());
  damaged.data()[tile.size() / 2] ^= std::byte{1};
  EXPECT_THROW(adopt({damaged.share()}), Violation);
}

/// Each of its tiles sends one message to each of 20,000 blocks.
struct Scatter : Drizzle {
  using Drizzle::Drizzle;
  static u32 reach() { return kMapSide / 2; }
  static bool ignites(Square square, Tick /*tick*/) { return square.x < 3 * kTileSide && square.y == 0; }
  static void step(Tile<Scatter>& tile) {
    for (u32 block = 0; block < 20'000; ++block) tile.send(Point{block * kBlockSide, 0}, Far{});
  }
};

TEST_F(OneShard, AFullOutboxIsSentBeforeTheNextTileIsStepped) {
  model = tickgrid::model<Scatter>().create({.settings = Settings(nullptr)});
  shard = Shard::create(model->schema(), 1);
  const SteppedTick stepped = step_and_wait(*ShardStepper::create(shard), {.tick = 0, .model = model, .self = 1});
  u64 messages = 0;
  for (const SendBuffer& buffer : stepped.sent) {
    const u64 count = shard->format().measure(buffer.batches.span()).messages;
    EXPECT_LE(count, 20'000);
    messages += count;
  }
  EXPECT_EQ(messages, 60'000);
  EXPECT_LE(stepped.sent.size(), 12);
}

TEST_F(OneShard, SaysWhichTilesATickWouldMakeIfTheyDoNotFit) {
  const TickOutcome outcome = step({.tick = 0, .model = model, .most_tile_bytes = [](u64) { return 1; }});
  EXPECT_TRUE(outcome.overflowed);
  EXPECT_THAT(outcome.made, testing::ElementsAre(testing::Field(&Growth::key, 0)));
  EXPECT_EQ(shard->tiles().bytes(), 0);
}

TEST_F(OneShard, OverflowsIfItsMessagesDoNotFit) {
  EXPECT_TRUE(step({.tick = 0, .model = model, .most_sent_bytes = [](u64) { return 1; }}).overflowed);
  EXPECT_EQ(shard->inbox().bytes(), 0);
}

TEST_F(OneShard, MessagesForVeryManyBlocksDoNotWaitInTheirBuckets) {
  Schema schema = model->schema();
  schema.reach = kMapSide / 2;
  const BatchFormat format(schema);
  MessagePool pool(1);
  Outbox outbox(format, *this, pool);
  TileStep step;
  for (u32 block = 0; block < 20'000; ++block)
    step.sent_messages.insert(step.sent_messages.end(), {block * kBlockSide, 0, 1, 2, 3});
  step.sent_words = step.sent_messages.size();
  outbox.post_cell_messages(step);
  const auto messages_sent = [&] {
    u64 count = 0;
    for (const Bytes& buffer : buffers) count += format.measure(buffer.span()).messages;
    return count;
  };
  EXPECT_GE(messages_sent(), 16'384);
  for (Bundle& bundle : pool.drain(outbox.take_all())) outbox.send(std::move(bundle));
  EXPECT_EQ(messages_sent(), 20'000);
  EXPECT_EQ(outbox.take_ledger().count, 20'000);
}

TEST(Shard, RefusesAMessageThatFliesBeyondTheReach) {
  Reference reference(*drizzle(5000));
  const auto run = [&] {
    for (int tick = 0; tick < 20; ++tick) reference.step();
  };
  EXPECT_THAT(run, testing::ThrowsMessage<Violation>(testing::HasSubstr("beyond the model's reach of 200")));
}

TEST(Tiles, CompactingKeepsEveryTileAndFreesTheHoles) {
  Tiles tiles(drizzle()->schema(), 1);
  Tiles::Writer& writer = tiles.writer(0);
  std::vector<TileRecord*> made;
  for (TileKey key = 0; key < 300; ++key) {
    TileRecord& tile = *made.emplace_back(&writer.make(key));
    tile.active[0] = key + 1;
    writer.measure(tile);
    writer.check_in(tile, nullptr);
  }
  tiles.commit();
  for (TileRecord* tile : made) {
    if (tile->key % 10 == 9) continue;
    writer.check_out(*tile);
    writer.drop(*tile, tiles.find(block_of(tile->key)));
  }
  tiles.commit();
  const TickSummary sum = tiles.sum();
  for (std::vector<TileRecord*> moving; !(moving = tiles.begin_compaction()).empty();) {
    for (TileRecord* tile : moving) writer.relocate(*tile);
  }

  TickSummary found;
  std::set<std::uintptr_t> huge_pages;
  tiles.for_each(kAllKeys, [&](const TileRecord& tile) {
    EXPECT_EQ(tile.active[0], tile.key + 1);
    found += share_of(tile);
    huge_pages.insert(reinterpret_cast<std::uintptr_t>(&tile) / kHugePageBytes);
  });
  EXPECT_EQ(found, sum);
  EXPECT_EQ(tiles.bytes(), 30 * tiles.sizes().whole());
  EXPECT_LE(huge_pages.size(), 2);
}

}  // namespace
}  // namespace tickgrid::grid
