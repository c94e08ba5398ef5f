#include "os/scratch_folder.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <csignal>

#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "tickgrid-tmp-";
/// It is made once the folder is locked, so a folder that has it and is not locked is abandoned.
constexpr const char* kClaimedFile = "claimed";
constexpr std::array kSignals{SIGINT, SIGTERM, SIGHUP, SIGPIPE};

/// A child that is being killed may yet add a file, so it tries twice.
constexpr const char* kRemoveAndDie =
    R"(PATH=/usr/bin:/bin:$PATH; rm -rf -- "$1" 2>/dev/null || { sleep 1; rm -rf -- "$1"; }; kill -"$2" $$)";

std::string doomed_folder;

/// Turning into a shell ends every other thread, and with them their children, so nothing fills the folder again.
void remove_and_die(int signal) {
  const std::array<char, 3> number{char('0' + signal / 10), char('0' + signal % 10), 0};
  ::execl("/bin/sh", "sh", "-c", kRemoveAndDie, "sh", doomed_folder.c_str(), number.data(), nullptr);
  ::_exit(128 + signal);
}

/// A signal that is ignored, as under nohup, stays so.
void handle_signals(void (*handler)(int)) {
  for (const int signal : kSignals) {
    struct sigaction action {};
    ::sigaction(signal, nullptr, &action);
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = handler;
    action.sa_flags = SA_NODEFER;
    ::sigaction(signal, &action, nullptr);
  }
}

void remove_abandoned_folders() {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(fs::temp_directory_path(), ignored)) {
    const Path& folder = entry.path();
    struct stat status {};
    const bool is_ours = folder.filename().string().starts_with(kPrefix) && ::lstat(folder.c_str(), &status) == 0 &&
                         S_ISDIR(status.st_mode) && status.st_uid == ::geteuid();
    if (is_ours && fs::exists(folder / kClaimedFile, ignored) && !FolderLock::is_held(folder))
      fs::remove_all(folder, ignored);
  }
}

}  // namespace

ScratchFolder::ScratchFolder()
    : path_(fs::absolute(fs::temp_directory_path()) / fmt::format("{}{:08x}", kPrefix, u32(random_word()))) {
  remove_abandoned_folders();
  doomed_folder = path_;
  handle_signals(remove_and_die);
  if (::mkdir(path_.c_str(), 0700) != 0)
    throw UserError(fmt::format("{}: cannot create it; set TMPDIR", path_.string()));
  try {
    lock_ = std::make_unique<FolderLock>(path_);
    replace_file(path_ / kClaimedFile, "", Durability::transient);
  } catch (const UserError&) {
    fs::remove_all(path_);
    throw;
  }
}

ScratchFolder::~ScratchFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
  handle_signals(SIG_DFL);
}

}  // namespace tickgrid::os
