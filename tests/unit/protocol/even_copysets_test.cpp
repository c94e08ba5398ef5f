#include "protocol/coordinator/durability/even_copysets.hpp"

#include <gtest/gtest.h>

#include "protocol/coordinator/durability/failure_domains.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::protocol {
namespace {

class EvenCopysets : public testing::Test {
 protected:
  void make_machines(u32 count) {
    stores.clear();
    rules.writing.clear();
    for (u32 id = 0; id < count; ++id) stores.push_back({StoreId{id}, "", std::to_string(id)});
    for (const StoreLocation& store : stores) rules.writing.insert(store.machine);
  }

  int most_received(std::vector<Copyset> copysets) const {
    return std::ranges::max(parts_received(std::move(copysets)));
  }

  /// How many parts each store receives from other machines.
  std::vector<int> parts_received(std::vector<Copyset> copysets) const {
    CheckpointOrder order{.copysets = std::move(copysets)};
    for (const StoreLocation& store : stores) order.writers.push_back(WorkerId{raw(store.id)});
    std::vector<int> received(stores.size());
    for (const StoreLocation& own : stores) {
      const Copyset& copyset = order.copyset_of({.id = WorkerId{raw(own.id)}, .machine = own.machine});
      std::set<StoreId> distinct;
      for (const StoreLocation& store : copyset) {
        distinct.insert(store.id);
        received[raw(store.id)] += store.id != own.id ? 1 : 0;
      }
      EXPECT_TRUE(distinct.size() == kCopies && distinct.contains(own.id));
      EXPECT_GE(raw(*distinct.rbegin()) - raw(*distinct.begin()), stores.size() / 3) << "too close in the list";
    }
    return received;
  }

  std::vector<StoreLocation> stores;
  EvenCopysetRules rules{.are_alike = [](const auto&, const auto&) { return true; },
                         .may_share = [](const auto& one, const auto& other) { return one.id != other.id; }};
};

TEST_F(EvenCopysets, GiveEveryStoreTwoOtherMachinesPartsWithAFewMoreCopysets) {
  for (u32 count = 7; count < 90; ++count) {
    make_machines(count);
    for (const u32 rotation : {0U, 1U, 2U}) {
      const std::vector<Copyset> dealt = spread_copysets(stores, rotation);
      const std::vector<Copyset> even = even_out(dealt, rules);
      EXPECT_EQ(most_received(dealt) > 2, count % 3 != 0) << count;
      EXPECT_LE(most_received(even), rotation == 0 ? 2 : 3) << count << " stores, rotation " << rotation;
      EXPECT_LE(even.size(), dealt.size() + (count % 3 == 0 ? 0 : 4));
    }
  }
}

TEST_F(EvenCopysets, GiveAStarvedMachineNoOtherMachinesPart) {
  for (u32 count = 32; count < 90; ++count) {
    make_machines(count);
    rules.starved = {"0", "4", "5", "17", "21", "31"};
    const std::vector<Copyset> dealt = spread_copysets(stores, 0);
    const std::vector<int> received = parts_received(even_out(dealt, rules));
    for (const StoreLocation& store : stores)
      EXPECT_LE(received[raw(store.id)], rules.starved.contains(store.machine) ? 0 : 3)
          << count << ", " << store.machine;
  }
}

TEST_F(EvenCopysets, AreNotMadeAgainstTheRulesOrForWritersThatHaveNoStores) {
  make_machines(8);
  const std::vector<Copyset> dealt = spread_copysets(stores, 0);
  EvenCopysetRules unlike = rules;
  unlike.are_alike = [](const auto&, const auto&) { return false; };
  EXPECT_EQ(even_out(dealt, unlike), dealt);
  EvenCopysetRules apart = rules;
  apart.may_share = [](const auto&, const auto&) { return false; };
  EXPECT_EQ(even_out(dealt, apart), dealt);
  rules.writing = {"0", "2", "4", "5", "7", "a", "b", "c", "d", "e"};
  EXPECT_EQ(even_out(dealt, rules), dealt);
}

}  // namespace
}  // namespace tickgrid::protocol
