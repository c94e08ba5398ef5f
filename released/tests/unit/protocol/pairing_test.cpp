#include "protocol/coordinator/recovery/pairing.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

Roster workers_on(u32 machines, u32 workers_each, u32 zones) {
  Roster workers;
  for (u32 id = 0; id < machines * workers_each; ++id) {
    const u32 machine = id / workers_each;
    workers.push_back({.id = WorkerId{id},
                       .machine = fmt::format("m{}", machine),
                       .zone = zones > 0 ? fmt::format("z{}", machine % zones) : ""});
  }
  return workers;
}

TEST(Pairing, MakesAsManyPairsAsThereCanBeEachOfTwoFailureDomains) {
  for (u64 seed = 0; seed < 200; ++seed) {
    Roster workers = workers_on(1 + seed % 9, 1 + seed % 4, seed % 5);
    std::erase_if(workers, [&](const Member& worker) { return hash_pair(seed, raw(worker.id)) % 3 == 0; });
    const Roster roster = make_pairs(workers, SIZE_MAX, Epoch{1}, {});
    EXPECT_EQ(roster.size(), 2 * most_pairs(workers));
    for (const ReplicaSet& shard : replica_sets_of(roster))
      EXPECT_NE(shard.members.at(0)->failure_domain(), shard.members.at(1)->failure_domain());
  }
}

TEST(Pairing, AMachineHasAllItsPartnersOnOneOther) {
  for (const u32 zones : {0, 2}) {
    const Roster roster = make_pairs(workers_on(20, 5, zones), SIZE_MAX, Epoch{1}, {});
    std::set<std::pair<std::string, std::string>> machines;
    for (const ReplicaSet& shard : replica_sets_of(roster))
      machines.emplace(shard.members.at(0)->machine, shard.members.at(1)->machine);
    EXPECT_EQ(machines.size(), 10);
  }
}

TEST(Pairing, TheSurvivorsOfAZoneCanPairWithEachOther) {
  for (const u32 zones : {3, 4, 5, 6}) {
    for (const u32 machines_each : {1, 12}) {
      const Roster roster = make_pairs(workers_on(zones * machines_each, 12, zones), SIZE_MAX, Epoch{1}, {});
      std::map<std::string, Roster> survivors;
      for (const ReplicaSet& shard : replica_sets_of(roster)) {
        for (const Member* lost : shard.members) survivors[lost->zone].push_back(*shard.partner_of(lost->id));
      }
      ASSERT_EQ(survivors.size(), zones);
      for (const auto& [zone, left] : survivors)
        EXPECT_EQ(most_pairs(left), 6 * machines_each) << zone << " of " << zones;
    }
  }
}

TEST(Pairing, ASurvivorsShardKeepsItsIdWhenItsFirstWorkerJoinsAgain) {
  ShardIds ids;
  ids.reserve({{.id = WorkerId{7}, .shard = ShardId{0}}});
  EXPECT_NE(make_pairs(workers_on(2, 1, 0), 1, Epoch{2}, ids).at(0).shard, ShardId{0});
}

}  // namespace
}  // namespace tickgrid::protocol
