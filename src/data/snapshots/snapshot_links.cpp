#include "data/snapshots/snapshot_links.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEnding = "ending";

/// Empty if there is no such link.
std::string target_of(const Path& link) {
  std::error_code absent;
  return fs::read_symlink(link, absent);
}

/// As its name says, or else 0.
std::size_t inputs_in(const std::string& snapshot) {
  constexpr std::string_view kLabel = "-inputs-";
  const std::size_t at = snapshot.find(kLabel);
  return at == std::string::npos ? 0 : std::strtoull(snapshot.c_str() + at + kLabel.size(), nullptr, 10);
}

/// Unlike target_of(), it does not take a folder that fails for one that has no such link.
std::string certain_target_of(const Path& link) {
  using enum std::errc;
  std::error_code failed;
  std::string target = fs::read_symlink(link, failed);
  if (failed && failed != no_such_file_or_directory && failed != not_a_directory && failed != invalid_argument)
    os::refuse_path(link, "read it", failed.value());
  return target;
}

bool is_superseded(const std::string& snapshot, const SnapshotLinks::Origin& origin) {
  return std::ranges::any_of(origin.superseded,
                             [&](const std::string& run) { return snapshot.starts_with(snapshot_prefix(run)); });
}

}  // namespace

std::string snapshot_prefix(std::string_view run) { return fmt::format("run-{}-tick-", run); }

std::string snapshot_prefix(std::string_view run, Tick tick) {
  return fmt::format("{}{}-", snapshot_prefix(run), tick != kNoTick ? std::to_string(tick) : "none");
}

Path SnapshotLinks::own(std::string_view link) const { return folder_ / fmt::format("{}-{}", link, run_); }

Path SnapshotLinks::find(std::string_view link) const {
  const bool is_shared = target_of(own(link)).empty() && target_of(folder_ / link).starts_with(snapshot_prefix(run_));
  return is_shared ? folder_ / link : own(link);
}

Tick SnapshotLinks::tick_of(std::string_view link) const {
  const std::string target = target_of(find(link)), prefix = snapshot_prefix(run_);
  Tick tick = kNoTick;
  if (target.starts_with(prefix)) std::from_chars(target.data() + prefix.size(), target.data() + target.size(), tick);
  return tick;
}

std::vector<Path> SnapshotLinks::to_set(std::string_view link) const {
  if (awaits_upgrade_ && target_of(own(link)).empty()) return {folder_ / link};
  return {own(link), folder_ / link};
}

void SnapshotLinks::set_latest(const std::string& snapshot) const {
  const Path draft = folder_ / fmt::format("{}.new", kLatest);
  for (const Path& name : to_set(kLatest)) {
    fs::remove(draft);
    fs::create_directory_symlink(snapshot, draft);
    fs::rename(draft, name);
  }
  if (::fsync(os::open_to_read(folder_).get()) != 0) os::refuse_path(folder_, "sync it", errno);
}

bool SnapshotLinks::is_as_it_was_left(const std::string& link) const {
  const std::string target = target_of(folder_ / link);
  return target.empty() ? target_of(own(link)).empty() : target.starts_with(snapshot_prefix(run_));
}

std::array<Path, 4> SnapshotLinks::ends() const {
  return {folder_ / kFinal, own(kFinal), folder_ / kWithdrawn, own(kWithdrawn)};
}

bool SnapshotLinks::is_own_end(const std::string& target, const Origin& origin) const {
  if (is_superseded(target, origin)) return true;
  const bool is_foreign = target.starts_with("run-") && !target.starts_with(snapshot_prefix(run_)) &&
                          !target.starts_with(snapshot_prefix(origin.run, origin.tick));
  return !target.empty() && !is_foreign;
}

std::vector<Path> SnapshotLinks::false_ends(const cluster::RunStatus& status) const {
  std::vector<Path> links;
  for (const Path& link : ends()) {
    if (is_own_end(target_of(link), {status.origin_run, status.origin_tick, status.superseded})) links.push_back(link);
  }
  return links;
}

void SnapshotLinks::remove_ends(const Origin& origin, std::size_t least_inputs) const {
  FinalReservation::cancel(*this);
  if (fs::exists(own(kEnding))) fs::remove_all(own(kEnding));
  for (const Path& link : ends()) {
    const std::string target = certain_target_of(link);
    const bool is_false =
        is_superseded(target, origin) || (is_own_end(target, origin) && inputs_in(target) < least_inputs);
    if (is_false && fs::remove(link) && ::fsync(os::open_to_read(folder_).get()) != 0)
      os::refuse_path(folder_, "sync it", errno);
  }
}

void SnapshotLinks::withdraw_final() const {
  const auto withdraw = [](const Path& link, const Path& withdrawn) {
    std::error_code failed;
    fs::rename(link, withdrawn, failed);
    if (failed) fs::remove(link);
  };
  withdraw(own(kFinal), own(kWithdrawn));
  if (target_of(folder_ / kFinal).starts_with(snapshot_prefix(run_))) withdraw(folder_ / kFinal, folder_ / kWithdrawn);
}

FinalReservation::FinalReservation(SnapshotLinks links) : links_(std::move(links)) {
  fs::create_directory(links_.own(kEnding));
}

void FinalReservation::cancel(const SnapshotLinks& links) {
  // It fails if the writer makes or moves a link at that very moment, which it does four times.
  std::error_code failed;
  for (int tries = 0; tries < 5 && fs::exists(links.own(kEnding), failed); ++tries)
    fs::remove_all(links.own(kEnding), failed);
}

bool FinalReservation::redeem(const std::string& snapshot) const {
  const Path folder = links_.own(kEnding).parent_path();
  const Path draft = links_.own(kEnding) / SnapshotLinks::kFinal;
  for (const Path& name : links_.to_set(SnapshotLinks::kFinal)) {
    std::error_code failed;
    fs::remove(draft, failed);
    fs::create_directory_symlink(snapshot, draft, failed);
    if (!failed) fs::rename(draft, name, failed);
    if (failed == std::errc::no_such_file_or_directory || failed.value() == ESTALE) return false;
    if (failed) os::refuse_path(name, "set it", failed.value());
  }
  if (::fsync(os::open_to_read(folder).get()) != 0) os::refuse_path(folder, "sync it", errno);
  return true;
}

}  // namespace tickgrid::data
