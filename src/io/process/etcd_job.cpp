#include "io/process/etcd_job.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "io/process/beacon.hpp"
#include "io/process/etcd_scrubber.hpp"
#include "io/process/etcd_standing.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

/// A member's data is given up once it has failed to start this often in a row, or to catch up in this many looks.
constexpr u32 kMostFailedStarts = 2;
constexpr u32 kMostLooksLeftOut = 30;
constexpr Duration kCallPatience = 500ms;
/// Founders that start at the same instant each wait a second for another's answer, before any of them serves.
constexpr Duration kFounderStagger = 80ms;

/// Ours, without what would contradict the flags or send the members' traffic to a proxy.
std::vector<std::string> environment_for_etcd() {
  std::vector<std::string> variables{"GOMAXPROCS=4", "NO_PROXY=*"};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("ETCD_") && !text.starts_with("NO_PROXY=")) variables.emplace_back(text);
  }
  return variables;
}

class EtcdJob final : public Service {
 public:
  explicit EtcdJob(EtcdJobOptions options)
      : options_(std::move(options)),
        seat_(options_.seats[options_.own_seat]),
        disk_(options_.folder),
        memory_(options_.remembers_disk ? StampMemory(options_.cluster + "-" + seat_.name) : StampMemory()),
        scrubber_(every_member(), options_.own_seat),
        cleared_(options_.trusts_disk || memory_.vouches_for(disk_.stamp_ms())),
        beacon_(options_.listen_beacon, options_.credentials, [this] { return to_text(standing()); }) {}

  std::optional<Invocation> prepare(const std::stop_token& stop) override {
    claim_folder(options_.folder, etcd_owner(options_.own_seat, options_.run), options_.notify);
    fs::permissions(options_.folder, fs::perms::owner_all);
    served_ = false;
    looks_left_out_ = 0;
    const bool is_damaged = std::exchange(is_damaged_, false);
    if (disk_was_swapped()) {
      scrubber_.start_afresh();
      cleared_ = false;
      crashes_ = 0;
      stamp(Keeping::durable);
    }
    check_log();
    if (!cleared_ || !has_sound_log() || is_failing()) return consult_the_others(stop);
    const bool is_of_no_use = is_damaged || failed_starts_ >= kMostFailedStarts || disk_.is_joining();
    return is_of_no_use && others_have_quorum() ? rejoin() : start_from_disk();
  }

  bool tend() override {
    if (disk_was_swapped()) return false;
    if (!served_) served_ = win_vote();
    if (stamp_ms_ || served_) stamp(stamp_ms_ ? Keeping::transient : Keeping::durable);
    if (!served_) return looks_left_out_ < kMostLooksLeftOut;
    is_damaged_ = is_damaged_ || must_rejoin();
    return !is_damaged_;
  }

  void ended(const Exit& exit) override {
    if (exit.status.value_or(0) != 0 && !served_) ++crashes_;
  }

 private:
  /// Only while etcd is not running. It is never started on a damaged log, which it might cut short and then vote with.
  void check_log() {
    const std::string damage = disk_.read_log().damage;
    if (!log_is_damaged_.exchange(!damage.empty()) && !damage.empty())
      say("has a damaged write-ahead log, at " + damage);
  }

  bool has_sound_log() const { return disk_.has_data() && !log_is_damaged_; }
  bool is_failing() const { return crashes_ >= kMostFailedStarts; }

  bool must_rejoin() {
    if (options_.damaged_member == DamagedMember::is_left_alone) return false;
    const std::optional<EtcdScrubber::Finding> finding = scrubber_.poll();
    if (!finding) return false;
    if (finding->may_rejoin) {
      say(finding->damage + ", and gives up its data");
    } else {
      wait(finding->damage + ", and keeps its data until it can be rebuilt from a sound member");
    }
    return finding->may_rejoin;
  }

  bool disk_was_swapped() const { return stamp_ms_ && disk_.stamp_ms() != stamp_ms_; }

  void stamp(Keeping keeping) {
    if (!cleared_) memory_.keep(std::nullopt);
    stamp_ms_ = disk_.stamp(keeping);
    if (cleared_) memory_.keep(stamp_ms_);
  }

  Standing standing() const {
    return {.blank = !disk_.stamp_ms(),
            .cleared = cleared_,
            .served = served_,
            .joining = disk_.is_joining(),
            .failing = is_failing(),
            .position = log_is_damaged_ ? RaftPosition{} : disk_.read_log().position};
  }

  /// For a disk that is empty or damaged, or that may be old.
  std::optional<Invocation> consult_the_others(const std::stop_token& stop) {
    std::vector<std::optional<Standing>> all;
    std::vector<std::string> silent;
    for (const EtcdSeat& seat : options_.seats) {
      all.push_back(&seat == &seat_ ? standing() : parse_standing(Beacon::read(seat.beacon, options_.credentials)));
      if (!all.back()) silent.push_back(seat.name);
    }
    const bool may_be_up = std::ranges::any_of(all, [](const auto& member) { return !member || member->served; });
    if (may_be_up && others_have_quorum()) {
      if (!has_sound_log() || is_failing() || disk_.is_joining()) return rejoin();
      // They have taken a write without it, so a majority holds whatever it may have forgotten.
      disk_.copy_data_aside();
      return start_from_disk();
    }

    if (!disk_.has_data()) {
      if (std::ranges::all_of(all, [](const auto& member) { return member && member->blank; })) return found(stop);
      wait("has no data, and waits until the other members have a quorum, or are all there to found a new cluster");
    } else if (log_is_damaged_ || is_left_out(all, options_.own_seat)) {
      wait("cannot start from its data, and waits until the other members have a quorum");
    } else if (cleared_ || may_start(all, options_.own_seat)) {
      return start_from_disk();
    } else if (are_enough_to_compare(all)) {
      wait("is behind, and lets the other members elect a leader without it");
    } else {
      wait(fmt::format("cannot tell whether its disk is old, and waits for a quorum, or for {} to compare it with",
                       fmt::join(silent, " and ")));
    }
    return std::nullopt;
  }

  Invocation start_from_disk() {
    cleared_ = true;
    ++failed_starts_;
    if (disk_.stamp_ms()) stamp(Keeping::transient);
    return as_seated("existing");
  }

  EtcdAdmin others() const {
    EtcdOptions etcd{.credentials = options_.credentials};
    for (const EtcdSeat& seat : options_.seats) {
      if (&seat != &seat_) etcd.endpoints.push_back(seat.client);
    }
    return EtcdAdmin(etcd, kCallPatience);
  }

  EtcdOptions every_member() const {
    EtcdOptions etcd{.prefix = options_.prefix, .credentials = options_.credentials};
    for (const EtcdSeat& seat : options_.seats) etcd.endpoints.push_back(seat.client);
    return etcd;
  }

  bool others_have_quorum() const { return others().healthy(); }

  Invocation found(const std::stop_token& stop) const {
    sleep_for(options_.own_seat * kFounderStagger, stop);
    return as_seated("new");
  }

  /// Each step leaves a state from which prepare() can begin again. The old data is kept until its vote is gone.
  Invocation rejoin() {
    disk_.set_joining(true);
    if (const auto old_self = find_self(others())) others().remove(old_self->id);
    disk_.set_data_aside();
    log_is_damaged_ = false;
    crashes_ = 0;
    scrubber_.start_afresh();
    cleared_ = true;
    stamp(Keeping::durable);
    std::vector<std::string> peers;
    for (const EtcdMember& member : others().add_learner(seat_.peer_url)) {
      // A member has no name until it has started, and etcd takes any for it meanwhile.
      const std::string& url = member.peer_urls.at(0);
      peers.push_back(fmt::format("{}={}", url == seat_.peer_url ? seat_.name : fmt::format("{:x}", member.id), url));
    }
    say("rejoins as a learner, with a new identity and an empty disk");
    return invocation(peers, "existing");
  }

  std::optional<EtcdMember> find_self(const EtcdAdmin& admin) const {
    for (const EtcdMember& member : admin.members()) {
      if (member.peer_urls.at(0) == seat_.peer_url) return member;
    }
    return std::nullopt;
  }

  /// Whether it is a voter in a working cluster. If it is a learner, this asks for its promotion.
  bool win_vote() {
    // A learner refuses this call.
    if (EtcdAdmin({.endpoints = {seat_.client}, .credentials = options_.credentials}, kCallPatience).healthy()) {
      disk_.set_joining(false);
      cleared_ = true;
      failed_starts_ = 0;
      crashes_ = 0;
      waits_for_.clear();
      return true;
    }
    if (!disk_.is_joining()) {
      looks_left_out_ += others_have_quorum() ? 1 : 0;
      return false;
    }
    try {
      if (const auto self = find_self(others()); self && self->learner) {
        others().promote(self->id);
        disk_.set_joining(false);
        say("has caught up, and votes again");
      }
    } catch (const EtcdError&) {
      // It has not caught up yet, or there is no quorum just now.
    }
    return false;
  }

  Invocation as_seated(const std::string& state) const {
    std::vector<std::string> peers;
    for (const EtcdSeat& seat : options_.seats) peers.push_back(seat.name + "=" + seat.peer_url);
    return invocation(peers, state);
  }

  Invocation invocation(const std::vector<std::string>& peers, const std::string& state) const {
    const std::string scheme = options_.credentials ? "https://" : "http://";
    std::vector<std::string> arguments{
        "--name=" + seat_.name, "--data-dir=" + options_.folder.string(),
        "--listen-peer-urls=" + options_.listen_peer_url, "--initial-advertise-peer-urls=" + seat_.peer_url,
        "--listen-client-urls=" + scheme + options_.listen_client, "--advertise-client-urls=" + scheme + seat_.client,
        "--listen-metrics-urls=http://" + options_.listen_metrics,
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + state,
        "--initial-cluster-token=" + options_.cluster, "--heartbeat-interval=50", "--election-timeout=300",
        "--pre-vote", "--logger=zap", "--log-level=warn",
        // That check refuses any change for five seconds after a member reconnects. Ours never cost a quorum.
        "--strict-reconfig-check=false",
        // Nobody reads old revisions. Dropping them, and old logs, keeps memory and disk flat.
        "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s", "--snapshot-count=2000", "--max-wals=2",
        "--max-snapshots=2"};
    if (options_.credentials) add_tls(arguments, *options_.credentials);
    return {.program = options_.program,
            .arguments = std::move(arguments),
            .environment = environment_for_etcd(),
            .working_folder = options_.folder.parent_path()};
  }

  static void add_tls(std::vector<std::string>& arguments, const Credentials& credentials) {
    for (const std::string side : {"--", "--peer-"}) {
      arguments.push_back(side + "client-cert-auth");
      arguments.push_back(side + "trusted-ca-file=" + credentials.authority.string());
      arguments.push_back(side + "cert-file=" + credentials.certificate.string());
      arguments.push_back(side + "key-file=" + credentials.key.string());
    }
    // The authority's signature makes a member, whichever of its machine's addresses it dials from.
    arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  }

  void say(std::string_view what) const { options_.notify(fmt::format("etcd {} {}", options_.own_seat, what)); }
  void wait(const std::string& why) {
    if (std::exchange(waits_for_, why) != why) say(why);
  }

  EtcdJobOptions options_;
  const EtcdSeat& seat_;
  EtcdDisk disk_;
  /// What this process last wrote. If the disk says anything else, it is not the disk that the member was running on.
  std::optional<i64> stamp_ms_;
  StampMemory memory_;
  EtcdScrubber scrubber_;
  bool is_damaged_ = false;
  u32 failed_starts_ = 0;
  u32 looks_left_out_ = 0;
  std::string waits_for_;
  /// As in Standing. The beacon's thread reads them.
  std::atomic<bool> cleared_;
  std::atomic<bool> served_ = false;
  std::atomic<bool> log_is_damaged_ = false;
  /// How often etcd has exited by itself since it last served. Unlike failed_starts_, this leaves out kills.
  std::atomic<u32> crashes_ = 0;
  Beacon beacon_;
};

}  // namespace

std::unique_ptr<Service> etcd_job(EtcdJobOptions options) { return std::make_unique<EtcdJob>(std::move(options)); }

}  // namespace tickgrid
