#include "protocol/gateway/archive_reader.hpp"

#include <gmock/gmock.h>

namespace tickgrid::protocol::gateway {
namespace {

/// An archive of the ticks through 99 on three stores, of which those that the log lists deny having it.
std::vector<std::pair<RequestId, Tick>> skipped_with(u32 listed_stores) {
  const ChunkName name{ChunkName::Kind::archive, LogIndex{20}};
  RunMetadata metadata;
  metadata.archives.push_back({{name, 1, 1, {StoreId{0}, StoreId{1}, StoreId{2}}}, 99});
  for (u32 id = 0; id < 3; ++id)
    (id < listed_stores ? metadata.stores : metadata.absent_stores).push_back({StoreId{id}, std::to_string(id)});

  ArchiveReader reader("machine");
  Answers answers;
  Instant now{1h};
  reader.ask(now, RequestId{1}, Tick{0}, answers, true);
  for (const Instant end = now + 2s; now < end; now += 10ms) {
    Effects effects;
    reader.advance(now, metadata, effects, answers);
    for (const Send& send : effects.sends)
      reader.fetcher().handle(now, ChunkMissing{name, StoreId(std::stoi(send.to))});
  }
  return reader.take_skipping();
}

TEST(ArchiveReader, SkipsAnArchiveThatAllItsStoresHaveLost) {
  EXPECT_THAT(skipped_with(3), testing::ElementsAre(std::pair(RequestId{1}, Tick{100})));
}

TEST(ArchiveReader, WaitsForAStoreThatIsOnlyAway) {
  for (const u32 listed_stores : {0, 2}) EXPECT_TRUE(skipped_with(listed_stores).empty());
}

}  // namespace
}  // namespace tickgrid::protocol::gateway
