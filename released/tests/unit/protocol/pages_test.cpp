// Imported pages, from an import's records to a worker's cache.
#include <gmock/gmock.h>

#include <numeric>

#include "protocol/worker/page_fetcher.hpp"
#include "protocol/worker/page_mirror.hpp"
#include "tickgrid/random.hpp"
#include "unit/protocol/jobs.hpp"

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using Numbers = std::vector<PageNumber>;

constexpr PageNumber kPages = 40;
constexpr u32 kPageBytes = 800;

/// Each page starts with its number, and does not compress.
grid::ImportFiles sample_files() {
  Buffer records;
  records.append_value(u64{0});
  for (PageNumber number = 0; number < kPages; ++number) {
    records.append_value(kPageBytes);
    records.append_value(u64{number});
    Random random(number, {}, 0);
    for (u32 bytes = sizeof(u64); bytes < kPageBytes; bytes += sizeof(u64)) records.append_value(random.bits());
  }
  return grid::pack_import("sample", records.span());
}

/// Every square needs the same pages.
struct ModelWithPages final : Kernel {
  explicit ModelWithPages(Numbers its_numbers) : numbers(std::move(its_numbers)) {}

  std::unique_ptr<Kernel> clone() const override { return std::make_unique<ModelWithPages>(numbers); }
  Numbers pages(Square) const override { return numbers; }

  MOCK_METHOD(const Schema&, schema, (), (const, override));
  MOCK_METHOD(Description, describe, (), (const, override));
  MOCK_METHOD(std::optional<IgnitionSite>, add_input, (const Settings&, Tick), (override));
  MOCK_METHOD(bool, ignites, (Square, Tick), (override));
  MOCK_METHOD(bool, habitable, (Square, Tick), (override));
  MOCK_METHOD(void, step, (TileStep&), (override));

  Numbers numbers;
};

struct FetchingPages : testing::Test {
  FetchingPages() : cache(index_only(), 5 * kPageBytes + 200), fetcher(cache, {"a", "b"}, effects) {}

  static std::shared_ptr<grid::PagedFile> index_only() {
    return std::make_shared<grid::PagedFile>(grid::ImportFiles{"", sample_files().index});
  }

  /// Lets the fetcher send its next request, and returns to whom.
  Address ask() {
    effects = {};
    wake = fetcher.advance(now);
    if (effects.sends.empty()) return "";
    asked = std::get<PageRequest>(effects.sends.at(0).message).numbers;
    return effects.sends[0].to;
  }
  /// As a step does: whether these can be read, and if not they are required.
  bool hold(const Numbers& numbers) {
    reader.use(index_only(), cache.contents());
    if (reader.can_read(numbers)) return true;
    fetcher.require({numbers, numbers.size()});
    return false;
  }
  void answer() {
    for (const PageNumber number : asked) fetcher.handle({number, holder.packed(number)});
  }

  grid::PagedFile holder{sample_files()};
  Effects effects;
  grid::PageCache cache;
  PageFetcher fetcher;
  grid::PageReader reader;
  Instant now;
  Instant wake;
  Numbers asked;
};

TEST_F(FetchingPages, AsksForWhatIsNeededFirstAndNoMoreThanFits) {
  EXPECT_FALSE(hold(Numbers{3}));
  fetcher.require({{3, 1, 2, 2, 3, 4, 5, 6, 7}, 1});
  EXPECT_EQ(ask(), "a");
  EXPECT_THAT(asked, ElementsAre(3, 1, 2, 4, 5));
  answer();
  EXPECT_TRUE(hold(Numbers{3, 5}));
  EXPECT_EQ(read_value<u64>(reader.page(5).data()), 5);
  EXPECT_THROW(reader.page(6), Violation);
  EXPECT_EQ(ask(), "");
  EXPECT_EQ(wake, kNever);
}

TEST_F(FetchingPages, WhatAStepLacksGoesFirstAndThePrefetchThenGoesOn) {
  const auto prefetch = [this] {
    fetcher.prefetch(std::make_shared<ModelWithPages>(Numbers{1, 2, 2, 3, 4, 5, 6, 7}), {TileKey{0}});
    run_jobs(effects, fetcher);
  };
  prefetch();
  EXPECT_FALSE(hold(Numbers{3}));
  EXPECT_EQ(ask(), "a");
  EXPECT_THAT(asked, ElementsAre(3));
  answer();
  // The tick can now end, and it ends with the same blocks as the one before.
  prefetch();
  EXPECT_EQ(ask(), "a");
  EXPECT_THAT(asked, ElementsAre(1, 2, 4, 5));
  answer();
  EXPECT_TRUE(hold(Numbers{1, 2, 3, 4, 5}));
  EXPECT_THROW(reader.page(6), Violation);
  EXPECT_EQ(ask(), "");
  EXPECT_EQ(wake, kNever);
}

TEST_F(FetchingPages, WhatOneBlockRequiresMayOverrunTheBudget) {
  fetcher.require({{0, 1, 2, 3, 4, 5, 6, 7, 8}, 7});
  ask();
  EXPECT_THAT(asked, ElementsAre(0, 1, 2, 3, 4, 5, 6));
}

TEST_F(FetchingPages, StaysWithinItsBudgetAsTheFireMoves) {
  for (PageNumber first = 0; first + 2 < kPages; ++first) {
    const Numbers needed{first, first + 1, first + 2};
    ASSERT_FALSE(hold(needed));
    ask();
    answer();
    ASSERT_TRUE(hold(needed));
    ASSERT_LE(cache.bytes(), 5 * kPageBytes + 200);
  }
}

TEST_F(FetchingPages, TurnsToAnotherHolderAfterSilenceOrDamage) {
  hold(Numbers{7});
  EXPECT_EQ(ask(), "a");
  EXPECT_EQ(ask(), "");
  now = wake;
  EXPECT_EQ(ask(), "b");
  fetcher.handle({7, holder.packed(8)});
  fetcher.handle({7, {}});
  EXPECT_FALSE(hold(Numbers{7}));
  now = wake;
  EXPECT_EQ(ask(), "a");
  answer();
  EXPECT_TRUE(hold(Numbers{7}));
}

/// Workers that all want every page, and a coordinator. Messages take no time.
struct ManyReaders : testing::Test {
  static constexpr u32 kWorkers = 1000;

  struct Reader {
    Reader(const std::shared_ptr<grid::PagedFile>& index, const Roster& roster, WorkerId id)
        : cache(index, MiB),
          fetcher(cache, {"coordinator"}, effects,
                  [&roster, id](PageNumber page) { return mirrors_of(page, roster, id); }),
          mirror(index, 3 * kPageBytes, effects) {}

    Effects effects;
    grid::PageCache cache;
    PageFetcher fetcher;
    PageMirror mirror;
  };

  ManyReaders() {
    Numbers all(kPages);
    std::iota(all.begin(), all.end(), 0);
    const auto index = FetchingPages::index_only();
    for (u32 id = 0; id < kWorkers; ++id) {
      roster.push_back({.id = WorkerId{id}, .address = std::to_string(id)});
      readers.try_emplace(roster.back().address, index, roster, WorkerId{id})
          .first->second.fetcher.require({all, kPages});
    }
  }

  void deliver(const Address& from, const Send& send) {
    const auto* request = std::get_if<PageRequest>(&send.message);
    if (send.to == "coordinator") {
      for (const PageNumber number : request->numbers)
        deliver(send.to, {.to = from, .message = PageReply{number, file.packed(number)}});
    } else if (readers.contains(send.to) && request != nullptr) {
      readers.at(send.to).mirror.handle(now, from, *request);
    } else if (readers.contains(send.to)) {
      ++pages_sent[from];
      readers.at(send.to).mirror.handle(std::get<PageReply>(send.message));
      readers.at(send.to).fetcher.handle(std::get<PageReply>(send.message));
    }
  }

  /// Returns how many workers still lack a page once nothing more is sent.
  std::size_t settle() {
    for (bool is_busy = true; std::exchange(is_busy, false);) {
      for (auto& [address, reader] : readers) {
        reader.fetcher.advance(now);
        is_busy |= !reader.effects.sends.empty();
        for (const Send& send : std::exchange(reader.effects.sends, {})) deliver(address, send);
      }
    }
    return std::ranges::count_if(readers, [](const auto& reader) { return !reader.second.cache.wanted().empty(); });
  }

  grid::PagedFile file{sample_files()};
  Roster roster;
  std::map<Address, Reader> readers;
  std::map<Address, u32> pages_sent;
  Instant now;
};

TEST_F(ManyReaders, ACoordinatorSendsEachPageOnlyAFewTimes) {
  EXPECT_EQ(settle(), 0);
  EXPECT_LE(pages_sent["coordinator"], 3 * kPages);
  for (const auto& [sender, pages] : pages_sent) EXPECT_LT(pages, kWorkers * kPages / 100) << sender;
}

TEST_F(ManyReaders, ThoseWhoseMirrorsAreDeadTurnToACoordinator) {
  for (u32 id = 0; id < kWorkers; id += 20) readers.erase(std::to_string(id));
  EXPECT_GT(settle(), 0);
  // Each of a worker's three requests may have to time out.
  for (int timeouts = 0; timeouts < 3; ++timeouts) {
    now += kFirstPageTimeout;
    settle();
  }
  EXPECT_EQ(settle(), 0);
  EXPECT_LT(pages_sent["coordinator"], kWorkers * kPages / 5);
}

TEST(PagedFile, RefusesDamage) {
  grid::ImportFiles flipped = sample_files();
  flipped.index.back() ^= 1;
  EXPECT_THROW(grid::PagedFile{flipped}, UserError);
  grid::ImportFiles cut = sample_files();
  cut.pages = cut.pages.slice(0, 100);
  EXPECT_THROW(grid::PagedFile{cut}, UserError);
  EXPECT_THROW(grid::pack_import("", Bytes::copy_of("\x09\x01\x01\x01").span()), UserError);
}

}  // namespace
}  // namespace tickgrid::protocol
