// A background fetch over one link. All times are simulated.
#include <deque>

#include "protocol/transfer/fetcher.hpp"
#include "unit/protocol/store/fixtures.hpp"

namespace tickgrid::store_test {
namespace {

struct Outcome {
  double seconds = 0;
  Duration longest_own_queue{};
};

/// Fetches 4 MB. From the second part on, other traffic keeps `others_queue` in front of each.
Outcome repair(i64 link_bytes_per_s, Duration others_queue = {}) {
  const Chunk chunk(std::string(4'000'000, 'x'));
  Fetcher fetcher("elsewhere", Fetcher::Urgency::background);
  fetcher.want(chunk.ref, kStores);
  const Instant began{1h};
  Instant now = began;
  Instant link_free_at = began;
  std::deque<std::pair<Instant, ChunkPart>> flying;
  Outcome outcome;
  while (fetcher.take_fetched().empty() && now < began + 10min) {
    Effects effects;
    const Instant next = fetcher.advance(now, effects);
    for (const Send& send : effects.sends) {
      const auto& request = std::get<ChunkRequest>(send.message);
      link_free_at = std::max(link_free_at, now) + Duration(1s) * i64(request.length) / link_bytes_per_s;
      outcome.longest_own_queue = std::max(outcome.longest_own_queue, link_free_at - now);
      flying.emplace_back(link_free_at + (now > began ? others_queue : 0s),
                          chunk.part(request.offset, request.offset + request.length));
    }
    now = flying.empty() ? next : std::min(next, flying.front().first);
    for (; !flying.empty() && flying.front().first <= now; flying.pop_front())
      fetcher.handle(now, flying.front().second);
  }
  outcome.seconds = in_ms(now - began) / 1000;
  return outcome;
}

TEST(Repair, GoesOnBehindTrafficThatDoesNotYield) {
  EXPECT_LT(repair(12'500'000, 200ms).seconds, 17);
  EXPECT_LT(repair(12'500'000, 1500ms).seconds, 30);
}

TEST(Repair, AddsLittleToTheQueueOfASlowLinkThatOthersFill) {
  EXPECT_LT(repair(1'000'000, 1500ms).longest_own_queue, 150ms);
}

TEST(Repair, FillsAnIdleLinkAndKeepsItsQueueShort) {
  const Outcome outcome = repair(12'500'000);
  EXPECT_LT(outcome.seconds, 0.5);
  EXPECT_LT(outcome.longest_own_queue, 25ms);
}

TEST(Repair, LeavesAStoreThatIsFarSlowerThanAnotherHasBeen) {
  for (const std::size_t quick : {0, 1}) {
    Fetcher fetcher("elsewhere", Fetcher::Urgency::background);
    Instant now{1h};
    const auto time_to_fetch = [&](Chunk chunk, std::vector<StoreId> stores) {
      chunk.ref.stores = std::move(stores);
      fetcher.want(chunk.ref, kStores);
      const Instant began = now;
      while (fetcher.take_fetched().empty() && now < began + 1min) {
        Effects effects;
        fetcher.advance(now += 1ms, effects);
        for (const Send& send : effects.sends) {
          const auto& request = std::get<ChunkRequest>(send.message);
          now += Duration(1s) * i64(request.length) / (send.to == kStores[quick].address ? 100'000'000 : 100'000);
          fetcher.handle(now, chunk.part(request.offset, request.offset + request.length));
        }
      }
      return now - began;
    };
    time_to_fetch(Chunk(std::string(2'000'000, 'x')), {kStores[quick].id});
    EXPECT_LT(time_to_fetch(Chunk(std::string(2'000'000, 'y'), 8), {kStores[0].id, kStores[1].id}), 2s);
  }
}

TEST(Repair, BuildsNoLongQueueOnAVerySlowLink) { EXPECT_LT(repair(1'000'000).longest_own_queue, 150ms); }

}  // namespace
}  // namespace tickgrid::store_test
