#include "etcd/member/executable.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <sstream>

#include "etcd/files/disk.hpp"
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

Release require_good_release(const Path& program, const std::string& printed) {
  constexpr std::string_view kLabel = "etcd Version: ";
  const std::size_t label = printed.find(kLabel);
  const auto release = label != std::string::npos ? parse_release(printed.substr(label + kLabel.size())) : std::nullopt;
  const auto first_good = release ? first_good_release(*release) : std::nullopt;
  if (!release || !first_good) {
    throw UserError(
        fmt::format("{} says \"{}\", but tickgrid reads etcd's write-ahead log, and knows its format only for etcd 3.4 "
                    "and 3.5; install one of those, or name it in TICKGRID_ETCD",
                    program.string(), printed.substr(0, printed.find('\n'))));
  }
  if (*release >= *first_good) return *release;
  throw UserError(fmt::format("{} is etcd {}, which is too old; install {} or later, or name it in TICKGRID_ETCD",
                              program.string(), to_text(*release), to_text(*first_good)));
}

/// One folder's word is not enough, since one flipped bit makes 3.5 of 3.4.
void refuse_to_go_back(const Path& program, Release release, std::span<const Path> folders) {
  std::size_t later = 0;
  for (const Path& folder : folders) {
    const std::optional<Release> series = EtcdDisk(folder).series();
    if (!series || *series <= release || ++later < 2) continue;
    throw UserError(
        fmt::format("{0} is etcd {1}, but the run has gone on under etcd {2}.{3}, and there is no way back; "
                    "install {2}.{3}, or name it in TICKGRID_ETCD",
                    program.string(), to_text(release), series->major, series->minor));
  }
}

}  // namespace

Path find_etcd(std::span<const Path> folders) {
  Path program = search_for_etcd();
  const os::UniqueFd printed(::memfd_create("printed", MFD_CLOEXEC));
  const os::Child etcd({.program = program, .arguments = {"--version"}}, printed.get(), printed.get());
  std::optional<os::Exit> exit;
  while (!exit) exit = etcd.wait(std::chrono::minutes(1));
  // A program that cannot even say its version writes no log, and its supervisor reports each failure to start it.
  if (exit->status != 0) return program;
  refuse_to_go_back(program, require_good_release(program, std::string(os::map_file(printed).text())), folders);
  return program;
}

}  // namespace tickgrid::etcd
