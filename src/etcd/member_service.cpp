#include "etcd/member_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <ranges>

#include "etcd/election_timeout.hpp"
#include "etcd/exit.hpp"
#include "etcd/lead.hpp"
#include "etcd/member_status.hpp"
#include "etcd/scrubber.hpp"
#include "etcd/status_port.hpp"
#include "protocol/log/log_copy.hpp"
#include "protocol/timing.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

/// A member ends its turn once it has failed to start this often in a row. Its data is bad once etcd has blamed it so
/// often.
constexpr u32 kMostFailedStarts = 2;
/// It also ends its turn once it has run this long without the quorum that it should have. Each round takes longer.
constexpr Duration kTurn = 15s;
constexpr Duration kTurnGrowth = 2s;
constexpr Duration kWatchEvery = 2s;
constexpr Duration kListenEvery = 1s;
/// One that stays outside the others' quorum for this many looks is started again, and given twice as long.
constexpr u64 kLooksLeftOut = 30;
/// One that has heard no majority for so long is stopped until it does. The others may have a forked log by then, and
/// once they have written some minutes' worth, their leader would replace its database as soon as they met.
constexpr Duration kLongestAlone = 60s;
constexpr Duration kCallTimeout = 500ms;
/// A write waits for the members' disks. It is given as long as a coordinator gives one, since the run goes on with
/// that.
constexpr Duration kWritePatience = 2s;
/// The members of a new cluster start this far apart. If they started together, each would wait a second for an answer
/// from another that is not serving yet.
constexpr Duration kBootstrapStagger = 80ms;
/// A leader that steps down stays away for this long, since its log is the longest and it would be elected again.
constexpr Duration kTimeToElect = 2s;
/// It waits once more for a member that is starting, but not again so soon, in case that one is kept from serving by
/// it.
constexpr Duration kWaitForStarterEvery = 60s;
/// So many of the copies that were set aside last are kept, even if they hold nothing that the others lack.
constexpr std::size_t kSpareCopies = 3;
/// The term of the entries that a founder writes before any election.
constexpr u64 kFoundingTerm = 1;
/// Some releases of etcd apply a batch of committed entries while they are still writing it to the log, so a crash can
/// leave a sound database ahead. A batch has at most 1 MB, and so fewer entries than this.
constexpr u64 kMostAppliedAhead = 1 << 16;
constexpr auto kHasWhatOthersLost =
    "has committed entries that the other members have lost, and keeps its data and stays out";

/// Ours, without what would contradict the flags or send the members' traffic to somebody else's proxy.
std::vector<std::string> environment_for_etcd(const std::string& dialler_url) {
  // Go wakes an idle thread for nearly every message. One thread would be cheaper still, but a page fault on the
  // database would then stop the heartbeats. See journal/etcd-cost.md.
  std::vector<std::string> variables{"GOMAXPROCS=2"};
  if (dialler_url.empty()) {
    variables.emplace_back("NO_PROXY=*");
  } else if (dialler_url.starts_with("https:")) {
    // etcd dials its own clients' socket too, to serve JSON, and its gRPC takes the whole URL for a host.
    variables.insert(variables.end(), {"HTTPS_PROXY=" + dialler_url, "NO_PROXY=clients:0,[unix://clients]:0"});
  } else {
    // That dialler takes only names.
    variables.insert(variables.end(), {"HTTP_PROXY=" + dialler_url, "NO_PROXY=0.0.0.0/0,::/0"});
  }
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    if (!name.starts_with("ETCD_") && !name.ends_with("_PROXY") && !name.ends_with("_proxy"))
      variables.emplace_back(text);
  }
  return variables;
}

/// A beacon first says whose it is. Another member may have the address that its name last had, and must not count
/// twice.
std::string heading_of(const EtcdMemberConfig& config) { return config.name + "\n"; }

std::optional<MemberStatus> status_of(const EtcdMemberConfig& config,
                                      const std::optional<net::Credentials>& credentials) {
  const std::string answer = StatusPort::read(config.status, credentials);
  const std::string heading = heading_of(config);
  return answer.starts_with(heading) ? parse_member_status(answer.substr(heading.size())) : std::nullopt;
}

MemberStatus status_by(const WalSummary& log) {
  return {.position = log.position, .committed = log.committed, .term_starts = log.term_starts};
}

/// The member's own log, and those that it has set aside.
std::vector<MemberStatus> what_can_be_read(const EtcdDisk& disk) {
  std::vector<MemberStatus> logs;
  const auto attempt = [](const auto& read) {
    try {
      read();
    } catch (const std::exception&) {
      // A dead disk has nothing left to lose.
    }
  };
  attempt([&] { logs.push_back(status_by(disk.read_log())); });
  attempt([&] {
    for (const Path& copy : disk.copies()) attempt([&] { logs.push_back(status_by(read_wal_of_copy(copy))); });
  });
  return logs;
}

class EtcdService final : public supervisor::Service {
 public:
  explicit EtcdService(EtcdServiceOptions options)
      : options_(std::move(options)),
        self_(options_.members[options_.own_index]),
        disk_(options_.folder),
        lot_(disk_.lot()),
        memory_(options_.remembers_disk ? StampMemory(options_.cluster + "-" + self_.name) : StampMemory()),
        scrubber_(every_member(), options_.own_index, disk_),
        lead_(every_member(), options_.own_index),
        may_refound_(options_.may_refound),
        is_excused_(options_.trusts_disk),
        lots_heard_(options_.members.size()),
        status_port_(options_.listen_status, options_.credentials,
                     [this] { return heading_of(self_) + to_text(own_status()); }) {}

  std::optional<os::Invocation> prepare(const std::stop_token& stop) override try {
    if (std::exchange(has_stepped_down_, false)) supervisor::sleep_for(kTimeToElect, stop);
    served_ = false;
    is_stopped_ = false;
    has_noted_run_ = false;
    stuck_for_ = {};
    checks_left_out_ = 0;
    const bool was_swapped = disk_was_swapped();
    if (was_swapped) cleared_ = false;
    check_log();
    if (failed_starts_ >= kMostFailedStarts) end_turn_if_awaited();
    supervisor::claim_folder(options_.folder, etcd_owner(options_.own_index, options_.run), options_.notify);
    fs::permissions(options_.folder, fs::perms::owner_all);
    if (!disk_.stamp_ms()) disk_.keep_lot(lot_);
    if (was_swapped) {
      forget_the_data();
      stamp(os::Durability::durable);
    }
    const bool is_in_doubt = may_refound_ || is_rotten_ || failed_starts_ >= kMostFailedStarts || disk_.is_joining() ||
                             is_database_ahead_of(log().position);
    const bool must_consult = std::exchange(is_taker_, false) || !cleared_ || !has_sound_log() || is_in_doubt;
    if (!must_consult && !has_been_away()) return start_from_disk();
    // A machine that has been restored, or has been away since an earlier run, still knows its disk.
    auto invocation = must_consult || !raises_no_doubt(ask_everybody()) ? decide_from_peers(stop) : start_from_disk();
    if (invocation) last_in_company_ = std::chrono::steady_clock::now();
    return invocation;
  } catch (const std::exception&) {
    ++failed_starts_;
    throw;
  }

  bool check() override {
    is_stopped_ = is_stopped_ || !may_go_on();
    return !is_stopped_;
  }

  void ended(const os::Exit& exit) override {
    if (served_ || is_taker_) return;
    ++failed_starts_;
    if (blames_its_data(exit.output)) ++failures_on_data_;
    if (failures_on_data_ >= kMostFailedStarts && options_.on_bad_data) options_.on_bad_data(options_.own_index);
    if (checks_left_out_ >= most_looks_left_out_) most_looks_left_out_ *= 2;
  }

 private:
  using AllStatuses = std::vector<std::optional<MemberStatus>>;

  /// Raft's leader, which has just taken a write.
  struct Leader {
    EtcdAdmin admin;
    MemberStatus own_status;
    u64 database_bytes = 0;
    std::vector<EtcdMember> members;
  };

  bool has_been_away() const {
    if (!last_in_company_) return true;
    return options_.remembers_disk && std::chrono::steady_clock::now() - *last_in_company_ > kLongestAlone;
  }

  /// Under `up` all the supervisors come and go together.
  bool are_enough_heard(const AllStatuses& all) const { return !options_.remembers_disk || is_majority_heard(all); }

  bool raises_no_doubt(const AllStatuses& all) const {
    return are_enough_heard(all) && !is_any_foreign_log_cleared(all) && !was_restored(all) &&
           !is_another_restored(all) && !is_any_fork_cleared(all);
  }

  bool may_go_on() {
    if (has_been_away() || disk_was_swapped() || is_rotten_ || has_lost_its_socket() || must_step_down()) return false;
    if (needs_longer_elections()) return false;
    if (has_had_its_turn()) {
      if (!is_taker_) failed_starts_ = kMostFailedStarts;
      return false;
    }
    if (!served_) served_ = become_voter();
    if (stamp_ms_ || served_) stamp(stamp_ms_ ? os::Durability::transient : os::Durability::durable);
    if (!served_) return checks_left_out_ < most_looks_left_out_;
    if (!has_noted_run_) note_run();
    if (options_.remembers_disk) listen_to_the_others();
    if (!cleared_) return false;
    is_rotten_ = must_rejoin();
    return !is_rotten_;
  }

  bool needs_longer_elections() {
    if (!election_timeout_.lengthen_if_too_short()) return false;
    report(fmt::format("sees one election after another fail, as on slow disks, and starts again to give each {} ms",
                       election_timeout_.value() / 1ms));
    return true;
  }

  bool must_step_down() {
    const EtcdLead::Finding finding = lead_.poll();
    if (finding == EtcdLead::Finding::passed_on) report("has a slow disk, and has passed the lead to another member");
    if (finding != EtcdLead::Finding::stuck) return false;
    // One that has just started follows Raft, but may answer no client until etcd has repeated its announcement.
    if (const Instant now = std::chrono::steady_clock::now(); is_another_starting_ && now >= next_wait_for_starter_) {
      next_wait_for_starter_ = now + kWaitForStarterEvery;
      return false;
    }
    report("leads, but gets its writes to too few members, and stops so that the others elect another leader");
    has_stepped_down_ = true;
    return true;
  }

  /// Only while etcd is not running. It is never started on a damaged log, which it might cut short and then vote with.
  void check_log() {
    const WalSummary log = disk_.read_log();
    const std::lock_guard guard(log_mutex_);
    // A log that has lost its end may be as short as an old one, whatever the stamp says.
    const auto is_whole = [&](RaftPosition known) { return log.position >= known && !log.has_gap; };
    if (log_) {
      cleared_ = cleared_ && is_whole(log_->position);
    } else {
      const std::optional<RaftPosition> remembered = memory_.recall(disk_.stamp_ms());
      cleared_ = !may_refound_ && (options_.trusts_disk || (remembered && is_whole(*remembered)));
    }
    if (!log.damage.empty() && (!log_ || log_->damage.empty()))
      report("has a damaged write-ahead log, at " + log.damage);
    check_database(log);
    log_ = log;
  }

  /// etcd skips every entry that its database claims to have applied. With a false claim it would vote and lead, serve
  /// nobody, and send that database to any member that is behind.
  void check_database(const WalSummary& log) {
    applied_index_ = disk_.applied_index();
    const bool is_false = log.damage.empty() && applied_index_ > log.position.index + kMostAppliedAhead;
    if (!has_false_database_.exchange(is_false) && is_false) report(false_claim("its log", log.position));
  }

  bool is_database_ahead_of(RaftPosition end) const { return applied_index_ > end.index; }

  std::string false_claim(std::string_view whose_log, RaftPosition end) const {
    return fmt::format("has a damaged database, which claims to have applied entry {} though {} ends at {}",
                       applied_index_, whose_log, end.index);
  }

  /// Throws until the log has been checked, so that the others are told nothing rather than something wrong.
  WalSummary log() const {
    const std::lock_guard guard(log_mutex_);
    disk_.follow_log(log_.value());
    return *log_;
  }

  /// On a log without entries etcd would take its old identity, and vote as if it had never held anything.
  bool has_sound_log() const {
    const WalSummary reading = log();
    return disk_.has_data() && reading.damage.empty() && !has_false_database_ && reading.position != RaftPosition{};
  }

  void forget_the_data() {
    scrubber_.start_afresh();
    is_rotten_ = false;
    is_leaving_ = false;
    failures_on_data_ = 0;
  }

  /// Whether the running member is damaged, and can be replaced now.
  bool must_rejoin() {
    if (options_.damaged_member == DamagedMember::is_left_alone) return false;
    const std::optional<EtcdScrubber::Finding> finding = scrubber_.poll();
    if (!finding) return false;
    const std::string obstacle =
        finding->may_rejoin ? obstacle_to_rejoining(find_leader()) : "it can be rebuilt from a sound member";
    if (!obstacle.empty()) {
      report_waiting(fmt::format("{}, and keeps its data until {}", finding->damage, obstacle));
      return false;
    }
    // Each says that it goes before it looks at the others, so two never go at once.
    is_leaving_ = true;
    const auto is_joining = [](const auto& member) { return member && member->joining; };
    is_leaving_ = std::ranges::count_if(ask_everybody(), is_joining) == 1;
    if (is_leaving_) report(finding->damage + ", and gives up its data");
    return is_leaving_;
  }

  void note_run() try {
    const auto stored = EtcdAdmin(every_member(), kWritePatience).head(options_.own_index);
    const std::optional<protocol::Head> head = stored ? protocol::decode_head(*stored) : std::nullopt;
    if (!head) return;
    if (disk_.run() != raw(head->run)) disk_.note_run(raw(head->run));
    has_noted_run_ = true;
  } catch (const std::exception&) {
    // The disk may be full. That must not keep the member from being checked, and the next look tries again.
  }

  /// On another thread, since each machine that is down takes a second.
  void listen_to_the_others() {
    const Instant now = std::chrono::steady_clock::now();
    if (!answers_.valid() && now >= next_listen_) {
      next_listen_ = now + kListenEvery;
      answers_ = std::async(std::launch::async, [this] { return ask_everybody(); });
    }
    if (!answers_.valid() || answers_.wait_for(0s) != std::future_status::ready) return;
    const AllStatuses all = answers_.get();
    is_another_starting_ =
        std::ranges::any_of(all, [](const auto& each) { return each && each->cleared && !each->served; });
    // Such a member still answers reads, and so seems to serve.
    if (is_forked(all, options_.own_index)) cleared_ = false;
    for (std::size_t index = 0; index < all.size(); ++index) {
      lots_heard_[index] = all[index] ? all[index]->lot : 0;
      if (index != options_.own_index && all[index] && all[index]->served)
        memory_.keep_heard(index, all[index]->committed);
    }
  }

  bool was_restored(const AllStatuses& all) const {
    // Its log may have grown while the others were asked.
    const std::optional<MemberStatus> own = own_status();
    return std::ranges::any_of(
        all, [&](const auto& other) { return other && shows_restored(*other, own, options_.own_index); });
  }

  bool is_another_restored(const AllStatuses& all) const {
    for (std::size_t index = 0; index < all.size(); ++index) {
      if (shows_restored(*all[options_.own_index], all[index], index)) return true;
    }
    return false;
  }

  bool disk_was_swapped() const { return stamp_ms_ && disk_.stamp_ms() != stamp_ms_; }

  void stamp(os::Durability durability) {
    if (!cleared_) memory_.keep(std::nullopt, {});
    stamp_ms_ = disk_.stamp(durability);
    if (cleared_) memory_.keep(stamp_ms_, log().position);
  }

  MemberStatus own_status() const {
    const WalSummary reading = log();
    // The first stamp comes after the first writes, and a survivor may have been put back without its own. The others
    // must not found a cluster beside either.
    const bool has_seen_an_election = reading.position.term > kFoundingTerm;
    const bool offers_tail = (failed_turns_ > 0 && !cleared_) || (may_refound_ && disk_.is_joining());
    std::error_code unreadable;
    return {.blank = !disk_.stamp_ms() && !has_seen_an_election,
            .cleared = cleared_,
            .served = served_,
            .joining = is_leaving_ || disk_.is_joining(),
            .has_empty_store = !options_.witness.empty() && !fs::exists(options_.witness, unreadable),
            .failed_turns = failed_turns_,
            .position = reading.damage.empty() && !has_false_database_ ? reading.position : RaftPosition{},
            .committed = reading.committed,
            .term_starts = reading.term_starts,
            .run = disk_.run(),
            .lot = lot_,
            .tail = offers_tail ? reading.tail : std::vector<RaftEntry>(),
            .is_excused = is_excused_,
            .heard = memory_.recall_heard(options_.members.size()),
            .lots_heard = std::vector<u64>(lots_heard_.begin(), lots_heard_.end())};
  }

  std::optional<MemberStatus> ask(const EtcdMemberConfig& config) const {
    return &config == &self_ ? own_status() : status_of(config, options_.credentials);
  }

  AllStatuses ask_everybody() const {
    AllStatuses all;
    for (const EtcdMemberConfig& config : options_.members) all.push_back(ask(config));
    disregard_foreign_logs(all);
    return all;
  }

  static u32 most_failed_turns(const AllStatuses& all) {
    u32 most = 0;
    for (const auto& member : all) most = std::max(most, member ? member->failed_turns : 0);
    return most;
  }

  /// Whether it has long run without a quorum, beside enough others to make one, while another member waits. One
  /// whose log may be of another run or is forked, or whose machine was restored, has no turn at all. One that must
  /// take over entries stops for that.
  bool has_had_its_turn() {
    const Instant now = std::chrono::steady_clock::now();
    if (now < next_watch_) return false;
    next_watch_ = now + kWatchEvery;
    if (served_ && takes_a_write(self_)) {
      stuck_for_ = {};
      last_in_company_ = now;
      election_timeout_.note_write();
      return false;
    }
    election_timeout_.note_no_write(log().current_term);
    const AllStatuses all = ask_everybody();
    if (is_majority_heard(all)) last_in_company_ = now;
    if (may_be_foreign(all, options_.own_index) || was_restored(all) || is_forked(all, options_.own_index)) return true;
    is_taker_ = !is_majority_cleared(all) && !tail_to_take_over(all, options_.own_index).empty();
    if (is_taker_) return true;
    if (!is_majority_cleared(all) || !is_awaited(all, options_.own_index) || others_have_quorum()) return false;
    // The time adds up while its partners change, or they might all take their turns beside it for ever.
    stuck_for_ += kWatchEvery;
    return stuck_for_ > kTurn + kTurnGrowth * most_failed_turns(all);
  }

  /// Only while etcd is not running. It keeps its vote and its data, and starts again when it is the best choice.
  void end_turn_if_awaited() {
    AllStatuses all = ask_everybody();
    if (!is_awaited(all, options_.own_index) || others_have_quorum()) return;
    memory_.keep(std::nullopt, {});
    // It stays within one of the others, so that it is soon tried again if one of them fails too.
    all[options_.own_index].reset();
    failed_turns_ = std::min<u32>(failed_turns_, most_failed_turns(all)) + 1;
    cleared_ = false;
    failed_starts_ = 0;
  }

  /// For a disk that is empty or damaged, that may be old, or on which etcd has not served.
  std::optional<os::Invocation> decide_from_peers(const std::stop_token& stop) {
    AllStatuses all = ask_everybody();
    if (may_be_foreign(all, options_.own_index)) {
      cleared_ = false;
      memory_.keep(std::nullopt, {});
      report_waiting(
          "has the log of another run than other members have, and stays out; move away the folder of the wrong run");
      return std::nullopt;
    }
    if (is_any_foreign_log_cleared(all)) {
      report_waiting("waits for a member with the log of another run to stop");
      return std::nullopt;
    }
    if (was_restored(all)) {
      cleared_ = false;
      memory_.keep(std::nullopt, {});
      report("has an older disk than another member remembers, so its machine has been restored");
      return std::nullopt;
    }
    if (is_forked(all, options_.own_index)) {
      cleared_ = false;
      memory_.keep(std::nullopt, {});
      report_waiting(others_have_quorum() ? kHasWhatOthersLost
                                          : "has committed other entries than another member, and stays out");
      return std::nullopt;
    }
    const bool may_be_up = std::ranges::any_of(all, [](const auto& member) { return !member || member->served; });
    if (may_be_up && others_have_quorum()) return are_enough_heard(all) ? follow_the_quorum() : wait_to_compare();
    if (is_any_fork_cleared(all)) {
      report_waiting("waits for a member that has committed other entries to stop");
      return std::nullopt;
    }
    // Only now, since a member that has a quorum does not stop.
    if (is_another_restored(all)) {
      report_waiting("waits for a member whose machine has been restored to stop");
      return std::nullopt;
    }

    take_over_tail(all);
    const auto is_blank = [](const auto& member) { return member && member->blank; };
    if (log().position == RaftPosition{} && std::ranges::all_of(all, is_blank)) return bootstrap(all, stop);
    if (!disk_.has_data()) {
      report_waiting(
          "has no data, and waits until the other members have a quorum, or are all there to found a new cluster");
    } else if (may_refound_ && is_best_survivor(all, options_.own_index)) {
      if (options_.trusts_disk || !are_most_stores_empty(all, options_.stores)) return refound();
      report_waiting(
          "may lack what was acknowledged, and waits for a lost disk, since most of the stores are lost too");
    } else if (!has_sound_log() || is_left_out(all, options_.own_index)) {
      report_waiting("cannot start from its data, and waits until the other members have a quorum");
    } else if (cleared_ || may_start(all, options_.own_index)) {
      return are_enough_heard(all) ? start_from_disk() : wait_to_compare();
    } else if (!are_enough_to_compare(all)) {
      report_waiting(
          fmt::format("cannot tell whether its disk is old, and waits for a quorum, or for {} to compare it with",
                      fmt::join(silent_in(all), " and ")));
    } else if (is_an_entry_lost(all)) {
      report_waiting("lacks entries that only a damaged log has, and waits for a newer disk");
    } else {
      report_waiting("is behind, and lets the other members elect a leader without it");
    }
    return std::nullopt;
  }

  /// A member that cannot start, or one that is joining, may be the only one that still has an acknowledged write.
  void take_over_tail(AllStatuses& all) {
    std::span<const RaftEntry> tail = tail_to_take_over(all, options_.own_index);
    if (tail.empty() && may_refound_) tail = tail_for_survivor(all, options_.own_index);
    if (tail.empty()) return;
    disk_.append_to_log(tail);
    report("has taken over the last entries of a member that cannot start or has no vote");
    check_log();
    all[options_.own_index] = own_status();
  }

  std::vector<std::string> silent_in(const AllStatuses& all) const {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < all.size(); ++index) {
      if (!all[index]) names.push_back(options_.members[index].name);
    }
    return names;
  }

  /// The others have taken a write without it, so a majority holds whatever it may have forgotten.
  std::optional<os::Invocation> follow_the_quorum() {
    const std::optional<Leader> leader = find_leader();
    if (leader && has_lost(leader->own_status, own_status())) {
      report_waiting(kHasWhatOthersLost);
      return std::nullopt;
    }
    // Only committed entries are applied, and the leader has them all.
    const bool is_refuted =
        leader && is_database_ahead_of(log().position) && is_database_ahead_of(leader->own_status.position);
    const bool cannot_start = !has_sound_log() || is_refuted || (leader && !has_vote(*leader));
    if (cannot_start || is_rotten_ || failures_on_data_ >= kMostFailedStarts) {
      const std::string obstacle = obstacle_to_rejoining(leader);
      if (obstacle.empty() && is_refuted && has_sound_log())
        report(false_claim("the leader's log", leader->own_status.position));
      if (obstacle.empty()) return rejoin(leader.value());
      report_waiting("has no sound data, and waits to rejoin until " + obstacle);
      if (cannot_start) return std::nullopt;
    }
    if (leader) disk_.set_joining(false);
    if (!cleared_) disk_.copy_data_aside();
    discard_old_copies(leader ? leader->own_status : own_status());
    return start_from_disk();
  }

  /// One that has entries which this other log lacks stays, however old it is.
  void discard_old_copies(const MemberStatus& holder) const {
    const std::vector<Path> copies = disk_.copies();
    for (const Path& copy : copies | std::views::drop(kSpareCopies)) {
      try {
        if (!has_lost(holder, status_by(read_wal_of_copy(copy)))) disk_.discard(copy);
      } catch (const std::exception&) {
        // So does one that cannot be read just now.
      }
    }
  }

  /// Even if the others have a quorum, for its leader might replace this member's log as soon as they met.
  std::optional<os::Invocation> wait_to_compare() {
    report_waiting(fmt::format("{} no majority of the members, and waits to compare its log with theirs",
                               last_in_company_ && has_been_away() ? "has long heard" : "hears"));
    return std::nullopt;
  }

  os::Invocation start_from_disk() {
    if (!cleared_) is_excused_ = true;
    cleared_ = true;
    is_rotten_ = false;
    is_leaving_ = false;
    next_watch_ = std::chrono::steady_clock::now() + kWatchEvery;
    if (disk_.stamp_ms()) stamp(os::Durability::transient);
    return with_configured_peers("existing");
  }

  /// Nothing unless it is one of the others, and both it and its supervisor can be reached from here.
  std::optional<Leader> find_leader() const {
    for (const EtcdMemberConfig& config : options_.members) {
      const EtcdAdmin admin = admin_of(config, kWritePatience);
      const std::optional<EtcdStatus> status = &config == &self_ ? std::nullopt : admin_of(config).status(0);
      if (!status || !status->leads || !admin.healthy()) continue;
      if (const auto own_status = ask(config))
        return Leader{admin, *own_status, status->database_bytes, admin.members()};
    }
    return std::nullopt;
  }

  bool has_vote(const Leader& leader) const {
    const std::optional<EtcdMember> self = find_self(leader.members);
    return self && !self->learner && self->id == log().member;
  }

  /// What a replacement would have to wait for. It is empty if one can catch up now.
  std::string obstacle_to_rejoining(const std::optional<Leader>& leader) const {
    if (!leader) return "it can reach the other members' leader";
    // A machine that has been replaced would remove its replacement. Its own idea of its name proves nothing.
    const std::vector<u64>& lots = leader->own_status.lots_heard;
    const u64 lot_heard = options_.own_index < lots.size() ? lots[options_.own_index] : 0;
    if (options_.remembers_disk && lot_heard != lot_)
      return lot_heard == 0 ? "their leader reaches it" : "its name leads to it, and not to another machine";
    const auto is_other_learner = [&](const EtcdMember& member) { return member.learner && !is_self(member); };
    if (disk_.has_data() && std::ranges::any_of(leader->members, is_other_learner))
      return "another member has rejoined";
    return disk_.has_room_for_member(leader->database_bytes) ? "" : "its disk has room for a new copy";
  }

  EtcdAdmin admin_of(const EtcdMemberConfig& config, Duration patience = kCallTimeout) const {
    return EtcdAdmin(
        {.endpoints = {config.client}, .credentials = options_.credentials, .sockets = options_.client_sockets},
        patience);
  }

  EtcdAdmin others() const {
    EtcdOptions etcd{.credentials = options_.credentials, .sockets = options_.client_sockets};
    for (const EtcdMemberConfig& config : options_.members) {
      if (&config != &self_) etcd.endpoints.push_back(config.client);
    }
    return EtcdAdmin(etcd, kCallTimeout);
  }

  EtcdOptions every_member() const {
    EtcdOptions etcd{
        .prefix = options_.prefix, .credentials = options_.credentials, .sockets = options_.client_sockets};
    for (const EtcdMemberConfig& config : options_.members) etcd.endpoints.push_back(config.client);
    return etcd;
  }

  /// Only a member that knows a leader is waited for long, so that a look at a lost quorum stays short.
  bool takes_a_write(const EtcdMemberConfig& config) const {
    const std::optional<EtcdStatus> status = admin_of(config).status(0);
    return status && admin_of(config, status->knows_a_leader ? kWritePatience : kCallTimeout).healthy();
  }

  bool others_have_quorum() const {
    return std::ranges::any_of(
        options_.members, [&](const EtcdMemberConfig& config) { return &config != &self_ && takes_a_write(config); });
  }

  /// etcd derives the cluster's id from the token, and takes no message from a member that has another. So the disk of
  /// an earlier run of the same name can do no harm, even while no supervisor sees it.
  os::Invocation bootstrap(const AllStatuses& all, const std::stop_token& stop) {
    // A founder that died before its first entry has left a log from which etcd would learn of no member.
    if (disk_.has_data()) disk_.set_data_aside();
    check_log();
    discard_old_copies(own_status());
    u64 lots = 0;
    for (const auto& member : all) lots += member.value().lot;
    supervisor::sleep_for(options_.own_index * kBootstrapStagger, stop);
    os::Invocation founder = with_configured_peers("new");
    founder.arguments.push_back(fmt::format("--initial-cluster-token={}-{:016x}", options_.cluster, lots));
    return founder;
  }

  /// It becomes the only member, and the others rejoin. The stores halt the run if they have witnessed more than it
  /// has.
  os::Invocation refound() {
    if (!has_refounded_) disk_.copy_data_aside();
    has_refounded_ = true;
    discard_old_copies(own_status());
    // etcd would drop the entries that it does not know to be committed, though they may have been acknowledged.
    disk_.commit_whole_log();
    report("founds the cluster again from its own log, which the stores must now confirm");
    os::Invocation alone = start_from_disk();
    alone.arguments.emplace_back("--force-new-cluster");
    return alone;
  }

  /// Replaces this member by a learner with an empty disk. After any step, prepare() can begin again. The old data is
  /// kept until the old member has been removed.
  os::Invocation rejoin(const Leader& leader) {
    const std::optional<EtcdMember> old_self = find_self(leader.members);
    disk_.set_joining(true);
    if (old_self) leader.admin.remove(old_self->id);
    // What a learner has fetched is worth nothing, and would push out the copies that are.
    const bool is_learners = old_self && old_self->learner && old_self->id == log().member;
    is_learners ? disk_.discard_data() : disk_.set_data_aside();
    discard_old_copies(leader.own_status);
    check_log();
    forget_the_data();
    is_excused_ = true;
    cleared_ = true;
    stamp(os::Durability::durable);
    std::vector<std::string> peers;
    for (const EtcdMember& member : leader.admin.add_learner(self_.peer_url)) {
      // A member has no name until it has started, and etcd takes any for it meanwhile.
      const std::string& url = member.peer_urls.at(0);
      peers.push_back(fmt::format("{}={}", url == self_.peer_url ? self_.name : fmt::format("{:x}", member.id), url));
    }
    report("rejoins as a learner, with a new identity and an empty disk");
    return invocation(peers, "existing");
  }

  bool is_self(const EtcdMember& member) const { return member.peer_urls.at(0) == self_.peer_url; }

  std::optional<EtcdMember> find_self(const std::vector<EtcdMember>& members) const {
    const auto bootstrap = std::ranges::find_if(members, [&](const EtcdMember& member) { return is_self(member); });
    return bootstrap != members.end() ? std::optional(*bootstrap) : std::nullopt;
  }

  /// Returns whether the member is a voter in a working cluster. If it is a learner, this asks for its promotion.
  bool become_voter() {
    // A learner refuses this call.
    if (takes_a_write(self_)) {
      end_joining();  // The answer to its promotion may have come too late.
      election_timeout_.note_write();
      cleared_ = true;
      is_excused_ = false;
      failed_starts_ = 0;
      may_refound_ = false;
      failed_turns_ = 0;
      failures_on_data_ = 0;
      most_looks_left_out_ = kLooksLeftOut;
      waits_for_.clear();
      return true;
    }
    if (!disk_.is_joining()) {
      checks_left_out_ += others_have_quorum() ? 1 : 0;
      return false;
    }
    try {
      if (const auto self = find_self(others().members()); self && self->learner) {
        others().promote(self->id);
        end_joining();
      }
    } catch (const EtcdError&) {
      // It has not caught up yet, or there is no quorum just now.
    }
    return false;
  }

  void end_joining() {
    const bool was_joining = disk_.is_joining();
    disk_.set_joining(false);
    if (was_joining) report("has caught up, and votes again");
  }

  os::Invocation with_configured_peers(const std::string& state) const {
    std::vector<std::string> peers;
    for (const EtcdMemberConfig& config : options_.members) peers.push_back(config.name + "=" + config.peer_url);
    return invocation(peers, state);
  }

  os::Invocation invocation(const std::vector<std::string>& peers, const std::string& state) const {
    const std::string scheme = options_.credentials ? "https://" : "http://";
    std::vector<std::string> arguments{
        "--name=" + self_.name, "--data-dir=" + options_.folder.string(),
        "--listen-peer-urls=" + options_.listen_peer_url, "--initial-advertise-peer-urls=" + self_.peer_url,
        "--listen-client-urls=" + options_.listen_client_url, "--advertise-client-urls=" + scheme + self_.client,
        "--listen-metrics-urls=" + options_.listen_metrics_url,
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + state,
        fmt::format("--heartbeat-interval={}", protocol::kEtcdHeartbeatInterval / 1ms),
        fmt::format("--election-timeout={}", election_timeout_.value() / 1ms), "--pre-vote", "--logger=zap",
        "--log-level=warn",
        // That check refuses any change for five seconds after a member reconnects. Ours never cost a quorum.
        "--strict-reconfig-check=false",
        // Nobody reads old revisions. Dropping them, and old logs, keeps memory and disk flat.
        "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s", "--snapshot-count=2000", "--max-wals=2",
        "--max-snapshots=2"};
    if (options_.credentials) add_tls(arguments, *options_.credentials);
    return {.program = options_.program,
            .arguments = std::move(arguments),
            .environment = environment_for_etcd(options_.dialler_url),
            .working_folder = prepare_socket_folder()};
  }

  /// Empty if its clients reach it by a port.
  Path clients_socket() const {
    const std::string& url = options_.listen_client_url;
    return url.starts_with("unix") ? options_.socket_folder / Path(url).filename() : Path();
  }

  /// Nobody could connect to it any more, and etcd makes its sockets only when it starts.
  bool has_lost_its_socket() const {
    std::error_code unreadable;
    return served_ && !clients_socket().empty() && !fs::exists(clients_socket(), unreadable) && !unreadable;
  }

  /// etcd replaces the other sockets that a crash has left, but would take its clients' one to be in use.
  Path prepare_socket_folder() const {
    Path folder = os::create_private_folder(options_.socket_folder);
    if (!clients_socket().empty()) fs::remove(clients_socket());
    return folder;
  }

  static void add_tls(std::vector<std::string>& arguments, const net::Credentials& credentials) {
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
  const u64 lot_;
  /// The stamp that this process wrote last. If the disk has another, the disk has been swapped.
  std::optional<i64> stamp_ms_;
  StampMemory memory_;
  EtcdScrubber scrubber_;
  EtcdLead lead_;
  ElectionTimeout election_timeout_;
  /// The scrubber has found damage, and etcd has been stopped for it.
  bool is_rotten_ = false;
  /// What the database claimed when etcd last was not running.
  u64 applied_index_ = 0;
  /// It was this supervisor that ended the running etcd.
  bool is_stopped_ = false;
  /// It did so for take_over_tail().
  bool is_taker_ = false;
  bool has_stepped_down_ = false;
  bool is_another_starting_ = false;
  bool has_refounded_ = false;
  bool has_noted_run_ = false;
  /// Since it last served: the starts that came to nothing, and those of them for which etcd blamed its data.
  u32 failed_starts_ = 0;
  u32 failures_on_data_ = 0;
  u64 checks_left_out_ = 0;
  u64 most_looks_left_out_ = kLooksLeftOut;
  /// When it was last in a quorum, or compared its log with a majority's.
  std::optional<Instant> last_in_company_;
  Instant next_watch_;
  Instant next_listen_;
  Instant next_wait_for_starter_;
  Duration stuck_for_{};
  std::string waits_for_;
  /// Other threads use the rest.
  mutable std::mutex log_mutex_;
  mutable std::optional<WalSummary> log_;
  std::atomic<bool> may_refound_;
  std::atomic<bool> is_excused_;
  /// Its claim is far beyond the log. The member then counts as one whose log is damaged.
  std::atomic<bool> has_false_database_ = false;
  std::atomic<bool> cleared_ = false;
  std::atomic<bool> served_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<u32> failed_turns_ = 0;
  std::vector<std::atomic<u64>> lots_heard_;
  std::future<AllStatuses> answers_;
  StatusPort status_port_;
};

}  // namespace

std::unique_ptr<supervisor::Service> etcd_service(EtcdServiceOptions options) {
  return std::make_unique<EtcdService>(std::move(options));
}

bool do_others_hold_its_log(const EtcdServiceOptions& member) {
  const std::vector<MemberStatus> logs = what_can_be_read(EtcdDisk(member.folder));
  std::size_t holders = 0;
  for (std::size_t index = 0; index < member.members.size(); ++index) {
    if (index == member.own_index) continue;
    const std::optional<MemberStatus> other = status_of(member.members[index], member.credentials);
    if (other && std::ranges::none_of(logs, [&](const MemberStatus& log) { return has_lost(*other, log); })) ++holders;
  }
  return holders > member.members.size() / 2;
}

bool may_log_be_replaced(const EtcdServiceOptions& member) try {
  MemberStatus own = status_by(EtcdDisk(member.folder).read_log());
  if (own.committed == RaftPosition{}) return true;
  std::vector<std::optional<MemberStatus>> all;
  for (const EtcdMemberConfig& config : member.members)
    all.push_back(all.size() == member.own_index ? own : status_of(config, member.credentials));
  return is_held_by_majority(all, member.own_index);
} catch (const std::exception&) {
  return false;  // The leader will ask again.
}

}  // namespace tickgrid::etcd
