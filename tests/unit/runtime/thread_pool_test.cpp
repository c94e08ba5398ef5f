#include "runtime/thread_pool.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <latch>
#include <map>

#include "os/threads.hpp"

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

void await_sleep(pid_t thread) {
  for (std::string word; word != "S"; std::this_thread::yield())
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat") >> word >> word >> word;
}

TEST(ThreadPool, NoJobWaitsForAnIdleThreadThatHasLostItsCore) {
#ifdef TICKGRID_SANITIZED
  GTEST_SKIP() << "a sanitizer holds signals back";
#endif
  static std::atomic<bool> is_held = false;
  const auto before = std::signal(SIGUSR2, [](int) {
    for (is_held = true; is_held;) ::usleep(1000);
  });
  const JobRunner pool = blocking_pool(2);
  std::array<pid_t, 2> threads{};
  std::latch both(2);
  pool.run({"test", {parallel_stage(2, [&](const JobThread& thread, std::size_t) {
              sigset_t none;
              ::sigemptyset(&none);
              ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
              threads.at(thread.index) = ::gettid();
              both.arrive_and_wait();
            })}});
  for (const pid_t thread : threads) await_sleep(thread);
  ::tgkill(::getpid(), threads[0], SIGUSR2);
  while (!is_held) std::this_thread::yield();

  std::future<void> jobs = std::async(std::launch::async, [&] {
    for (int n = 0; n < 10; ++n) {
      await_sleep(threads[1]);
      pool.run({"test", {parallel_stage(8, [](const JobThread&, std::size_t) {})}});
    }
  });
  EXPECT_EQ(jobs.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  is_held = false;
  jobs.get();
  std::signal(SIGUSR2, before);
}

std::vector<int> cores_of(pid_t thread) {
  cpu_set_t allowed;
  ensure(::sched_getaffinity(thread, sizeof allowed, &allowed) == 0, "no such thread");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void give_cores(pid_t thread, const std::vector<int>& cores) {
  cpu_set_t allowed{};
  for (const int core : cores) CPU_SET(core, &allowed);
  ensure(::sched_setaffinity(thread, sizeof allowed, &allowed) == 0, "no such cores");
}

TEST(ThreadPool, ThreadsThatFillTheirCoresSleepOnOneEachAndWorkOnAny) {
  const std::vector<int> all = cores_of(0);
  if (all.size() < 2) GTEST_SKIP() << "it needs two cores";
  const std::vector two{all.front(), all.back()};
  give_cores(0, two);
  const JobRunner pool = blocking_pool(2);
  give_cores(0, all);

  std::array<pid_t, 2> threads{};
  const auto cores_at_work = [&] {
    std::array<std::vector<int>, 2> cores;
    std::latch both(2);
    pool.run({"test", {parallel_stage(2, [&](const JobThread& thread, std::size_t) {
                threads.at(thread.index) = ::gettid();
                cores.at(thread.index) = cores_of(0);
                both.arrive_and_wait();
              })}});
    return cores;
  };
  const auto await_own_cores = [&] {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    for (const int n : {0, 1}) {
      while (cores_of(threads[n]) != std::vector{two[n]} && std::chrono::steady_clock::now() < deadline)
        std::this_thread::yield();
      EXPECT_THAT(cores_of(threads[n]), testing::ElementsAre(two[n]));
    }
  };
  cores_at_work();
  await_own_cores();
  EXPECT_THAT(cores_at_work(), Each(two));
}

TEST(OnOwnCore, LeavesTheCoresThatSomebodyElseHasGiven) {
  const std::vector<int> all = cores_of(0);
  if (all.size() < 2) GTEST_SKIP() << "it needs two cores";
  {
    const os::OnOwnCore one_of_too_many(0, all.size() + 1);
    EXPECT_EQ(cores_of(0), all);
  }
  {
    const os::OnOwnCore bound(0, all.size());
    EXPECT_THAT(cores_of(0), testing::ElementsAre(all.front()));
    give_cores(0, {all.back()});
  }
  EXPECT_THAT(cores_of(0), testing::ElementsAre(all.back()));
  give_cores(0, all);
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

TEST(ThreadPool, AnUrgentJobRunsBetweenTwoTasksOfAnother) {
  WatchedPool watched(1);
  std::string order;
  const auto note = [&](char letter) { return [&, letter](const JobThread&) { order += letter; }; };
  Stage stage = parallel_stage(3, [&](const JobThread&, std::size_t task) {
    order += 't';
    if (task > 0) return;
    watched.pool.submit(JobId{1}, {"usual", {serial_stage(note('x'))}});
    watched.pool.submit(JobId{2}, {"urgent", {serial_stage(note('u')), serial_stage(note('v'))}, true});
  });
  stage.resume = note('r');
  watched.pool.submit(JobId{0}, {"test", {stage}});
  watched.await(JobId{1});
  EXPECT_EQ(order, "tuvrttx");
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
