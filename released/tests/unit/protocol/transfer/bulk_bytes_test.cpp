// Checkpoints over simulated links, in simulated time: the figures do not depend on the machine that runs the test.
#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "protocol/store/store.hpp"
#include "protocol/transfer/uploader.hpp"
#include "world/process.hpp"

namespace tickgrid::sim {
namespace {

constexpr u64 kChunkBytes = 4'000'000;
constexpr u32 kChunks = 10;

/// Uploads one checkpoint, and meanwhile sends a small frame every 7 ms to see how long frames wait.
class Writer final : public StateMachine {
 public:
  Writer(const Timeline& timeline, u32 id, u32 sharers, const Copyset& stores, u32 chunks)
      : timeline_(timeline), uploader_(sharers, "here") {
    static const Bytes bytes = Bytes::copy_of(std::string(kChunkBytes, 'x'));
    static const u64 hash = hash_bytes(bytes.span());
    for (u32 part = 0; part < chunks; ++part)
      uploader_.add({{ChunkName::Kind::checkpoint, LogIndex{1}, WorkerId{id}, part}, kChunkBytes, hash}, bytes, stores);
  }

  void handle(Instant now, Event event) override {
    if (const auto* broken = std::get_if<LinkBroken>(&event)) uploader_.handle(now, *broken);
    if (const auto* received = std::get_if<Received>(&event))
      uploader_.handle(now, std::get<ChunkAck>(received->message));
  }

  Instant advance(Instant now) override {
    if (now >= next_frame_ && uploader_.busy()) {
      effects_.send("neighbour", Lane::tick, Frame{.tick = timeline_.now().count()});
      next_frame_ = now + 7ms;
    }
    const Instant next = uploader_.advance(now, false, effects_);
    return uploader_.busy() ? std::min(next, next_frame_) : kNever;
  }

  const Uploader& uploader() const { return uploader_; }

 private:
  const Timeline& timeline_;
  Uploader uploader_;
  Instant next_frame_ = Instant::min();
};

struct Setting {
  double node_bytes_per_s = 0;
  Duration round_trip{};
  u32 writers = 1;
  /// Of the three stores, so many are on the writers' node.
  u32 local_stores = 0;
  bool third_store_paused = false;
  bool stalls = false;
  u32 chunks = kChunks;
};

struct Outcome {
  double counted_s = 0;
  double released_s = 0;
  double median_frame_ms = 0;
  double worst_frame_ms = 0;
};

Outcome write_checkpoint(const Setting& setting) {
  World world(1, {.latency = setting.round_trip / 2, .jitter = 1ms, .node_bytes_per_s = setting.node_bytes_per_s}, {});
  std::deque<Drive> drives;
  std::deque<Process> processes;
  Copyset stores;
  for (u32 id = 0; id < kCopies; ++id) {
    stores.push_back({StoreId{id}, fmt::format("store{}", id), id < setting.local_stores ? "here" : ""});
    Drive& drive = drives.emplace_back(world.timeline, world.random);
    drive.on_change = [&drive](const std::string&, bool) { drive.overwrite({}); };  // spares the test's memory
    processes.emplace_back(world, stores[id].address, id < setting.local_stores ? 0 : id + 1, &drive)
        .start(stores[id].address, make_store({stores[id]}));
  }
  if (setting.third_store_paused) processes.back().pause(1h);

  std::vector<const Writer*> writers;
  for (u32 id = 0; id < setting.writers; ++id) {
    auto writer = std::make_unique<Writer>(world.timeline, id, setting.writers, stores, setting.chunks);
    writers.push_back(writer.get());
    Process& process = processes.emplace_back(world, fmt::format("writer{}", id), 0);
    process.start(process.name(), std::move(writer));
    if (setting.stalls) world.timeline.at(500ms, [&] { world.network.stall_links(process.endpoint(), 1, 1s); });
  }
  std::vector<double> delays_ms;
  const auto neighbour = world.network.open("neighbour", 9, [&](Event event) {
    delays_ms.push_back(
        in_ms(world.timeline.now() - Duration(std::get<Frame>(std::get<Received>(event).message).tick)));
  });

  const auto seconds_until = [&](auto done) {
    world.timeline.run_until(60s, [&] { return std::ranges::all_of(writers, done); });
    return in_ms(world.timeline.now()) / 1000;
  };
  Outcome outcome{seconds_until([](const Writer* writer) { return writer->uploader().all_durable(); }),
                  seconds_until([](const Writer* writer) { return !writer->uploader().busy(); })};
  std::ranges::sort(delays_ms);
  outcome.median_frame_ms = delays_ms[delays_ms.size() / 2];
  outcome.worst_frame_ms = delays_ms.back();
  fmt::print("counted in {:.2f} s, released in {:.2f} s; frames took {:.1f} ms, at worst {:.1f}\n", outcome.counted_s,
             outcome.released_s, outcome.median_frame_ms, outcome.worst_frame_ms);
  return outcome;
}

TEST(BulkBytes, FillASlowLinkAndKeepItsQueueShort) {
  for (const double bytes_per_s : {12.5e6, 62.5e6}) {
    const Outcome outcome = write_checkpoint({.node_bytes_per_s = bytes_per_s, .round_trip = 200us});
    EXPECT_LT(outcome.released_s, 1.2 * kCopies * kChunks * kChunkBytes / bytes_per_s);
    EXPECT_LT(outcome.worst_frame_ms, 25);
  }
}

TEST(BulkBytes, ReachTheirQuorumBeforeTheLastCopiesTakeTheLink) {
  for (const double bytes_per_s : {2.5e6, 12.5e6, 62.5e6}) {
    for (const u32 local : {0, 1}) {
      const Outcome outcome =
          write_checkpoint({.node_bytes_per_s = bytes_per_s, .round_trip = 200us, .local_stores = local});
      const double copy_s = kChunks * kChunkBytes / bytes_per_s;
      EXPECT_LT(outcome.counted_s, 1.4 * double(kQuorum - local) * copy_s);
      EXPECT_GT(outcome.released_s, double(kCopies - local) * copy_s) << "a copy was left to repair";
    }
  }
}

TEST(BulkBytes, LeaveTheLinkToTheLastChunkOfTheQuorum) {
  const Setting setting{.node_bytes_per_s = 2.5e6, .round_trip = 200us, .local_stores = 1, .chunks = 3};
  EXPECT_LT(write_checkpoint(setting).counted_s, 1.05 * setting.chunks * kChunkBytes / setting.node_bytes_per_s);
}

TEST(BulkBytes, OfOneMachineShareItsLink) {
  const Outcome outcome =
      write_checkpoint({.node_bytes_per_s = 220e6, .round_trip = 2ms, .writers = 4, .local_stores = 1});
  EXPECT_LT(outcome.released_s, 2);
  EXPECT_LT(outcome.worst_frame_ms, 25);
}

TEST(BulkBytes, RecoverFromAStall) {
  const Setting setting{.node_bytes_per_s = 220e6, .round_trip = 2ms, .writers = 4, .local_stores = 1, .stalls = true};
  EXPECT_LT(write_checkpoint(setting).released_s, 3);
}

TEST(BulkBytes, ReachAQuorumWithoutTheThirdStore) {
  const Outcome outcome =
      write_checkpoint({.node_bytes_per_s = 62.5e6, .round_trip = 200us, .third_store_paused = true});
  EXPECT_LT(outcome.counted_s, 1.2 * kQuorum * kChunks * kChunkBytes / 62.5e6);
}

}  // namespace
}  // namespace tickgrid::sim
