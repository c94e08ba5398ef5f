// A crew loads a lost shard from the two stores that are left. All times are simulated.
#include <algorithm>

#include "protocol/transfer/fetcher.hpp"
#include "unit/protocol/store/fixtures.hpp"

namespace tickgrid::store_test {
namespace {

constexpr u32 kCrew = 16;
constexpr u64 kChunkBytes = 40'000;

/// The time that the load takes, over the least that both links together allow.
double load_time(u32 chunks_each, std::array<i64, 2> bytes_per_s) {
  const Instant began{1h};
  std::vector<Chunk> chunks;
  std::deque<Fetcher> crew;
  for (u32 part = 0; part < kCrew * chunks_each; ++part) {
    if (part % chunks_each == 0) crew.emplace_back("elsewhere", Fetcher::Urgency::urgent);
    std::string contents = std::to_string(part);
    contents.resize(kChunkBytes);
    chunks.emplace_back(contents).ref.name.part = part;
    crew.back().want(chunks.back().ref, kStores);
    crew.back().suspect(began, kStores[2].id);
  }
  Instant now = began;
  std::array link_free_at{began, began};
  std::multimap<Instant, ChunkPart> flying;
  const auto advance = [&](Fetcher& member) {
    Effects effects;
    member.take_fetched();
    member.advance(now, effects);
    for (const Send& send : effects.sends) {
      const auto& request = std::get<ChunkRequest>(send.message);
      const std::size_t link = send.to == kStores[0].address ? 0 : 1;
      link_free_at[link] = std::max(link_free_at[link], now) + Duration(1s) * i64(request.length) / bytes_per_s[link];
      flying.emplace(link_free_at[link],
                     chunks[request.name.part].part(request.offset, request.offset + request.length));
    }
  };
  std::ranges::for_each(crew, advance);
  while (!flying.empty()) {
    const auto arrival = flying.extract(flying.begin());
    Fetcher& member = crew[arrival.mapped().name.part / chunks_each];
    now = arrival.key();
    member.handle(now, arrival.mapped());
    advance(member);
  }
  EXPECT_TRUE(std::ranges::none_of(crew, &Fetcher::busy));
  return in_ms(now - began) / 1000 * double(bytes_per_s[0] + bytes_per_s[1]) / double(chunks.size() * kChunkBytes);
}

TEST(Load, TakesMoreFromTheQuickerStore) {
  EXPECT_LT(load_time(5, {1'300'000, 4'000'000}), 1.6);
  EXPECT_LT(load_time(20, {1'300'000, 4'000'000}), 1.25);
}

TEST(Load, KeepsTwoEqualStoresBusy) { EXPECT_LT(load_time(5, {4'000'000, 4'000'000}), 1.1); }

}  // namespace
}  // namespace tickgrid::store_test
