#include "sweep.hpp"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "checkers/promise.hpp"
#include "simulation.hpp"

namespace tickgrid::sim {
namespace {

constexpr rlim_t kMostCpuSeconds = 300;

/// The first line says what went wrong, or is empty. Each of the rest is "event" or "fault", a count and a name.
std::string run_seed(u64 seed, Theme theme, Timeline::Detail detail) {
  Random random(seed);
  Plan plan = draw_plan(random, theme);
  Simulation simulation(std::move(plan), random.next(), detail);
  std::string report;
  try {
    simulation.run();
  } catch (const Broken& broken) {
    report = broken.what();
  } catch (const std::exception& error) {
    report = fmt::format("invariant: {}", error.what());
  }
  report += '\n';
  for (const auto& [event, count] : simulation.events()) report += fmt::format("event {} {}\n", count, event);
  for (const auto& [fault, count] : simulation.injector().fired()) report += fmt::format("fault {} {}\n", count, fault);
  return report;
}

struct Child {
  u64 seed = 0;
  int pipe = -1;
};

std::pair<pid_t, Child> spawn(u64 seed, Theme theme) {
  std::array<int, 2> ends{};
  std::fflush(stdout);
  ensure(pipe(ends.data()) == 0, "cannot make a pipe");
  const pid_t pid = fork();
  ensure(pid >= 0, "cannot fork");
  if (pid == 0) {
    const rlimit limit{kMostCpuSeconds, kMostCpuSeconds};
    setrlimit(RLIMIT_CPU, &limit);
    const std::string report = run_seed(seed, theme, Timeline::Detail::none);  // far less than a pipe holds
    std::exit(write(ends[1], report.data(), report.size()) == std::ssize(report) ? 0 : 1);
  }
  close(ends[1]);
  return {pid, {seed, ends[0]}};
}

std::string read_report(const Child& child, int status) {
  std::string report(64 * KiB, '\0');
  report.resize(static_cast<std::size_t>(std::max<ssize_t>(read(child.pipe, report.data(), report.size()), 0)));
  close(child.pipe);
  if (WIFSIGNALED(status)) return fmt::format("crash: {}\n", strsignal(WTERMSIG(status)));
  return WEXITSTATUS(status) == 0 ? report : "crash: see above\n";
}

struct Reach {
  u64 seeds = 0;
  u64 times = 0;
};

using Reaches = std::map<std::string, Reach>;

void print(std::string_view heading, const Reaches& reaches) {
  fmt::print("{:<28}{:>8}{:>12}\n", heading, "seeds", "times");
  for (const auto& [name, reach] : reaches) fmt::print("{:<28}{:>8}{:>12}\n", name, reach.seeds, reach.times);
}

/// A fault that never fires tests nothing, and no seed would show that.
bool every_fault_fired(const Reaches& faults) {
  bool all = true;
  for (const auto& [name, reach] : faults) {
    if (reach.seeds == 0) fmt::print("sweep FAILED: coverage: the fault \"{}\" never fired\n", name);
    all = all && reach.seeds > 0;
  }
  return all;
}

std::string flags_of(const Theme& theme) {
  std::string flags;
  for (const auto& [is_set, flag] :
       std::initializer_list<std::pair<bool, std::string_view>>{{theme.log_loss, " --log-loss"},
                                                                {theme.large_inputs, " --large-inputs"},
                                                                {theme.indirect, " --indirect"},
                                                                {theme.spot_stores, " --spot-stores"},
                                                                {theme.many_stores, " --many-stores"},
                                                                {theme.branches, " --branches"},
                                                                {theme.rebuilds, " --rebuilds"},
                                                                {theme.rollbacks, " --rollbacks"},
                                                                {theme.routed, " --routed"}}) {
    if (is_set) flags += flag;
  }
  return theme.replicas > 0 ? fmt::format("{} --only-replicas {}", flags, theme.replicas) : flags;
}

}  // namespace

bool run_sweep(const Sweep& sweep, std::string_view program) {
  std::map<pid_t, Child> children;
  Reaches events;
  Reaches faults;
  for (const std::string_view name : FaultInjector::fault_names()) faults.emplace(name, Reach{});
  if (sweep.theme.replicas == 1 || sweep.theme.rebuilds) faults.erase("fail a replica");
  u64 begun = 0;
  u64 failures = 0;
  while (true) {
    while (children.size() < sweep.jobs && begun < sweep.seeds && failures < sweep.most_failures)
      children.insert(spawn(sweep.first_seed + begun++, sweep.theme));
    if (children.empty()) break;
    int status = 0;
    const Child child = children.extract(wait(&status)).mapped();
    std::istringstream report(read_report(child, status));
    std::string line;
    if (std::getline(report, line); !line.empty()) {
      fmt::print("seed {0} FAILED: {1}\n  replay: {2} --replay {0}{3}\n", child.seed, line, program,
                 flags_of(sweep.theme));
      ++failures;
    }
    std::string name;
    for (u64 times = 0; std::getline(report >> line >> times >> std::ws, name);) {
      Reach& reach = (line == "fault" ? faults : events)[name];
      reach = {reach.seeds + 1, reach.times + times};
    }
  }
  print("event", events);
  print("fault", faults);
  fmt::print("{} of {} seeds failed\n", failures, begun);
  return (begun < sweep.all_faults_from || every_fault_fired(faults)) && failures == 0;
}

bool replay(u64 seed, Theme theme, Timeline::Detail detail) {
  const std::string report = run_seed(seed, theme, detail);
  const std::string failure = report.substr(0, report.find('\n'));
  fmt::print("seed {} {}\n", seed, failure.empty() ? "passed" : "FAILED: " + failure);
  return failure.empty();
}

}  // namespace tickgrid::sim
