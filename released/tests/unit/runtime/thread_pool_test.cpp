#include "runtime/thread_pool.hpp"

#include <gmock/gmock.h>

#include <future>
#include <map>

namespace tickgrid::runtime {
namespace {

using testing::Each;

/// A pool whose jobs' ends can be waited for.
class WatchedPool {
 public:
  explicit WatchedPool(u32 threads)
      : pool(threads, {.output = [](JobId, const std::any&) {},
                       .done = [this](JobId id, const std::exception_ptr&) { ends_.at(raw(id)).set_value(); }}) {}
  void await(JobId id) { ends_.at(raw(id)).get_future().wait(); }

 private:
  std::array<std::promise<void>, 4> ends_;

 public:
  ThreadPool pool;
};

TEST(TaskRuns, AThiefTakesTheFarHalfOfTheLongestRun) {
  for (const bool backwards : {false, true}) {
    TaskRuns runs(2);
    runs.reset(8, backwards);
    std::vector<std::size_t> order;
    while (const auto taken = runs.take(0)) order.push_back(taken->task);
    EXPECT_EQ(order, (backwards ? std::vector<std::size_t>{3, 2, 1, 0, 5, 4, 6, 7}
                                : std::vector<std::size_t>{0, 1, 2, 3, 6, 7, 5, 4}));
    EXPECT_TRUE(runs.empty());
  }
}

TEST(ThreadPool, RunsEachTaskOnceAndFlushesBeforeTheNextStage) {
  for (const u32 threads : {1U, 2U, 7U}) {
    const JobRunner pool = blocking_pool(threads);
    for (std::size_t tasks = 0; tasks < 3000; tasks = tasks * 9 / 8 + 1) {
      std::vector<int> runs(tasks);
      std::vector<std::size_t> unflushed(threads);
      std::atomic<std::size_t> flushed = 0;
      Stage stage = parallel_stage(tasks, [&](const JobThread& thread, std::size_t task) {
        ++runs[task];
        ++unflushed[thread.index];
      });
      stage.flush = [&](const JobThread& thread) { flushed += std::exchange(unflushed[thread.index], 0); };
      stage.backwards = tasks % 2 == 0;
      const auto outputs =
          pool.run({"test", {stage, serial_stage([&](const JobThread& thread) { thread.emit(flushed.load()); })}});
      EXPECT_THAT(runs, Each(1));
      EXPECT_EQ(std::any_cast<std::size_t>(outputs.at(0)), tasks);
    }
  }
}

TEST(ThreadPool, OtherThreadsStealAllThatIsQueuedBehindASlowTask) {
  constexpr std::size_t kTasks = 100;
  std::atomic<std::size_t> begun = 0;
  blocking_pool(3).run({"test", {parallel_stage(kTasks, [&](const JobThread&, std::size_t) {
                          const bool first = begun++ == 0;
                          while (first && begun < kTasks) std::this_thread::yield();
                        })}});
  EXPECT_EQ(begun, kTasks);
}

TEST(ThreadPool, AnExceptionEndsItsJobAndLeavesThePoolUsable) {
  const JobRunner pool = blocking_pool(4);
  bool went_on = false;
  const Stage failing =
      parallel_stage(1000, [](const JobThread&, std::size_t task) { ensure(task != 700, "planted"); });
  EXPECT_THROW(pool.run({"test", {failing, serial_stage([&](const JobThread&) { went_on = true; })}}), Violation);
  EXPECT_FALSE(went_on);
  EXPECT_EQ(std::any_cast<int>(pool.run(serial_job("test", [] { return 5; })).at(0)), 5);
}

TEST(ThreadPool, ACancelledJobSkipsItsTasksAndReleasesWhatItHolds) {
  WatchedPool watched(1);
  const auto ran = std::make_shared<int>(0);
  watched.pool.submit(JobId{0}, {"test", {parallel_stage(10, [&, ran](const JobThread&, std::size_t) {
                                   ++*ran;
                                   watched.pool.cancel(JobId{0});
                                 })}});
  watched.await(JobId{0});
  EXPECT_EQ(*ran, 1);
  EXPECT_EQ(ran.use_count(), 1);
}

}  // namespace
}  // namespace tickgrid::runtime
