#include "data/snapshots/snapshot_series.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <ranges>
#include <set>

#include "base/hash.hpp"
#include "data/snapshots/snapshot_index.hpp"
#include "data/snapshots/snapshot_links.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "data/snapshots/snapshot_writer.hpp"
#include "data/store_remains.hpp"
#include "http/formats/views.hpp"
#include "os/build.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHasTakenInput = "it has taken an input since the last one";
constexpr const char* kHasGoneOn = "the run has gone on, so that end leaves no final snapshot";
constexpr const char* kDraft = "unfinished";
/// That of os::FolderLock. Its time is that of the last sign of life.
constexpr const char* kLock = "lock";
constexpr Duration kTendEvery = 1s;
constexpr Duration kStatusTimeout = 5s;
constexpr std::size_t kMostProblemBytes = 600;
constexpr std::size_t kSnapshotsKept = 2;
/// A snapshot has to fetch about this many records itself, besides those of the last few seconds.
constexpr Tick kRecordsNotKept = 1024;
/// The folder is locked while they are fetched.
constexpr Duration kFetchRecordsFor = 1s;
constexpr Duration kRecordsTimeout = 5s;
constexpr Duration kKeepRecordsAgainAfter = 30s;
constexpr Duration kShowLifeEvery = 500ms;
constexpr Duration kLifeTimeout = 2s;
constexpr Duration kLookEvery = 20ms;
/// For a sign that the last snapshot is being written. A network's file system may hide a change for a minute.
constexpr Duration kPatience = 90s;

/// The earliest possible time if it is not there.
fs::file_time_type changed_at(const Path& path) {
  std::error_code absent;
  return fs::last_write_time(path, absent);
}

/// Two snapshots with the same name are the same.
std::string name_of(const protocol::Excerpt& excerpt, const Scenario& scenario) {
  u64 rest = hash_pair(hash_pair(excerpt.builds.size(), excerpt.is_paused ? 1 : 0), scenario.ticks);
  for (const protocol::RefusedInput& refused : excerpt.refused_inputs) rest = hash_pair(rest, refused.hash);
  const Tick tick = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  return fmt::format("{}inputs-{}-{:08x}", snapshot_prefix(http::name_of(excerpt.run), tick), excerpt.inputs.size(),
                     u32(rest));
}

/// A writer tries again if this fails.
void remove_links(const std::vector<Path>& links) {
  std::error_code failed;
  for (const Path& link : links) {
    if (fs::remove(link, failed)) ::fsync(os::open_to_read(link.parent_path()).get());
  }
}

std::optional<Tick> tick_in(const Path& snapshot) try {
  const boost::json::value tick = read_index(snapshot).at("tick");
  return tick.is_null() ? kNoTick : tick.as_int64();
} catch (const UserError&) {
  return std::nullopt;
}

bool is_sound(const Path& snapshot) try {
  check_snapshot_files(snapshot);
  return true;
} catch (const UserError&) {
  return false;
}

/// Whether the run has withdrawn its tick since it was written.
bool is_withdrawn(const Path& snapshot, const cluster::RunStatus& status) try {
  const auto excerpt = protocol::decode<protocol::Excerpt>(os::read_file(snapshot / kExcerptFile).value_or(""));
  const auto takes_it = [&](std::optional<Tick> first) {
    return first && excerpt.checkpoint && *first <= excerpt.checkpoint->tick;
  };
  return std::ranges::any_of(status.withdrawals | std::views::drop(excerpt.builds.size()), takes_it);
} catch (const Violation&) {
  return false;  // Nothing starts from a damaged one.
}

/// The snapshots of other runs are left alone.
void remove_older(const Path& folder, std::string_view run, std::string_view newest) {
  std::vector<Path> older;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(snapshot_prefix(run)) && name != newest) older.push_back(entry);
  }
  std::ranges::sort(older, std::greater(), changed_at);
  for (std::size_t n = kSnapshotsKept - 1; n < older.size(); ++n) fs::remove_all(older[n]);
}

}  // namespace

void remove_ends(const Path& folder, protocol::RunId run, const protocol::Origin& origin, std::size_t least_inputs) {
  SnapshotLinks::Origin named{http::name_of(origin.run), origin.tick};
  for (const protocol::Superseded& one : origin.superseded) named.superseded.push_back(http::name_of(one.run));
  SnapshotLinks(folder, http::name_of(run)).remove_ends(named, least_inputs);
}

std::string no_final_snapshot(const Path& folder, std::string_view cause) {
  return fmt::format("the run has left no final snapshot in {}, so keep its disks: {}", folder.string(), cause);
}

SnapshotSeries::SnapshotSeries(cluster::SnapshotOptions options, bool is_writer, std::vector<net::HttpServer> gateways,
                               const Scenario& scenario, supervisor::Notify notify)
    : options_(std::move(options)),
      is_writer_(is_writer),
      gateways_(std::move(gateways)),
      scenario_(scenario),
      notify_(std::move(notify)) {}

void SnapshotSeries::note_that_run_goes_on(const cluster::RunStatus& status) {
  if (options_.folder.empty() || !std::exchange(may_have_final_, false)) return;
  conclusion_.reset();
  remove_links(SnapshotLinks(options_.folder, status.run).false_ends(status));
  if (is_writer_) writer_ = std::jthread([this, status](const std::stop_token& stop) { tend(status, stop); });
}

void SnapshotSeries::end_at_alarm(const cluster::RunStatus& status) {
  writer_ = {};
  remove_withdrawn(status);
}

bool SnapshotSeries::remove_withdrawn(const cluster::RunStatus& status) const try {
  if (options_.folder.empty() || std::ranges::none_of(status.withdrawals, &std::optional<Tick>::has_value))
    return false;
  std::set<Path> withdrawn;
  for (const fs::directory_entry& entry : fs::directory_iterator(options_.folder)) {
    if (entry.path().filename().string().starts_with(snapshot_prefix(status.run)) && is_withdrawn(entry, status))
      withdrawn.insert(entry.path().filename());
  }
  std::vector<Path> links;
  for (const fs::directory_entry& entry : fs::directory_iterator(options_.folder)) {
    if (entry.is_symlink() && withdrawn.contains(fs::read_symlink(entry))) links.push_back(entry);
  }
  remove_links(links);
  for (const Path& name : withdrawn) {
    fs::remove_all(options_.folder / name);
    notify_(fmt::format("removed the snapshot {}, whose tick an alarm doubts", (options_.folder / name).string()));
  }
  return !withdrawn.empty();
} catch (const fs::filesystem_error&) {
  return false;  // The folder is not mounted, or another writer has been quicker.
}

void SnapshotSeries::tend(const cluster::RunStatus& run, const std::stop_token& stop) {
  const SnapshotLinks links(options_.folder, run.run);
  cluster::GatewayClient gateway(gateways_);
  const Duration every = cluster::from_seconds(options_.every_s);
  // The wait counts from the run's last snapshot. An amended run owes one at once, since all others are out of date.
  const bool has_past =
      !run.superseded.empty() || changed_at(links.own(SnapshotLinks::kLatest)) != fs::file_time_type::min();
  Instant due = every > 0s ? std::chrono::steady_clock::now() + (has_past ? 0s : every) : Instant::max();
  Instant records_due = Instant::min();
  std::string problem;
  for (const std::string& superseded : run.superseded) records_.remove(superseded);
  while (supervisor::sleep_for(std::min(due - std::chrono::steady_clock::now(), kTendEvery), stop)) {
    // The folder may be mounted at any time. The status is read after the links, since the run may just have ended.
    const std::vector<Path> ends = links.false_ends(run);
    // An amended run owes another as soon as it is no longer behind the one that it supersedes.
    const bool is_behind = every > 0s && problem.empty() && links.tick_of(SnapshotLinks::kLatest) < run.superseded_tick;
    bool has_caught_up = false;
    if (const auto status = gateway.brief_status(kTendEvery)) {
      has_caught_up = is_behind && status->saved_tick >= run.superseded_tick;
      if (status->goes_on()) remove_links(ends);
      if (remove_withdrawn(*status) && every > 0s) due = std::chrono::steady_clock::now();
      if (status->goes_on() && std::chrono::steady_clock::now() >= records_due)
        records_due = keep_records(*status, stop);
    }
    const bool is_due = has_caught_up || std::chrono::steady_clock::now() >= due;
    if (is_due) {
      // Another machine may have written one meanwhile.
      const auto now = std::chrono::file_clock::now();
      const auto written = has_caught_up ? now - every : changed_at(links.own(SnapshotLinks::kLatest));
      Duration left = std::clamp(written, now - every, now) + every - now;
      try {
        if (left > 0s || write(std::nullopt, stop))
          problem.clear();
        else
          left = std::min(every, kTendEvery);  // Whoever has the folder may not be writing one.
      } catch (const std::exception& error) {
        problem = error.what();
        if (!stop.stop_requested()) notify_("a snapshot has failed, and the run goes on: " + problem);
      }
      due = std::chrono::steady_clock::now() + (left > 0s ? left : every);
    }
    if (is_due || !problem.empty()) tell_gateways(problem, stop);
  }
}

Instant SnapshotSeries::keep_records(const cluster::RunStatus& status, const std::stop_token& stop) try {
  if (status.saved_tick < records_.last_tick() + kRecordsNotKept) return Instant::min();
  const os::FolderLock lock(os::create_writable_folder(options_.folder));
  std::vector<net::HttpServer> gateways = gateways_;
  for (net::HttpServer& gateway : gateways) gateway.run = status.run;
  Instant deadline = Instant::max();
  GatewaySource source(gateways, scenario_,
                       [&] { return stop.stop_requested() || std::chrono::steady_clock::now() > deadline; });
  records_.open(status.run, status.superseded.empty() ? status.origin_tick : kNoTick, stop);
  deadline = std::chrono::steady_clock::now() + kRecordsTimeout;
  records_.extend(source, status.saved_tick, std::chrono::steady_clock::now() + kFetchRecordsFor);
  return Instant::min();
} catch (const os::FolderInUse&) {
  return Instant::min();
} catch (const std::exception&) {
  // If the cause lasts, the next snapshot names it.
  return std::chrono::steady_clock::now() + kKeepRecordsAgainAfter;
}

void SnapshotSeries::show_life(const std::stop_token& stop) {
  const auto answers = [&](const net::HttpServer& gateway) {
    return net::HttpClient(gateway).get("/v1/status?workers=false", kLifeTimeout, stop).status == 200;
  };
  while (supervisor::sleep_for(kShowLifeEvery, stop)) {
    if (std::ranges::none_of(gateways_, answers)) continue;
    is_being_written_ = true;
    std::error_code ignored;
    fs::last_write_time(options_.folder / kLock, std::chrono::file_clock::now(), ignored);
  }
}

void SnapshotSeries::tell_gateways(std::string_view problem, const std::stop_token& stop) const {
  const std::string text = boost::urls::encode(problem.substr(0, kMostProblemBytes), boost::urls::unreserved_chars);
  for (const net::HttpServer& gateway : gateways_)
    net::HttpClient(gateway).post("/v1/snapshot/problem?text=" + text, kTendEvery, stop);
}

bool SnapshotSeries::write(std::optional<End> end, const std::stop_token& stop) {
  const Path folder = os::create_writable_folder(options_.folder);
  std::optional<os::FolderLock> lock;
  try {
    lock.emplace(folder);
  } catch (const os::FolderInUse&) {
    return false;
  }
  const auto pulse = end ? std::jthread([this](const std::stop_token& done) { show_life(done); }) : std::jthread();
  GatewaySource source(gateways_, scenario_, [&] { return stop.stop_requested(); });
  protocol::Excerpt newest = source.excerpt(protocol::kAnyTick);
  if (end && (newest.checkpoint ? newest.checkpoint->tick : kNoTick) < end->saved_tick) return false;
  const bool awaits_upgrade = !newest.builds.empty() && newest.builds.back().id != os::build_id();
  const SnapshotLinks links(folder, http::name_of(newest.run), awaits_upgrade);
  std::optional<FinalReservation> reservation;
  if (end) {
    reservation.emplace(links);
    newest = source.excerpt(protocol::kAnyTick);
  }
  std::error_code absent;
  const bool is_just_written =
      end && has_gone_on_ && fs::read_symlink(links.own(SnapshotLinks::kFinal), absent) == name_of(newest, scenario_);
  if (!is_just_written && !is_sound(folder / name_of(newest, scenario_))) {
    const auto put_records = [&](Tick last, const Path& file) {
      const bool is_branch = newest.origin && newest.origin->superseded.empty();
      records_.open(http::name_of(newest.run), is_branch ? newest.origin->tick : kNoTick, stop);
      records_.end_on(source, last);
      return end ? records_.move_to(file) : records_.copy_to(file, stop);
    };
    // What an interrupted attempt has left is of an older tick.
    fs::remove_all(folder / kDraft);
    newest = write_snapshot(source, std::nullopt, os::create_private_folder(folder / kDraft), put_records);
    fs::remove_all(folder / name_of(newest, scenario_));
    fs::rename(folder / kDraft, folder / name_of(newest, scenario_));
    notify_(fmt::format("wrote the snapshot {}", (folder / name_of(newest, scenario_)).string()));
  }
  links.set_latest(name_of(newest, scenario_));
  if (end) {
    if (!has_ended_on(newest, *end, source)) return false;
    // A run can go on without a word from any gateway.
    if (!reservation->redeem(name_of(newest, scenario_)) || !has_ended_on(newest, *end, source)) {
      remove_links(links.false_ends({}));
      return false;
    }
    final_link_ = links.find(SnapshotLinks::kFinal);
  }
  remove_older(folder, http::name_of(newest.run), name_of(newest, scenario_));
  return true;
}

bool SnapshotSeries::has_ended_on(const protocol::Excerpt& written, const End& end, GatewaySource& source) {
  const std::optional<cluster::RunStatus> status = cluster::GatewayClient(gateways_).brief_status(kStatusTimeout);
  if (!status || status->run != http::name_of(written.run)) return true;  // Its gateways have gone.
  protocol::Excerpt now = source.excerpt(protocol::kAnyTick);
  // A run that has ended refuses inputs for as long as they come.
  now.refused_inputs = written.refused_inputs;
  // The status alone would not tell this from a gateway that has yet to hear of the end.
  const bool is_further = status->tick > end.saved_tick || now.inputs.size() > written.inputs.size();
  if (is_further && status->goes_on() && status->intent != "stop") is_undone_ = true;
  return !is_undone_ && name_of(now, scenario_) == name_of(written, scenario_);
}

bool SnapshotSeries::is_of(const End& end, const char* link) const try {
  const Path own = end.run.empty() ? options_.folder / link : SnapshotLinks(options_.folder, end.run).find(link);
  return tick_in(own) == end.saved_tick && !os::FolderLock::is_held(options_.folder);
} catch (const UserError&) {
  return false;
}

bool SnapshotSeries::write_final(const End& end, const std::stop_token& stop) try {
  fs::file_time_type last_sign = changed_at(options_.folder / kLock);
  while (is_writer_ ? !write(end, stop) : !is_of(end, SnapshotLinks::kFinal)) {
    if (is_undone_) throw std::runtime_error(kHasGoneOn);
    if (!is_writer_ && is_of(end, SnapshotLinks::kWithdrawn)) throw std::runtime_error(kHasTakenInput);
    if (const auto sign = changed_at(options_.folder / kLock); std::exchange(last_sign, sign) != sign)
      is_being_written_ = true;
    if (!supervisor::sleep_for(500ms, stop)) throw std::runtime_error("interrupted");
  }
  return true;
} catch (const std::exception& error) {
  // Another writer has been quicker, and the gateways have gone.
  if (is_of(end, SnapshotLinks::kFinal)) return true;
  const char* cause = is_given_up_ ? "no machine is writing it; do all share that folder?" : error.what();
  notify_(is_undone_ ? kHasGoneOn : no_final_snapshot(options_.folder, cause));
  return false;
}

void SnapshotSeries::begin_to_conclude(const End& end) {
  is_undone_ = true;  // An earlier end may still be under way.
  writer_ = {};
  has_gone_on_ = !std::exchange(may_have_final_, true);
  concluded_tick_ = end.saved_tick;
  conclusion_.reset();
  is_undone_ = is_given_up_ = false;
  std::packaged_task<bool(std::stop_token)> task(
      [this, end](const std::stop_token& stop) { return write_final(end, stop); });
  outcome_ = task.get_future();
  writer_ = std::jthread(std::move(task));
}

std::optional<bool> SnapshotSeries::conclude(const End& end, const std::function<bool(Duration)>& is_interrupted,
                                             const std::function<bool()>& is_undone) {
  if (options_.folder.empty()) return true;
  if (std::error_code absent; !outcome_.valid() && !final_link_.empty() && !fs::is_symlink(final_link_, absent)) {
    final_link_.clear();
    conclusion_.reset();
  }
  if (concluded_tick_ == end.saved_tick && conclusion_) return conclusion_;
  if (concluded_tick_ != end.saved_tick || !outcome_.valid()) begin_to_conclude(end);
  Duration silence{};
  for (Instant looked_at = std::chrono::steady_clock::now(); outcome_.wait_for(0s) != std::future_status::ready;) {
    // Time in which this machine stood still is not held against the writer.
    const Instant now = std::chrono::steady_clock::now();
    silence += std::min(now - std::exchange(looked_at, now), kShowLifeEvery);
    if (is_being_written_.exchange(false)) silence = 0s;
    if (silence > std::min(kPatience, end.patience)) is_given_up_ = true;
    if (is_undone && is_undone()) is_undone_ = true;
    if (is_undone_ || is_given_up_) writer_.request_stop();
    if (is_interrupted(kLookEvery)) return std::nullopt;
  }
  const bool is_there = outcome_.get();
  if (!is_undone_) conclusion_ = is_there;
  return is_there;
}

std::string run_witnessed_in(const Path& store) {
  const Bytes file = Bytes::copy_of(os::read_file(store / protocol::kWitnessFile).value_or(""));
  const std::optional<protocol::Provenance> provenance = protocol::provenance_in_witness_file(file.span());
  return provenance && provenance->run != protocol::RunId{} ? http::name_of(provenance->run) : "";
}

bool retract_final_if_behind(const Path& folder, const Path& store, const supervisor::Notify& notify) try {
  if (folder.empty()) return false;
  const StoreRemains remains = StoreRemains::read({&store, 1});
  const protocol::Salvage witnessed = salvage_inputs(remains.testimonies, remains.pieces);
  const SnapshotLinks links(folder, http::name_of(witnessed.source.provenance.run));
  const Path own = links.own(SnapshotLinks::kFinal);
  std::error_code absent;
  const Path link = fs::is_symlink(own, absent) ? own : folder / SnapshotLinks::kFinal;
  if (read_index(link).at("run").as_string() != http::name_of(witnessed.source.provenance.run)) return false;
  const bool has_inputs = witnessed.inputs.size() <= read_index(link).at("inputs").to_number<std::size_t>();
  if (has_inputs && witnessed.source.essentials.saved_tick <= tick_in(link)) return false;
  links.withdraw_final();
  notify(no_final_snapshot(folder, has_inputs ? "it has saved a later tick since the last one" : kHasTakenInput));
  return true;
} catch (const UserError&) {
  return false;  // There is no final snapshot, or this machine has witnessed nothing.
}

}  // namespace tickgrid::data
