#include "io/process/resources.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <vector>

#include "tickgrid/settings.hpp"

namespace tickgrid {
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

bool is_program(const Path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0;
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

std::string host_name() {
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

Path own_executable() { return std::filesystem::read_symlink("/proc/self/exe"); }

Path find_etcd() {
  if (const char* chosen = std::getenv("TICKGRID_ETCD")) {
    if (is_program(chosen)) return std::filesystem::absolute(chosen);
    throw UserError(fmt::format("TICKGRID_ETCD: {} is not a program; name etcd's executable, or unset it", chosen));
  }
  const char* path = std::getenv("PATH");
  std::istringstream folders(fmt::format("{0}:{0}/../libexec/tickgrid:{1}:/usr/libexec/tickgrid",
                                         own_executable().parent_path().string(), path != nullptr ? path : ""));
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(Path(folder) / "etcd")) return std::filesystem::absolute(Path(folder) / "etcd");
  }
  throw UserError("etcd is not on the PATH; install it (apt install etcd-server), or name it in TICKGRID_ETCD");
}

u64 random_word() {
  u64 word = 0;
  ensure(::getrandom(&word, sizeof word, 0) == sizeof word, "the kernel gave no random bytes");
  return word;
}

}  // namespace tickgrid
