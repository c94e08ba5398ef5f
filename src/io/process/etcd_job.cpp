#include "io/process/etcd_job.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "io/process/ports.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

/// Long enough for two elections, since the member that has just died may have been the leader.
constexpr Duration kQuorumPatience = 2s;
constexpr i64 kSameMomentMs = 1000;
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

/// A member's folder. Besides etcd's data it holds a stamp: the time at which the member was last seen running in a
/// cluster. A disk with no stamp has never been in one, as far as it knows.
class MemberDisk {
 public:
  explicit MemberDisk(Path folder) : folder_(std::move(folder)) {}

  bool has_data() const { return fs::exists(folder_ / "member" / "wal"); }

  /// Throws if it cannot tell, for a failure to read must not pass for another disk.
  std::optional<i64> stamp_ms() const {
    if (!fs::exists(folder_ / "stamp")) return std::nullopt;
    return std::atoll(read_required_file(folder_ / "stamp").c_str());
  }

  i64 stamp(Keeping keeping) const {
    const auto now_ms = i64(in_ms(std::chrono::system_clock::now().time_since_epoch()));
    replace_file(folder_ / "stamp", std::to_string(now_ms), keeping);
    return now_ms;
  }

  /// In one step, so that an interruption cannot leave half of the data to start from.
  void set_data_aside() const {
    if (!fs::exists(folder_ / "member")) return;
    fs::remove_all(aside());
    fs::rename(folder_ / "member", aside());
  }
  void discard_what_was_set_aside() const { fs::remove_all(aside()); }

 private:
  Path aside() const { return folder_ / "set-aside"; }

  Path folder_;
};

class EtcdJob final : public Job {
 public:
  explicit EtcdJob(EtcdJobOptions options)
      : options_(std::move(options)), seat_(options_.seats[options_.own_seat]), disk_(seat_.folder) {}

  std::optional<Invocation> prepare(const std::stop_token& stop) override {
    const bool at_once = std::exchange(options_.all_start_together, false) && is_as_fresh_as_any();
    create_writable_folder(seat_.folder);
    fs::permissions(seat_.folder, fs::perms::owner_all);
    votes_ = false;
    if (disk_was_swapped()) {
      disk_.set_data_aside();
      stamp_ms_ = disk_.stamp(Keeping::durable);
    }
    light_beacon_if_blank();
    if (!at_once && others_have_quorum(stop)) return rejoin();
    if (disk_.has_data()) return as_seated("existing");
    if (all_are_blank()) return found(stop);
    if (!std::exchange(said_it_waits_, true)) {
      say("has no data, and waits until the other members have a quorum, or are all there to found a new cluster");
    }
    return std::nullopt;
  }

  bool tend() override {
    if (disk_was_swapped()) return false;
    if (beacon_) beacon_->clear();
    if (!votes_) votes_ = win_vote();
    if (!stamp_ms_ && !votes_) return true;
    stamp_ms_ = disk_.stamp(stamp_ms_ ? Keeping::transient : Keeping::durable);
    beacon_.reset();
    return true;
  }

 private:
  bool disk_was_swapped() const { return stamp_ms_ && disk_.stamp_ms() != stamp_ms_; }

  void light_beacon_if_blank() {
    if (options_.listen_beacon.empty() || disk_.stamp_ms()) return;
    if (!beacon_) beacon_.emplace(options_.listen_beacon);
    beacon_->clear();
  }

  bool all_are_blank() const {
    return !disk_.stamp_ms() && std::ranges::all_of(options_.seats, [](const EtcdSeat& seat) {
      return seat.folder.empty() ? Beacon::is_lit(seat.beacon, kCallPatience) : !MemberDisk(seat.folder).stamp_ms();
    });
  }

  /// A member whose disk is older than another's asks first, which lets the others elect a leader without it.
  bool is_as_fresh_as_any() const {
    const i64 own_ms = disk_.stamp_ms().value_or(0);
    return disk_.has_data() && std::ranges::none_of(options_.seats, [&](const EtcdSeat& seat) {
             return MemberDisk(seat.folder).stamp_ms() > own_ms + kSameMomentMs;
           });
  }

  EtcdAdmin others() const {
    EtcdOptions etcd{.credentials = options_.credentials};
    for (const EtcdSeat& seat : options_.seats) {
      if (&seat != &seat_) etcd.endpoints.push_back(seat.client);
    }
    return EtcdAdmin(etcd, kCallPatience);
  }

  bool others_have_quorum(const std::stop_token& stop) const {
    if (options_.seats.size() == 1 || all_are_blank()) return false;
    // With no data there is no second choice to fall back on, so the question is simply asked again later.
    const Instant deadline = std::chrono::steady_clock::now() + (disk_.has_data() ? kQuorumPatience : 0s);
    do {
      if (others().healthy()) return true;
    } while (std::chrono::steady_clock::now() < deadline && sleep_for(50ms, stop));
    return false;
  }

  Invocation found(const std::stop_token& stop) const {
    sleep_for(options_.own_seat * kFounderStagger, stop);
    return as_seated("new");
  }

  /// Each step leaves a state from which prepare() can begin again. The old data is kept until its vote is gone.
  Invocation rejoin() {
    if (const auto old_self = find_self(others())) others().remove(old_self->id);
    disk_.set_data_aside();
    stamp_ms_ = disk_.stamp(Keeping::durable);
    beacon_.reset();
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
      disk_.discard_what_was_set_aside();
      said_it_waits_ = false;
      return true;
    }
    try {
      if (const auto self = find_self(others()); self && self->learner) {
        others().promote(self->id);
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
        "--name=" + seat_.name, "--data-dir=" + seat_.folder.string(), "--listen-peer-urls=" + options_.listen_peer_url,
        "--initial-advertise-peer-urls=" + seat_.peer_url, "--listen-client-urls=" + scheme + options_.listen_client,
        "--advertise-client-urls=" + scheme + seat_.client, "--listen-metrics-urls=http://" + options_.listen_metrics,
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
            .working_folder = seat_.folder.parent_path()};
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

  EtcdJobOptions options_;
  const EtcdSeat& seat_;
  MemberDisk disk_;
  /// What this process last wrote. If the disk says anything else, it is not the disk that the member was running on.
  std::optional<i64> stamp_ms_;
  std::optional<Beacon> beacon_;
  bool votes_ = false;
  bool said_it_waits_ = false;
};

}  // namespace

std::unique_ptr<Job> etcd_job(EtcdJobOptions options) { return std::make_unique<EtcdJob>(std::move(options)); }

}  // namespace tickgrid
