#include "protocol/coordinator/durability/failure_domains.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

std::vector<StoreLocation> stores_of(u32 lasting, u32 others) {
  std::vector<StoreLocation> stores(lasting + others);
  for (u32 id = 0; id < stores.size(); ++id) stores[id] = {StoreId{id}, "", std::to_string(id), id < lasting};
  return stores;
}

void expect_three_domains_and_every_store(const std::vector<StoreLocation>& stores, u32 rotation) {
  std::set<StoreId> used;
  for (const Copyset& copyset : spread_copysets(stores, rotation)) {
    std::set<std::string_view> domains;
    for (const StoreLocation& store : copyset) {
      domains.insert(failure_domain(store));
      used.insert(store.id);
    }
    EXPECT_EQ(domains.size(), kCopies);
    EXPECT_GE(std::ranges::count_if(copyset, &StoreLocation::is_lasting), 2);
  }
  EXPECT_EQ(used.size(), stores.size());
}

TEST(Placement, EveryStoreIsUsedAndEveryQuorumHasALastingOne) {
  for (u32 lasting = 2; lasting < 14; ++lasting) {
    for (u32 others = lasting == 2 ? 1 : 0; others < 14; ++others) {
      for (const u32 rotation : {0U, 1U, 5U})
        expect_three_domains_and_every_store(stores_of(lasting, others), rotation);
    }
  }
}

TEST(Placement, NoThirdOfTheListInARowHoldsAWholeCopyset) {
  for (u32 count = 5; count < 40; ++count) {
    for (u32 rotation = 0; rotation < 4; ++rotation) {
      for (const Copyset& copyset : spread_copysets(stores_of(count, 0), rotation)) {
        const auto [first, last] = std::ranges::minmax(copyset, {}, &StoreLocation::id);
        EXPECT_GT(raw(last.id) - raw(first.id), count / 3);
      }
    }
  }
}

}  // namespace
}  // namespace tickgrid::protocol
