#include "os/resources.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <vector>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

/// The control groups that we are in, and their ancestors, innermost first. `controller` is empty for version 2.
std::vector<Path> control_groups(const std::string& controller, const Path& root) {
  std::vector<Path> groups;
  std::istringstream lines(read_file(root / "proc/self/cgroup").value_or(""));
  // A line is like "2:cpu,cpuacct:/job".
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    if (("," + controllers + ",").find("," + controller + ",") == std::string::npos) continue;
    for (Path group = Path(path).relative_path();; group = group.parent_path()) {
      groups.push_back(root / "sys/fs/cgroup" / controller / group);
      if (group.empty()) break;
    }
  }
  return groups;
}

/// The file's first or later number. There is none for "max" or -1, which say that there is no limit.
std::optional<u64> number_in(const Path& file, int place = 0) {
  std::istringstream words(read_file(file).value_or(""));
  i64 number = 0;
  for (; place >= 0; --place) words >> number;
  return words && number >= 0 ? std::optional<u64>(number) : std::nullopt;
}

/// Those of our cores that are on a NUMA node, which Linux lists in the form "0-3,8,10-11".
cpu_set_t own_cores_on(u32 node, const Path& sysfs) {
  cpu_set_t listed{};
  std::istringstream list(read_file(sysfs / fmt::format("node{}", node) / "cpulist").value_or(""));
  for (u32 first = 0; list >> first; list.ignore()) {
    u32 last = first;
    if (list.peek() == '-') list.ignore() >> last;
    for (u32 core = first; core <= last && core < CPU_SETSIZE; ++core) CPU_SET(core, &listed);
  }
  cpu_set_t own{};
  ::sched_getaffinity(0, sizeof own, &own);
  CPU_AND(&own, &own, &listed);
  return own;
}

}  // namespace

u64 usable_memory_bytes(const Path& root) {
  u64 bytes = u64(::sysconf(_SC_PHYS_PAGES)) * u64(::sysconf(_SC_PAGESIZE));
  const auto limit_by = [&](const std::string& controller, const char* file) {
    for (const Path& group : control_groups(controller, root))
      bytes = std::min(bytes, number_in(group / file).value_or(bytes));
  };
  limit_by("", "memory.max");
  limit_by("", "memory.high");  // Above it, the kernel all but stops the group.
  limit_by("memory", "memory.limit_in_bytes");
  return bytes;
}

u64 process_memory_bytes() {
  u64 bytes = usable_memory_bytes();
  for (const int resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) bytes = std::min<u64>(bytes, limit.rlim_cur / 2);
  }
  return bytes;
}

u32 usable_cores(const Path& root) {
  cpu_set_t allowed;
  u64 cores =
      ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : ::sysconf(_SC_NPROCESSORS_ONLN);
  const auto limit_by = [&](std::optional<u64> quota, std::optional<u64> period) {
    if (quota && period && *period != 0) cores = std::min(cores, *quota / *period);
  };
  for (const Path& group : control_groups("", root))
    limit_by(number_in(group / "cpu.max"), number_in(group / "cpu.max", 1));
  for (const Path& group : control_groups("cpu", root))
    limit_by(number_in(group / "cpu.cfs_quota_us"), number_in(group / "cpu.cfs_period_us"));
  return u32(std::max<u64>(cores, 1));
}

u64 count_kills_for_memory(const Path& root) {
  constexpr std::string_view kLabel = "\noom_kill ";
  for (const auto& [controller, file] : {std::pair("", "memory.events"), {"memory", "memory.oom_control"}}) {
    for (const Path& group : control_groups(controller, root)) {
      const std::string text = read_file(group / file).value_or("");
      if (const std::size_t at = text.find(kLabel); at != std::string::npos)
        return std::strtoull(&text[at + kLabel.size()], nullptr, 10);
    }
  }
  return 0;
}

std::vector<u32> usable_numa_nodes(const Path& sysfs) {
  std::vector<u32> nodes;
  std::error_code no_numa;
  for (const auto& entry : std::filesystem::directory_iterator(sysfs, no_numa)) {
    const std::string name = entry.path().filename();
    u32 node = 0;
    if (!name.starts_with("node") || !(std::istringstream(name.substr(4)) >> node)) continue;
    if (const cpu_set_t cores = own_cores_on(node, sysfs); CPU_COUNT(&cores) > 0) nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  return nodes.empty() ? std::vector<u32>{0} : nodes;
}

void bind_to_numa_node(u32 node, const Path& sysfs) {
  const cpu_set_t cores = own_cores_on(node, sysfs);
  if (::sched_setaffinity(0, sizeof cores, &cores) != 0)
    throw UserError(fmt::format("--numa-node: this process may use no core of node {}; name another", node));
}

std::string host_name() {
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

Path own_executable() { return std::filesystem::read_symlink("/proc/self/exe"); }

u64 random_word() {
  u64 word = 0;
  ensure(::getrandom(&word, sizeof word, 0) == sizeof word, "the kernel gave no random bytes");
  return word;
}

}  // namespace tickgrid::os
