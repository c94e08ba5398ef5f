// Whole clusters on links that are too slow, in simulated time: the figures do not depend on the machine that runs the
// test. Each test fails for one feedback loop that journal/overload.md describes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bundled.hpp"
#include "cluster.hpp"

namespace tickgrid::sim {
namespace {

struct Setting {
  u32 workers = 4;
  /// The fire is a disc that does not change, and its tiles never move.
  i64 radius = 0;
  int ember_rate = 0;
  double link_bytes_per_s = 0;
  Duration period = 100ms;
  Duration checkpoint_every = 5s;
  Tick ticks = 10'000;
};

Plan plan_for(const Setting& setting) {
  const std::string text = fmt::format(
      "model = 'hotspot'\nseed = 1\nticks = {0}\n[hotspot]\nember_rate = {1}\nember_reach = {2}\n"
      "[[hotspot.spots]]\nrounds = 1\nkeys = [[0, 1048576, 1048576, {2}, 0]]\n",
      setting.ticks, setting.ember_rate, setting.radius);
  return {.scenario = read_scenario("overload", text, models::bundled(), {}),
          .run = {.expected_workers = setting.workers,
                  .ticks = setting.ticks,
                  .period = setting.period,
                  .balance = false,
                  .checkpoint_every = setting.checkpoint_every},
          .workers = setting.workers,
          .network = {.latency = 500us, .node_bytes_per_s = setting.link_bytes_per_s}};
}

/// A cluster, and what has been seen of it since the last call of run_for().
class SlowCluster {
 public:
  struct Seen {
    Tick ticks = 0;
    Duration worst_gap{};
    u64 frame_bytes = 0;
    u64 relayed_bytes = 0;
    std::map<std::string_view, u32> notes;
  };

  explicit SlowCluster(const Setting& setting)
      : plan_(plan_for(setting)), world_(1, plan_.network, {}), cluster_(world_, plan_) {
    world_.on_note = [this](Process&, const Note& note) { ++seen_.notes[note.event]; };
    world_.on_send = [this](Process&, const Send& send) { see(send.message); };
  }

  Seen run_for(Duration time) {
    seen_ = {};
    world_.timeline.run_until(world_.timeline.now() + time, [] { return false; });
    fmt::print("{} ticks, worst gap {:.0f} ms, {:.0f} ms behind; {} saves; {} KB of frames, {} KB relayed\n",
               seen_.ticks, in_ms(seen_.worst_gap), in_ms(lateness_), seen_.notes["saving"], seen_.frame_bytes / 1000,
               seen_.relayed_bytes / 1000);
    return seen_;
  }

  /// Too briefly for a rollback.
  void freeze_a_worker() { cluster_.posts_of(Role::worker).front()->process.pause(900ms); }
  Network& network() { return world_.network; }
  Duration lateness() const { return lateness_; }

 private:
  void see(const Message& message) {
    if (const auto* frame = std::get_if<Frame>(&message)) seen_.frame_bytes += frame->batches.size();
    if (const auto* relay = std::get_if<Relay>(&message); relay != nullptr && relay->message.index() == 0)
      seen_.relayed_bytes += std::get<Frame>(relay->message).batches.size();
    const auto* published = std::get_if<Published>(&message);
    if (published == nullptr) return;
    const Duration now = world_.timeline.now();
    ++seen_.ticks;
    seen_.worst_gap = std::max(seen_.worst_gap, now - std::exchange(published_at_, now));
    lateness_ = published->lateness;
  }

  Plan plan_;
  World world_;
  Cluster cluster_;
  Seen seen_;
  Duration published_at_{};
  Duration lateness_{};
};

constexpr i64 kRadius = 800;
constexpr int kEmberRate = 6000;
/// About what each of four workers sends at that rate, in a run that is on time.
constexpr double kFrameBytesPerS = 2e6;

TEST(Overload, ARunThatIsBehindCatchesUpThoughItsCheckpointsDoNotFitTheLinks) {
  SlowCluster cluster(
      {.radius = kRadius, .ember_rate = kEmberRate, .link_bytes_per_s = kFrameBytesPerS / 0.6, .checkpoint_every = 1s});
  cluster.run_for(3s);
  for (int freezes = 0; freezes < 2; ++freezes) {
    cluster.freeze_a_worker();
    cluster.run_for(1500ms);
  }
  ASSERT_GT(cluster.lateness(), 1s);
  SlowCluster::Seen seen = cluster.run_for(20s);
  EXPECT_LT(cluster.lateness(), 150ms);
  EXPECT_LT(seen.worst_gap, 200ms);
  EXPECT_GE(seen.notes["saving"], 2);
}

TEST(Overload, ARunThatCanNeverCatchUpStillSavesAndKeepsMostOfItsSpeed) {
  Setting setting{.radius = kRadius, .ember_rate = kEmberRate, .link_bytes_per_s = kFrameBytesPerS / 2};
  SlowCluster saving(setting);
  setting.checkpoint_every = {};
  SlowCluster not_saving(setting);
  // Three copies of a worker's 4.5 MB take about 110 s at an eighth of its link.
  SlowCluster::Seen seen = saving.run_for(130s);
  EXPECT_GE(seen.notes["saving"], 1);
  EXPECT_GT(seen.ticks, not_saving.run_for(13s).ticks * 10 * 3 / 4);
}

TEST(Overload, AnUnpacedRunSavesOnTimeIfItsLinksCanCarryThat) {
  SlowCluster cluster({.radius = kRadius,
                       .ember_rate = kEmberRate,
                       .link_bytes_per_s = 10 * kFrameBytesPerS,
                       .period = {},
                       .checkpoint_every = 1s});
  cluster.run_for(1500ms);
  EXPECT_GE(cluster.run_for(5s).notes["saving"], 4);
}

TEST(Overload, ASlowCheckpointIsNotAbandonedWhileItMakesProgress) {
  SlowCluster cluster({.workers = 1, .radius = 900, .link_bytes_per_s = 400e3, .ticks = 2});
  SlowCluster::Seen seen = cluster.run_for(50s);
  ASSERT_EQ(seen.notes["saving"], 0) << "the checkpoint is meant to be slow";
  EXPECT_EQ(seen.notes["checkpoint_abandoned"], 0);
  EXPECT_EQ(cluster.run_for(100s).notes["saving"], 1);
}

TEST(Overload, FramesThatAreOnlyQueuedAreSeldomRelayed) {
  SlowCluster cluster({.workers = 8,
                       .radius = kRadius,
                       .ember_rate = kEmberRate,
                       .link_bytes_per_s = kFrameBytesPerS / 4,
                       .checkpoint_every = {}});
  cluster.run_for(3s);
  const SlowCluster::Seen seen = cluster.run_for(20s);
  ASSERT_GT(cluster.lateness(), 5s);
  EXPECT_LT(seen.relayed_bytes, seen.frame_bytes / 30);
}

TEST(Overload, ACutLinkIsBypassedWithoutALateTick) {
  SlowCluster cluster({.workers = 8, .radius = kRadius, .ember_rate = kEmberRate, .link_bytes_per_s = 100e6});
  cluster.run_for(5s);
  cluster.network().cut(5, 6);
  const SlowCluster::Seen seen = cluster.run_for(1500ms);
  EXPECT_GT(seen.relayed_bytes, 0);
  EXPECT_LT(seen.worst_gap, 200ms);
}

}  // namespace
}  // namespace tickgrid::sim
