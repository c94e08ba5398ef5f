#include "etcd/executable.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <sstream>

#include "etcd/wal.hpp"
#include "os/child.hpp"
#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

bool is_program(const Path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0;
}

Path search_for_etcd() {
  if (const char* chosen = std::getenv("TICKGRID_ETCD")) {
    if (is_program(chosen)) return std::filesystem::absolute(chosen);
    throw UserError(fmt::format("TICKGRID_ETCD: {} is not a program; name etcd's executable, or unset it", chosen));
  }
  const char* path = std::getenv("PATH");
  std::istringstream folders(fmt::format("{0}:{0}/../libexec/tickgrid:{1}:/usr/libexec/tickgrid",
                                         os::own_executable().parent_path().string(), path != nullptr ? path : ""));
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(Path(folder) / "etcd")) return std::filesystem::absolute(Path(folder) / "etcd");
  }
  throw UserError("etcd is not on the PATH; install it (apt install etcd-server), or name it in TICKGRID_ETCD");
}

/// Older ones apply entries before they have synced them, so that a sound database could be ahead of its log.
void require_recent_patch(const Path& program, const std::string& printed_version) {
  constexpr int kFirstGoodPatch = 21;
  for (int patch = 0; patch < kFirstGoodPatch; ++patch) {
    if (printed_version.find(fmt::format("etcd Version: 3.4.{}\n", patch)) == std::string::npos) continue;
    throw UserError(
        fmt::format("{} is etcd 3.4.{}, which is too old; install 3.4.{} or later, or name it in "
                    "TICKGRID_ETCD",
                    program.string(), patch, kFirstGoodPatch));
  }
}

}  // namespace

Path find_etcd() {
  Path program = search_for_etcd();
  const os::UniqueFd printed(::memfd_create("printed", MFD_CLOEXEC));
  const os::Child etcd({.program = program, .arguments = {"--version"}}, printed.get(), printed.get());
  std::optional<os::Exit> exit;
  while (!exit) exit = etcd.wait(std::chrono::minutes(1));
  // A program that cannot even say its version writes no log, and its supervisor reports each failure to start it.
  if (exit->status != 0) return program;
  const std::string version(os::map_file(printed).text());
  require_known_wal_format(program, version);
  require_recent_patch(program, version);
  return program;
}

}  // namespace tickgrid::etcd
