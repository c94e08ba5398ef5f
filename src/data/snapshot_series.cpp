#include "data/snapshot_series.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "data/snapshot_index.hpp"
#include "data/snapshot_writer.hpp"
#include "data/store_remains.hpp"
#include "http/views.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLatest = "latest";
constexpr const char* kFinal = "final";
/// What was `final` until an input turned out to have come after it.
constexpr const char* kWithdrawn = "withdrawn";
constexpr const char* kHasTakenInput = "it has taken an input since the last one";
constexpr const char* kDraft = "unfinished";
constexpr std::size_t kSnapshotsKept = 2;
/// For the last snapshot to get any further. A network's file system may hide a change for a minute.
constexpr Duration kPatience = 90s;

/// The earliest possible time if it is not there.
fs::file_time_type changed_at(const Path& path) {
  std::error_code absent;
  return fs::last_write_time(path, absent);
}

/// Two snapshots with the same name are the same.
std::string name_of(const protocol::Excerpt& excerpt) {
  return fmt::format("run-{}-tick-{}-inputs-{}", http::name_of(excerpt.run),
                     excerpt.checkpoint ? std::to_string(excerpt.checkpoint->tick) : "none", excerpt.inputs.size());
}

void set_link(const Path& folder, const char* link, const std::string& target) {
  const Path draft = folder / fmt::format("{}.new", link);
  fs::remove(draft);
  fs::create_directory_symlink(target, draft);
  fs::rename(draft, folder / link);
  if (::fsync(os::open_to_read(folder).get()) != 0) os::refuse_path(folder, "sync it", errno);
}

std::optional<Tick> tick_in(const Path& folder, const char* link) try {
  if (folder.empty()) return std::nullopt;
  const boost::json::value tick = read_index(folder / link).at("tick");
  return tick.is_null() ? kNoTick : tick.as_int64();
} catch (const UserError&) {
  return std::nullopt;
}

/// The snapshots of other runs are left alone.
void remove_older(const Path& folder, const protocol::Excerpt& newest) {
  std::vector<Path> older;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(fmt::format("run-{}-tick-", http::name_of(newest.run))) && name != name_of(newest))
      older.push_back(entry);
  }
  std::ranges::sort(older, std::greater(), changed_at);
  for (std::size_t n = kSnapshotsKept - 1; n < older.size(); ++n) fs::remove_all(older[n]);
}

}  // namespace

std::string no_final_snapshot(const Path& folder, std::string_view cause) {
  return fmt::format("the run has left no final snapshot in {}, so keep its disks: {}", folder.string(), cause);
}

SnapshotSeries::SnapshotSeries(cluster::SnapshotOptions options, bool is_writer, std::vector<net::HttpServer> gateways,
                               const Scenario& scenario, supervisor::Notify notify)
    : options_(std::move(options)),
      is_writer_(is_writer),
      gateways_(std::move(gateways)),
      scenario_(scenario),
      notify_(std::move(notify)),
      earlier_final_(tick_in(options_.folder, kFinal)) {
  if (!earlier_final_) earlier_final_ = tick_in(options_.folder, kWithdrawn);
}

void SnapshotSeries::note_that_run_goes_on() {
  if (options_.folder.empty() || !std::exchange(may_have_final_, false)) return;
  conclusion_.reset();
  earlier_final_.reset();
  std::error_code absent;
  for (const char* link : {kFinal, kWithdrawn}) fs::remove(options_.folder / link, absent);
  if (is_writer_ && options_.every_s > 0)
    writer_ = std::jthread([this](const std::stop_token& stop) { write_periodically(stop); });
}

void SnapshotSeries::write_periodically(const std::stop_token& stop) {
  const Duration every = cluster::from_seconds(options_.every_s);
  for (Duration wait = every; supervisor::sleep_for(wait, stop);) {
    // Another machine may have written one meanwhile.
    const auto now = std::chrono::file_clock::now();
    wait = std::clamp(changed_at(options_.folder / kLatest), now - every, now) + every - now;
    if (wait > 0s) continue;
    wait = every;
    try {
      write(false, stop);
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) notify_(fmt::format("a snapshot has failed, and the run goes on: {}", error.what()));
    }
  }
}

bool SnapshotSeries::write(bool is_final, const std::stop_token& stop) {
  const Path folder = os::create_writable_folder(options_.folder);
  std::optional<os::FolderLock> lock;
  try {
    lock.emplace(folder);
  } catch (const os::FolderInUse&) {
    return false;
  }
  GatewaySource source(gateways_, scenario_, [&] { return stop.stop_requested(); });
  protocol::Excerpt newest = source.excerpt(protocol::kAnyTick);
  if (!fs::exists(folder / name_of(newest))) {
    // What an interrupted attempt has left is of an older tick.
    fs::remove_all(folder / kDraft);
    newest = write_snapshot(source, std::nullopt, folder / kDraft);
    fs::rename(folder / kDraft, folder / name_of(newest));
    notify_(fmt::format("wrote the snapshot {}", (folder / name_of(newest)).string()));
  }
  set_link(folder, kLatest, name_of(newest));
  if (is_final) set_link(folder, kFinal, name_of(newest));
  remove_older(folder, newest);
  return true;
}

bool SnapshotSeries::is_of(End end, const char* link) const try {
  const std::optional<Tick> tick = tick_in(options_.folder, link);
  const bool is_of_this_end = tick == end.saved_tick || (!end.is_at_rest && tick && tick != earlier_final_);
  return is_of_this_end && !os::FolderLock::is_held(options_.folder);
} catch (const UserError&) {
  return false;
}

bool SnapshotSeries::write_final(End end, const std::stop_token& stop) try {
  fs::file_time_type progress = fs::file_time_type::min();
  Instant progressed_at = std::chrono::steady_clock::now();
  while (is_writer_ ? !write(true, stop) : !is_of(end, kFinal)) {
    if (!is_writer_ && is_of(end, kWithdrawn)) throw std::runtime_error(kHasTakenInput);
    const Instant now = std::chrono::steady_clock::now();
    if (const auto at = changed_at(options_.folder / kDraft / kChunksFolder); std::exchange(progress, at) != at)
      progressed_at = now;
    if (now > progressed_at + kPatience)
      throw std::runtime_error("no machine is writing it; do all share that folder?");
    if (!supervisor::sleep_for(500ms, stop)) throw std::runtime_error("interrupted");
  }
  return true;
} catch (const std::exception& error) {
  // Another writer has been quicker, and the gateways have gone.
  if (is_of(end, kFinal)) return true;
  notify_(no_final_snapshot(options_.folder, error.what()));
  return false;
}

bool SnapshotSeries::conclude(End end, const std::function<bool(Duration)>& is_interrupted) {
  if (options_.folder.empty()) return true;
  if (conclusion_) return *conclusion_;
  writer_ = {};
  may_have_final_ = true;
  std::stop_source stop;
  auto outcome = std::async(std::launch::async, [&] { return write_final(end, stop.get_token()); });
  while (outcome.wait_for(0s) != std::future_status::ready) {
    if (is_interrupted(20ms)) stop.request_stop();
  }
  return conclusion_.emplace(outcome.get());
}

bool retract_final_if_behind(const Path& folder, const Path& store, const supervisor::Notify& notify) try {
  if (folder.empty()) return false;
  const auto inputs = read_index(folder / kFinal).at("inputs").to_number<std::size_t>();
  const StoreRemains remains = StoreRemains::read({&store, 1});
  if (salvage_inputs(remains.testimonies, remains.pieces).inputs.size() <= inputs) return false;
  std::error_code failed;
  fs::rename(folder / kFinal, folder / kWithdrawn, failed);
  if (failed) fs::remove(folder / kFinal);
  notify(no_final_snapshot(folder, kHasTakenInput));
  return true;
} catch (const UserError&) {
  return false;  // There is no final snapshot, or this machine has witnessed nothing.
}

}  // namespace tickgrid::data
