#include "grid/shard.hpp"

#include <gmock/gmock.h>

#include <random>

#include "grid/outbox.hpp"
#include "grid/reference.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid {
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

std::unique_ptr<Kernel> drizzle(u32 flight = 200) {
  return model<Drizzle>().create({.seed = flight, .settings = Settings(nullptr)});
}

Instant no_time() { return {}; }

/// Shards that own random ranges of the wet land, cut anew for every tick.
class Cluster : public Carrier {
 public:
  static constexpr u32 kShards = 3;

  Cluster() {
    for (auto& shard : shards_) shard = std::make_unique<Shard>(*kernel_, no_time);
    cut();
  }

  Tally step() {
    const auto owned = owned_;
    cut();
    Tally tally;
    for (u32 i = 0; i < kShards; ++i) {
      shards_[i]->begin({tick_, owned[i], owned_[i]});
      std::optional<TickOutcome> outcome;
      while (!outcome) outcome = shards_[i]->step_until(no_time(), *this);
      tally += outcome->tally;
    }
    std::ranges::shuffle(sacks_, random_);
    for (const Sack& sack : std::exchange(sacks_, {})) shards_[sack.destination]->accept(sack.parcels);
    ++tick_;
    return tally;
  }

  /// Replaces the shards by new ones, with other ranges, from small snapshots. Returns what those say that they hold.
  Tally save_and_load() {
    std::vector<Snapshot> snapshots;
    for (u32 i = 0; i < kShards; ++i) {
      for (Range left : owned_[i]) {
        for (; !left.empty(); left.from = snapshots.back().range.end)
          snapshots.push_back(shards_[i]->snapshot(left, 1));
      }
    }
    cut();
    for (u32 i = 0; i < kShards; ++i) {
      shards_[i] = std::make_unique<Shard>(*kernel_, no_time);
      for (const Snapshot& snapshot : snapshots) shards_[i]->load(snapshot.parcels, owned_[i]);
    }
    Tally held;
    for (const Snapshot& snapshot : snapshots) held += {.digest = snapshot.digest, .sent = snapshot.pending};
    return held;
  }

  Route route(TileKey key) const override {
    const auto next = std::ranges::upper_bound(cuts_, key);
    return {u32(next - cuts_.begin()) % kShards, *next};
  }
  void carry(Sack sack) override { sacks_.push_back(std::move(sack)); }

 private:
  void cut() {
    cuts_.clear();
    owned_ = {};
    for (TileKey from = 0; from != kEndKey; from = cuts_.back()) {
      cuts_.push_back(from < 256 ? from + 1 + random_() % 90 : kEndKey);
      owned_[(cuts_.size() - 1) % kShards].push_back({from, cuts_.back()});
    }
  }

  std::mt19937_64 random_{1};
  std::unique_ptr<Kernel> kernel_ = drizzle();
  std::array<std::unique_ptr<Shard>, kShards> shards_;
  std::vector<TileKey> cuts_;
  std::array<Ranges, kShards> owned_;
  std::vector<Sack> sacks_;
  Tick tick_ = 0;
};

TEST(Shard, EveryTickIsTheReferencesWhateverMovesOrIsReloaded) {
  Reference reference(*drizzle());
  Cluster cluster;
  Tally before;
  for (Tick tick = 0; tick < 60; ++tick) {
    const Tally tally = reference.step();
    ASSERT_EQ(cluster.step(), tally) << "tick " << tick;
    ASSERT_EQ(tally.applied, before.sent);
    ASSERT_EQ(tally.cells, tally.totals[0]);
    before = tally;
    if (tick % 7 != 0) continue;
    ASSERT_EQ(cluster.save_and_load(), (Tally{.digest = tally.digest, .sent = tally.sent}));
  }
  EXPECT_GT(before.cells, 500);
}

struct OneShard : testing::Test, Carrier {
  Route route(TileKey /*key*/) const override { return {0, kEndKey}; }
  void carry(Sack sack) override { sacks.push_back(std::move(sack.parcels)); }

  TickOutcome step(TickPlan plan) {
    for (const Bytes& parcels : std::exchange(sacks, {})) shard.accept(parcels);
    shard.begin(std::move(plan));
    return shard.step_until(kNever, *this).value();
  }

  std::unique_ptr<Kernel> kernel = drizzle();
  Shard shard{*kernel, no_time};
  std::vector<Bytes> sacks;
  const Ranges all{kAllKeys};
};

TEST_F(OneShard, RefusesMailForKeysThatItDoesNotOwn) {
  ASSERT_GT(step({0, all, all}).tally.sent.count, 0);
  const Ranges first_tile{{0, 1}};
  EXPECT_THROW(step({1, first_tile, first_tile}), Violation);
}

TEST_F(OneShard, RefusesATileTwiceOrDamaged) {
  step({0, all, all});
  const Bytes tile = shard.snapshot(kAllKeys, MiB).parcels;
  EXPECT_THROW(shard.accept(tile), Violation);

  Buffer damaged;
  damaged.append(tile.span());
  damaged.data()[tile.size() / 2] ^= std::byte{1};
  EXPECT_THROW(Shard(*kernel, no_time).accept(damaged.share()), Violation);
}

TEST_F(OneShard, SaysWhichTilesATickWouldMakeIfTheyDoNotFit) {
  shard.limit_tiles(1);
  EXPECT_TRUE(step({0, all, all}).overflowed);
  EXPECT_THAT(shard.made(), testing::ElementsAre(0));
  EXPECT_EQ(shard.tiles().bytes(), 0);
}

TEST_F(OneShard, MailForVeryManyBlocksDoesNotWaitInItsBuckets) {
  Schema schema = kernel->schema();
  schema.reach = kMapSide / 2;
  const ParcelFormat format(schema);
  Outbox outbox(format);
  TileStep step;
  for (u32 block = 0; block < 20'000; ++block)
    step.far_sent.insert(step.far_sent.end(), {block * kBlockSide, 0, 1, 2, 3});
  step.far_sent_words = step.far_sent.size();
  outbox.post_letters(step);
  outbox.shed_buckets(*this);
  ASSERT_EQ(sacks.size(), 1);
  EXPECT_EQ(format.messages_in(sacks[0].span()), 20'000);
  EXPECT_EQ(outbox.close_tick().count, 20'000);
}

TEST(Shard, RefusesAMessageThatFliesBeyondTheReach) {
  Reference reference(*drizzle(5000));
  const auto run = [&] {
    for (int tick = 0; tick < 20; ++tick) reference.step();
  };
  EXPECT_THAT(run, testing::ThrowsMessage<Violation>(testing::HasSubstr("beyond the model's reach of 200")));
}

TEST(Tiles, CompactingKeepsEveryTile) {
  const auto kernel = drizzle();
  Tiles tiles(kernel->schema());
  for (TileKey key = 0; key < 300; ++key) {
    TileRecord& tile = tiles.check_out(key);
    tile.active[0] = key + 1;
    tiles.check_in(tile);
  }
  for (TileKey key = 0; key < 300; ++key) {
    if (key % 10 != 9) tiles.drop(key);
  }
  const Tally sum = tiles.sum();
  tiles.compact();
  Tally found;
  tiles.for_each(kAllKeys, [&](const TileRecord& tile) {
    EXPECT_EQ(tile.active[0], tile.key + 1);
    found += share_of(tile);
  });
  EXPECT_EQ(found, sum);
  EXPECT_EQ(tiles.bytes(), 30 * tiles.bytes_each());
}

}  // namespace
}  // namespace tickgrid
