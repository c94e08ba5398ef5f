#include "etcd/member_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "etcd/member_status.hpp"
#include "etcd/scrubber.hpp"
#include "etcd/status_port.hpp"
#include "protocol/timing.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

/// A member's data is given up once it has failed to start this often in a row. A member is restarted if this many
/// checks find it outside a quorum that the others have.
constexpr u32 kMostFailedStarts = 2;
constexpr u32 kMostChecksLeftOut = 30;
constexpr Duration kCallTimeout = 500ms;
/// The members of a new cluster start this far apart. If they started together, each would wait a second for an answer
/// from another that is not serving yet.
constexpr Duration kBootstrapStagger = 80ms;

/// This process's environment, without the variables that would contradict the flags or send etcd's traffic to a proxy.
std::vector<std::string> environment_for_etcd() {
  std::vector<std::string> variables{"GOMAXPROCS=4", "NO_PROXY=*"};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("ETCD_") && !text.starts_with("NO_PROXY=")) variables.emplace_back(text);
  }
  return variables;
}

class EtcdService final : public supervisor::Service {
 public:
  explicit EtcdService(EtcdServiceOptions options)
      : options_(std::move(options)),
        self_(options_.members[options_.own_index]),
        disk_(options_.folder),
        memory_(options_.remembers_disk ? StampMemory(options_.cluster + "-" + self_.name) : StampMemory()),
        scrubber_(every_member(), options_.own_index),
        cleared_(options_.trusts_disk || memory_.vouches_for(disk_.stamp_ms())),
        status_port_(options_.listen_status, options_.credentials, [this] { return to_text(own_status()); }) {}

  std::optional<runtime::Invocation> prepare(const std::stop_token& stop) override {
    supervisor::claim_folder(options_.folder, etcd_owner(options_.own_index, options_.run), options_.notify);
    fs::permissions(options_.folder, fs::perms::owner_all);
    served_ = false;
    checks_left_out_ = 0;
    const bool is_damaged = std::exchange(is_damaged_, false);
    if (disk_was_swapped()) {
      scrubber_.start_afresh();
      cleared_ = false;
      crashes_ = 0;
      stamp(runtime::Durability::durable);
    }
    check_log();
    if (!cleared_ || !has_sound_log() || is_failing()) return decide_from_peers(stop);
    const bool is_of_no_use = is_damaged || failed_starts_ >= kMostFailedStarts || disk_.is_joining();
    return is_of_no_use && others_have_quorum() ? rejoin() : start_from_disk();
  }

  bool check() override {
    if (disk_was_swapped()) return false;
    if (!served_) served_ = become_voter();
    if (stamp_ms_ || served_) stamp(stamp_ms_ ? runtime::Durability::transient : runtime::Durability::durable);
    if (!served_) return checks_left_out_ < kMostChecksLeftOut;
    is_damaged_ = is_damaged_ || must_rejoin();
    return !is_damaged_;
  }

  void ended(const runtime::Exit& exit) override {
    if (exit.status.value_or(0) != 0 && !served_) ++crashes_;
  }

 private:
  /// Call this only while etcd is not running. etcd is never started on a damaged log, because it might truncate the
  /// log and then vote without the lost entries.
  void check_log() {
    const std::string damage = disk_.read_log().damage;
    if (!log_is_damaged_.exchange(!damage.empty()) && !damage.empty())
      report("has a damaged write-ahead log, at " + damage);
  }

  bool has_sound_log() const { return disk_.has_data() && !log_is_damaged_; }
  bool is_failing() const { return crashes_ >= kMostFailedStarts; }

  bool must_rejoin() {
    if (options_.damaged_member == DamagedMember::is_left_alone) return false;
    const std::optional<EtcdScrubber::Finding> finding = scrubber_.poll();
    if (!finding) return false;
    if (finding->may_rejoin) {
      report(finding->damage + ", and gives up its data");
    } else {
      report_waiting(finding->damage + ", and keeps its data until it can be rebuilt from a sound member");
    }
    return finding->may_rejoin;
  }

  bool disk_was_swapped() const { return stamp_ms_ && disk_.stamp_ms() != stamp_ms_; }

  void stamp(runtime::Durability durability) {
    if (!cleared_) memory_.keep(std::nullopt);
    stamp_ms_ = disk_.stamp(durability);
    if (cleared_) memory_.keep(stamp_ms_);
  }

  MemberStatus own_status() const {
    return {.blank = !disk_.stamp_ms(),
            .cleared = cleared_,
            .served = served_,
            .joining = disk_.is_joining(),
            .failing = is_failing(),
            .position = log_is_damaged_ ? RaftPosition{} : disk_.read_log().position};
  }

  /// Decides how to start from a disk that is empty or damaged, or that may be old. Returns nothing if the member must
  /// wait.
  std::optional<runtime::Invocation> decide_from_peers(const std::stop_token& stop) {
    std::vector<std::optional<MemberStatus>> all;
    std::vector<std::string> silent;
    for (const EtcdMemberConfig& config : options_.members) {
      all.push_back(&config == &self_ ? own_status()
                                      : parse_member_status(StatusPort::read(config.status, options_.credentials)));
      if (!all.back()) silent.push_back(config.name);
    }
    const bool may_be_up = std::ranges::any_of(all, [](const auto& member) { return !member || member->served; });
    if (may_be_up && others_have_quorum()) {
      if (!has_sound_log() || is_failing() || disk_.is_joining()) return rejoin();
      // The others have committed a write without this member, so a majority holds whatever its disk may lack.
      disk_.copy_data_aside();
      return start_from_disk();
    }

    if (!disk_.has_data()) {
      if (std::ranges::all_of(all, [](const auto& member) { return member && member->blank; })) return bootstrap(stop);
      report_waiting(
          "has no data, and waits until the other members have a quorum, or are all there to found a new cluster");
    } else if (log_is_damaged_ || is_left_out(all, options_.own_index)) {
      report_waiting("cannot start from its data, and waits until the other members have a quorum");
    } else if (cleared_ || may_start(all, options_.own_index)) {
      return start_from_disk();
    } else if (are_enough_to_compare(all)) {
      report_waiting("is behind, and lets the other members elect a leader without it");
    } else {
      report_waiting(
          fmt::format("cannot tell whether its disk is old, and waits for a quorum, or for {} to compare it with",
                      fmt::join(silent, " and ")));
    }
    return std::nullopt;
  }

  runtime::Invocation start_from_disk() {
    cleared_ = true;
    ++failed_starts_;
    if (disk_.stamp_ms()) stamp(runtime::Durability::transient);
    return with_configured_peers("existing");
  }

  EtcdAdmin others() const {
    EtcdOptions etcd{.credentials = options_.credentials};
    for (const EtcdMemberConfig& config : options_.members) {
      if (&config != &self_) etcd.endpoints.push_back(config.client);
    }
    return EtcdAdmin(etcd, kCallTimeout);
  }

  EtcdOptions every_member() const {
    EtcdOptions etcd{.prefix = options_.prefix, .credentials = options_.credentials};
    for (const EtcdMemberConfig& config : options_.members) etcd.endpoints.push_back(config.client);
    return etcd;
  }

  bool others_have_quorum() const { return others().healthy(); }

  runtime::Invocation bootstrap(const std::stop_token& stop) const {
    supervisor::sleep_for(options_.own_index * kBootstrapStagger, stop);
    return with_configured_peers("new");
  }

  /// Replaces this member by a learner with an empty disk. After any step, prepare() can begin again. The old data is
  /// kept until the old member has been removed.
  runtime::Invocation rejoin() {
    disk_.set_joining(true);
    if (const auto old_self = find_self(others())) others().remove(old_self->id);
    disk_.set_data_aside();
    log_is_damaged_ = false;
    crashes_ = 0;
    scrubber_.start_afresh();
    cleared_ = true;
    stamp(runtime::Durability::durable);
    std::vector<std::string> peers;
    for (const EtcdMember& member : others().add_learner(self_.peer_url)) {
      // A member has no name until it has started, and etcd takes any for it meanwhile.
      const std::string& url = member.peer_urls.at(0);
      peers.push_back(fmt::format("{}={}", url == self_.peer_url ? self_.name : fmt::format("{:x}", member.id), url));
    }
    report("rejoins as a learner, with a new identity and an empty disk");
    return invocation(peers, "existing");
  }

  std::optional<EtcdMember> find_self(const EtcdAdmin& admin) const {
    for (const EtcdMember& member : admin.members()) {
      if (member.peer_urls.at(0) == self_.peer_url) return member;
    }
    return std::nullopt;
  }

  /// Returns whether the member is a voter in a working cluster. If it is a learner, this asks for its promotion.
  bool become_voter() {
    // A learner refuses this call.
    if (EtcdAdmin({.endpoints = {self_.client}, .credentials = options_.credentials}, kCallTimeout).healthy()) {
      disk_.set_joining(false);
      cleared_ = true;
      failed_starts_ = 0;
      crashes_ = 0;
      waits_for_.clear();
      return true;
    }
    if (!disk_.is_joining()) {
      checks_left_out_ += others_have_quorum() ? 1 : 0;
      return false;
    }
    try {
      if (const auto self = find_self(others()); self && self->learner) {
        others().promote(self->id);
        disk_.set_joining(false);
        report("has caught up, and votes again");
      }
    } catch (const EtcdError&) {
      // It has not caught up yet, or there is no quorum just now.
    }
    return false;
  }

  runtime::Invocation with_configured_peers(const std::string& state) const {
    std::vector<std::string> peers;
    for (const EtcdMemberConfig& config : options_.members) peers.push_back(config.name + "=" + config.peer_url);
    return invocation(peers, state);
  }

  runtime::Invocation invocation(const std::vector<std::string>& peers, const std::string& state) const {
    const std::string scheme = options_.credentials ? "https://" : "http://";
    std::vector<std::string> arguments{
        "--name=" + self_.name, "--data-dir=" + options_.folder.string(),
        "--listen-peer-urls=" + options_.listen_peer_url, "--initial-advertise-peer-urls=" + self_.peer_url,
        "--listen-client-urls=" + scheme + options_.listen_client, "--advertise-client-urls=" + scheme + self_.client,
        "--listen-metrics-urls=http://" + options_.listen_metrics,
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + state,
        "--initial-cluster-token=" + options_.cluster,
        fmt::format("--heartbeat-interval={}", protocol::kEtcdHeartbeatInterval / 1ms),
        fmt::format("--election-timeout={}", protocol::kEtcdElectionTimeout / 1ms), "--pre-vote", "--logger=zap",
        "--log-level=warn",
        // That check refuses any change of membership for five seconds after a member reconnects. Our changes never
        // lose the quorum.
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

  static void add_tls(std::vector<std::string>& arguments, const runtime::Credentials& credentials) {
    for (const std::string side : {"--", "--peer-"}) {
      arguments.push_back(side + "client-cert-auth");
      arguments.push_back(side + "trusted-ca-file=" + credentials.authority.string());
      arguments.push_back(side + "cert-file=" + credentials.certificate.string());
      arguments.push_back(side + "key-file=" + credentials.key.string());
    }
    // The authority's signature makes a member, whichever of its machine's addresses it dials from.
    arguments.emplace_back("--experimental-peer-skip-client-san-verification");
  }

  void report(std::string_view what) const { options_.notify(fmt::format("etcd {} {}", options_.own_index, what)); }
  void report_waiting(const std::string& why) {
    if (std::exchange(waits_for_, why) != why) report(why);
  }

  EtcdServiceOptions options_;
  const EtcdMemberConfig& self_;
  EtcdDisk disk_;
  /// The stamp that this process wrote last. If the disk has another, the disk has been swapped.
  std::optional<i64> stamp_ms_;
  StampMemory memory_;
  EtcdScrubber scrubber_;
  bool is_damaged_ = false;
  u32 failed_starts_ = 0;
  u32 checks_left_out_ = 0;
  std::string waits_for_;
  /// As in MemberStatus. The status port's thread reads them.
  std::atomic<bool> cleared_;
  std::atomic<bool> served_ = false;
  std::atomic<bool> log_is_damaged_ = false;
  /// How often etcd has exited by itself since it last served. Unlike failed_starts_, this leaves out kills.
  std::atomic<u32> crashes_ = 0;
  StatusPort status_port_;
};

}  // namespace

std::unique_ptr<supervisor::Service> etcd_service(EtcdServiceOptions options) {
  return std::make_unique<EtcdService>(std::move(options));
}

}  // namespace tickgrid::etcd
