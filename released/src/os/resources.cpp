#include "os/resources.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <vector>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

/// The contents of a file in each control group that we are in, and in their ancestors. `controller` is empty for
/// version 2 of control groups.
std::vector<std::string> cgroup_files(const std::string& controller, const std::string& file) {
  std::vector<std::string> found;
  std::istringstream lines(read_file("/proc/self/cgroup").value_or(""));
  const std::string marker = ":" + controller + ":/";
  for (std::string line; std::getline(lines, line);) {
    const std::size_t at = line.find(marker);
    if (at == std::string::npos) continue;
    for (Path group = line.substr(at + marker.size());; group = group.parent_path()) {
      if (auto contents = read_file(Path("/sys/fs/cgroup") / controller / group / file)) found.push_back(*contents);
      if (group.empty()) break;
    }
  }
  return found;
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

u64 usable_memory_bytes() {
  u64 bytes = u64(::sysconf(_SC_PHYS_PAGES)) * u64(::sysconf(_SC_PAGESIZE));
  for (const auto& limits : {cgroup_files("", "memory.max"), cgroup_files("memory", "memory.limit_in_bytes")}) {
    for (const std::string& text : limits) {
      if (u64 limit = 0; std::istringstream(text) >> limit) bytes = std::min(bytes, limit);
    }
  }
  return bytes;
}

u32 usable_cores() {
  cpu_set_t allowed;
  u64 cores =
      ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : ::sysconf(_SC_NPROCESSORS_ONLN);
  for (const std::string& text : cgroup_files("", "cpu.max")) {
    if (u64 quota = 0, period = 0; std::istringstream(text) >> quota >> period) cores = std::min(cores, quota / period);
  }
  return u32(std::max<u64>(cores, 1));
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
