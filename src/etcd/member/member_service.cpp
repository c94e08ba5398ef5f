#include "etcd/member/member_service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <boost/thread/synchronized_value.hpp>
#include <future>
#include <ranges>

#include "etcd/files/term_history.hpp"
#include "etcd/member/election_timeout.hpp"
#include "etcd/member/exit.hpp"
#include "etcd/member/lead.hpp"
#include "etcd/member/member_invocation.hpp"
#include "etcd/member/member_machine.hpp"
#include "etcd/member/scrubber.hpp"
#include "etcd/ports/status_port.hpp"
#include "os/resources.hpp"
#include "protocol/log/log_copy.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

constexpr Duration kListenEvery = 1s;
constexpr Duration kCallTimeout = 500ms;
constexpr int kInquiriesOfRotten = 5;
/// A write waits for the members' disks. It is given as long as a coordinator gives one, since the run goes on with
/// that.
constexpr Duration kWritePatience = 2s;
/// The members of a new cluster start this far apart. If they started together, each would wait a second for an answer
/// from another that is not serving yet.
constexpr Duration kBootstrapStagger = 80ms;
/// The term of the entries that a founder writes before any election.
constexpr u64 kFoundingTerm = 1;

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

/// etcd's id for the member that sent this request, or 0.
u64 sender_of(const std::string& request) {
  constexpr std::string_view kHeader = "\r\nX-Server-From: ";
  const std::size_t header = request.find(kHeader);
  return header < request.find("\r\n\r\n") ? std::strtoull(&request[header + kHeader.size()], nullptr, 16) : 0;
}

/// What lies beyond damage is unknown, so no other log can be said to hold it.
bool is_known_to_hold(const MemberStatus& holder, const WalSummary& log) {
  return log.damage.empty() && !has_lost(holder, status_by(log));
}

/// The member's own log, and those that it has set aside.
std::vector<WalSummary> what_can_be_read(const EtcdDisk& disk) {
  std::vector<WalSummary> logs;
  const auto attempt = [](const auto& read) {
    try {
      read();
    } catch (const std::exception&) {
      // A dead disk has nothing left to lose.
    }
  };
  attempt([&] { logs.push_back(disk.read_log()); });
  attempt([&] {
    for (const Path& copy : disk.copies()) attempt([&] { logs.push_back(EtcdDisk::read_log_of_copy(copy)); });
  });
  return logs;
}

MemberMachine machine_for(const EtcdServiceOptions& options) {
  std::vector<std::string> names;
  for (const EtcdMemberConfig& config : options.members) names.push_back(config.name);
  return MemberMachine({std::move(names), options.own_index, options.stores, options.trusts_disk, options.may_refound,
                        options.remembers_disk});
}

Instant clock_now() { return std::chrono::steady_clock::now(); }

/// Looks at the disk and at the other members for a MemberMachine, and does what that decides.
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
        machine_(machine_for(options_)),
        sightings_(std::vector<u64>(options_.members.size())),
        status_port_(options_.listen_status, options_.credentials,
                     [this] { return heading_of(self_) + to_text(own_status()); }) {}

  std::optional<os::Invocation> prepare(const std::stop_token& stop) override try {
    const Duration absence = machine().time_to_stay_away();
    if (absence > 0s) supervisor::sleep_for(absence, stop);
    machine_->begin_attempt();
    is_stopped_ = false;
    has_noted_run_ = false;
    const bool was_swapped = disk_was_swapped();
    if (was_swapped) machine_->doubt_disk();
    check_log();
    if (machine().may_end_turn()) end_turn_if_awaited();
    supervisor::claim_folder(options_.folder, etcd_owner(options_.own_index, options_.run), options_.notify);
    fs::permissions(options_.folder, fs::perms::owner_all);
    if (!disk_.stamp_ms()) disk_.keep_lot(lot_);
    if (was_swapped) {
      forget_the_data();
      stamp(os::Durability::durable);
    }
    Inquiry inquiry;
    MemberMachine::Action action = inquire(inquiry);
    // It was stopped because nothing stood in its way. One late answer must not put it back on its damaged data.
    const auto turns_back = [&] {
      return machine().is_rotten() && std::holds_alternative<MemberMachine::Follow>(action);
    };
    for (int asked = 1; asked < kInquiriesOfRotten && turns_back() && supervisor::sleep_for(kListenEvery, stop);
         ++asked) {
      inquiry = {};
      action = inquire(inquiry);
    }
    if (inquiry.found.statuses) offer_what_survivors_lack(*inquiry.found.statuses);
    std::optional<os::Invocation> invocation = carry_out(action, inquiry, stop);
    if (invocation && inquiry.found.statuses) machine_->note_company(clock_now());
    return invocation;
  } catch (const std::exception&) {
    machine_->note_failed_start();
    throw;
  }

  bool check() override {
    is_stopped_ = is_stopped_ || !may_go_on();
    return !is_stopped_;
  }

  void ended(const os::Exit& exit) override {
    const bool is_data_bad = machine_->note_exit(blames_its_data(exit.output));
    if (is_data_bad && options_.on_bad_data) options_.on_bad_data(options_.own_index);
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

  /// What has been found out for one decision.
  struct Inquiry {
    MemberMachine::Findings found;
    std::optional<Leader> leader;
  };

  bool may_go_on() {
    if (machine().has_been_away(clock_now()) || disk_was_swapped() || machine().is_rotten()) return false;
    if (has_lost_its_socket() || must_step_down() || needs_longer_elections() || has_had_its_turn()) return false;
    if (!machine().has_served()) become_voter();
    const bool has_served = machine().has_served();
    if (stamp_ms_ || has_served) stamp(stamp_ms_ ? os::Durability::transient : os::Durability::durable);
    if (!has_served) return !machine().is_long_left_out();
    if (!has_noted_run_) note_run();
    note_terms();
    if (options_.remembers_disk) listen_to_the_others();
    return machine().is_cleared() && !must_rejoin();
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
    if (finding == EtcdLead::Finding::passed_on_for_link)
      report("is slow to reach the other members, and has passed the lead to one of them");
    if (finding != EtcdLead::Finding::stuck) return false;
    if (!machine_->steps_down(clock_now())) return false;
    report("leads, but gets its writes to too few members, and stops so that the others elect another leader");
    return true;
  }

  /// Only while etcd is not running. It is never started on a damaged log, which it might cut short and then vote with.
  void check_log() {
    const WalSummary log = disk_.read_log();
    const std::lock_guard guard(log_mutex_);
    // A log that has lost its end may be as short as an old one, whatever the stamp says.
    const auto is_whole = [&](RaftPosition known) { return log.position >= known && !log.has_gap; };
    if (log_) {
      if (!is_whole(log_->position)) machine_->doubt_disk();
    } else {
      const std::optional<RaftPosition> remembered = memory_.recall(disk_.stamp_ms());
      machine_->find_disk(remembered && is_whole(*remembered));
    }
    if (!log.damage.empty() && (!log_ || log_->damage.empty()))
      report("has a damaged write-ahead log, at " + log.damage);
    check_database(log);
    log_ = log;
  }

  void check_database(const WalSummary& log) {
    const std::string damage = disk_.find_silent_damage(log);
    if (!has_false_database_.exchange(!damage.empty()) && !damage.empty()) report("has a damaged database, " + damage);
  }

  /// Throws until the log has been checked, so that the others are told nothing rather than something wrong.
  WalSummary log() const {
    const std::lock_guard guard(log_mutex_);
    disk_.follow_log(log_.value());
    return *log_;
  }

  MemberMachine::Disk look_at_disk() const {
    const WalSummary reading = log();
    const bool has_data = disk_.has_data();
    return {
        .has_data = has_data,
        .is_sound = has_data && reading.damage.empty() && !has_false_database_ && reading.position != RaftPosition{},
        .is_joining = disk_.is_joining(),
        .log_end = reading.position,
        .founding = disk_.founding()};
  }

  void forget_the_data() {
    scrubber_.start_afresh();
    machine_->note_new_data();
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
    machine_->announce_leaving(true);
    const auto is_joining = [](const auto& member) { return member && member->joining; };
    const bool is_alone = std::ranges::count_if(ask_everybody(), is_joining) == 1;
    machine_->announce_leaving(is_alone);
    if (!is_alone) return false;
    report(finding->damage + ", and gives up its data");
    machine_->give_up_data();
    return true;
  }

  void note_terms() const try { keep_term_starts(options_.folder, log()); } catch (const std::exception&) {
    // The disk may be full, and the next look tries again.
  }

  /// The lender may be gone by the time that they are needed.
  void keep_lent_terms(const MemberStatus& own) try {
    const std::lock_guard guard(log_mutex_);
    adopt_earlier_terms(options_.folder, own.term_starts, log_.value());
  } catch (const std::exception&) {
    // The disk may be full, and the next look tries again.
  }

  void note_run() try {
    const auto stored = EtcdAdmin(every_member(), kWritePatience).head(options_.own_index);
    const std::optional<protocol::Head> head = stored ? protocol::decode_head(*stored) : std::nullopt;
    if (!head) return;
    if (disk_.run() != raw(head->run)) disk_.note_run(raw(head->run));
    disk_.note_peer_url(self_.peer_url);
    has_noted_run_ = true;
  } catch (const std::exception&) {
    // The disk may be full. That must not keep the member from being checked, and the next look tries again.
  }

  /// On another thread, since each machine that is down takes a second.
  void listen_to_the_others() {
    const Instant now = clock_now();
    if (!answers_.valid() && now >= next_listen_) {
      next_listen_ = now + kListenEvery;
      answers_ = std::async(std::launch::async, [this] { return ask_everybody(); });
    }
    if (!answers_.valid() || answers_.wait_for(0s) != std::future_status::ready) return;
    const AllStatuses all = answers_.get();
    machine_->hear_while_serving(all);
    keep_lent_terms(all[options_.own_index].value());
    for (std::size_t index = 0; index < all.size(); ++index) {
      sightings_->at(index) = all[index] ? all[index]->process : 0;
      if (index != options_.own_index && all[index] && all[index]->served)
        memory_.keep_heard(index, all[index]->committed);
    }
  }

  bool disk_was_swapped() const { return stamp_ms_ && disk_.stamp_ms() != stamp_ms_; }

  void stamp(os::Durability durability) {
    if (!machine().is_cleared()) memory_.keep(std::nullopt, {});
    stamp_ms_ = disk_.stamp(durability);
    if (machine().is_cleared()) memory_.keep(stamp_ms_, log().position);
  }

  MemberStatus own_status() const {
    const WalSummary reading = log();
    // The first stamp comes after the first writes, and a survivor may have been put back without its own. The others
    // must not found a cluster beside either.
    const bool has_seen_an_election = reading.position.term > kFoundingTerm;
    std::error_code unreadable;
    const MemberMachine state = machine();
    return state.status({.blank = !disk_.stamp_ms() && !has_seen_an_election,
                         .joining = disk_.is_joining(),
                         .has_empty_store = !options_.witness.empty() && !fs::exists(options_.witness, unreadable),
                         .position = reading.damage.empty() && !has_false_database_ ? reading.position : RaftPosition{},
                         .committed = reading.committed,
                         .term_starts = reading.term_starts,
                         .run = disk_.run(),
                         .lot = lot_,
                         .tail = tail_of(reading),
                         .heard = memory_.recall_heard(options_.members.size()),
                         .process = process_,
                         .sightings = sightings_.get(),
                         .member = reading.member});
  }

  /// Their disks may be older than that of a member that is joining, and only they can found etcd again.
  void offer_what_survivors_lack(MemberStatuses all) {
    const std::optional<u64> last = last_entry_of_survivors(all);
    if (options_.may_refound && disk_.is_joining() && last && *last < log().committed.index)
      longer_tail_ = read_entries_after(options_.folder, *last);
  }

  std::vector<RaftEntry> tail_of(const WalSummary& reading) const {
    const auto longer = longer_tail_.synchronize();
    return !longer->empty() && longer->back().position == reading.position ? *longer : reading.tail;
  }

  AllStatuses ask_everybody() const {
    AllStatuses all;
    for (const EtcdMemberConfig& config : options_.members)
      all.push_back(&config == &self_ ? std::nullopt : status_of(config, options_.credentials));
    // Last, since its log may grow while the others are asked, and they may have heard of that.
    all[options_.own_index] = own_status();
    disregard_foreign_logs(all);
    lend_earlier_terms(all);
    return all;
  }

  bool has_had_its_turn() {
    const Instant now = clock_now();
    if (!machine_->is_look_due(now)) return false;
    if (machine().has_served() && takes_a_write(self_)) {
      machine_->note_write(now);
      election_timeout_.note_write();
      return false;
    }
    election_timeout_.note_no_write(log().current_term);
    const AllStatuses all = ask_everybody();
    if (const std::optional<bool> must_stop = machine_->judge_turn(now, all, std::nullopt)) return *must_stop;
    const bool quorum = others_have_quorum();
    return machine_->judge_turn(now, all, quorum).value();
  }

  void end_turn_if_awaited() {
    const AllStatuses all = ask_everybody();
    if (!is_awaited(all, options_.own_index) || others_have_quorum()) return;
    memory_.keep(std::nullopt, {});
    machine_->end_turn(all);
  }

  /// Answers the machine's questions until it has decided.
  MemberMachine::Action inquire(Inquiry& inquiry) const {
    using enum MemberMachine::Question;
    MemberMachine::Findings& found = inquiry.found;
    while (true) {
      MemberMachine::Action action = machine().decide(clock_now(), look_at_disk(), found);
      const auto* question = std::get_if<MemberMachine::Question>(&action);
      if (question == nullptr) return action;
      if (*question == statuses) found.statuses = ask_everybody();
      if (*question == quorum) found.quorum = others_have_quorum();
      if (*question == obstacle) found.obstacle = obstacle_to_rejoining(inquiry.leader);
      if (*question != leader) continue;
      inquiry.leader = find_leader();
      found.leader.emplace();
      if (inquiry.leader) found.leader = MemberMachine::Leader{inquiry.leader->own_status, has_vote(*inquiry.leader)};
    }
  }

  std::optional<os::Invocation> carry_out(const MemberMachine::Action& action, const Inquiry& inquiry,
                                          const std::stop_token& stop) {
    std::optional<os::Invocation> invocation;
    std::visit(Overloaded{
                   [](MemberMachine::Question) {},
                   [&](const MemberMachine::Wait& wait) { report_waiting(wait.reason); },
                   [&](const MemberMachine::Disown& disown) {
                     machine_->doubt_disk();
                     memory_.keep(std::nullopt, {});
                     report_waiting(disown.reason);
                   },
                   [&](const MemberMachine::TakeOver& tail) {
                     disk_.append_to_log(tail.entries);
                     machine_->note_taken_over();
                     report("has taken over the last entries of a member that cannot start or has no vote");
                     check_log();
                   },
                   [&](MemberMachine::Bootstrap) { invocation = bootstrap(inquiry.found.statuses.value(), stop); },
                   [&](MemberMachine::Refound) { invocation = refound(); },
                   [&](MemberMachine::Rejoin) { invocation = rejoin(inquiry.leader.value()); },
                   [&](const MemberMachine::Follow& follow) {
                     if (!follow.delay.empty()) report_waiting(follow.delay);
                     invocation = follow_the_quorum(inquiry.leader);
                   },
                   [&](MemberMachine::Start) { invocation = start_from_disk(); },
               },
               action);
    return invocation;
  }

  os::Invocation follow_the_quorum(const std::optional<Leader>& leader) {
    if (leader) disk_.set_joining(false);
    if (!machine().is_cleared()) disk_.copy_data_aside();
    discard_old_copies(leader ? leader->own_status : own_status());
    return start_from_disk();
  }

  /// One that has entries which this other log lacks stays, however old it is.
  void discard_old_copies(const MemberStatus& holder) const {
    for (const Path& copy : disk_.surplus_copies()) {
      try {
        if (is_known_to_hold(holder, EtcdDisk::read_log_of_copy(copy))) disk_.discard(copy);
      } catch (const std::exception&) {
        // So does one that cannot be read just now.
      }
    }
  }

  os::Invocation start_from_disk() {
    machine_->clear(clock_now());
    if (disk_.stamp_ms()) stamp(os::Durability::transient);
    return with_configured_peers("existing");
  }

  /// Nothing unless it is one of the others, and both it and its supervisor can be reached from here.
  std::optional<Leader> find_leader() const {
    for (const EtcdMemberConfig& config : options_.members) {
      const EtcdAdmin admin = admin_of(config, kWritePatience);
      const std::optional<EtcdStatus> status = &config == &self_ ? std::nullopt : admin_of(config).status(0);
      if (!status || !status->leads || !admin.healthy()) continue;
      if (const auto own_status = status_of(config, options_.credentials))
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
    if (options_.remembers_disk) {
      const std::vector<u64>& sightings = leader->own_status.sightings;
      const u64 reached = options_.own_index < sightings.size() ? sightings[options_.own_index] : 0;
      if (reached == 0) return "their leader reaches it";
      const auto voters = std::size_t(std::ranges::count(leader->members, false, &EtcdMember::learner));
      if (reached != process_ || !is_vouched_for(ask_everybody(), options_.own_index, voters))
        return "its name leads most of the members to it, and not to another machine";
    }
    // A member that serves keeps its vote for as long as another seat has none.
    const auto goes_first = [&](const EtcdMember& member) {
      return member.learner && !is_self(member) && (machine().has_served() || !is_abandoned(member, *leader));
    };
    if (disk_.has_data() && std::ranges::any_of(leader->members, goes_first)) return "another member has rejoined";
    return disk_.has_room_for_member(leader->database_bytes) ? "" : "its disk has room for a new copy";
  }

  /// Whether it is a learner whose supervisor answers neither this one nor the leader's, so that nobody will promote
  /// it.
  bool is_abandoned(const EtcdMember& member, const Leader& leader) const {
    const auto config = std::ranges::find(options_.members, member.peer_urls.at(0), &EtcdMemberConfig::peer_url);
    if (!member.learner || is_self(member) || config == options_.members.end()) return false;
    const auto index = std::size_t(config - options_.members.begin());
    const std::vector<u64>& sightings = leader.own_status.sightings;
    return index < sightings.size() && sightings[index] == 0 && !status_of(*config, options_.credentials);
  }

  /// etcd takes one learner at a time. Should that one's machine return, it rejoins as any unlisted member does.
  void remove_abandoned_learner(const Leader& leader) const {
    for (const EtcdMember& member : leader.members) {
      const auto still_learns = [&](const EtcdMember& now) { return now.id == member.id && now.learner; };
      if (!is_abandoned(member, leader) || std::ranges::none_of(leader.admin.members(), still_learns)) continue;
      leader.admin.remove(member.id);
      report(fmt::format("has removed the learner at {}, whose machine is silent", member.peer_urls.at(0)));
    }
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
    const u64 lots = sum_of_lots(all);
    disk_.note_founding(lots);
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
    remove_abandoned_learner(leader);
    const std::optional<EtcdMember> old_self = find_self(leader.members);
    disk_.set_joining(true);
    if (old_self) leader.admin.remove(old_self->id);
    // What a learner has fetched is worth nothing, and would push out the copies that are.
    const bool is_learners = old_self && old_self->learner && old_self->id == log().member;
    is_learners ? disk_.discard_data() : disk_.set_data_aside();
    discard_old_copies(leader.own_status);
    check_log();
    forget_the_data();
    machine_->clear(clock_now(), true);
    stamp(os::Durability::durable);
    std::vector<std::string> peers;
    for (const EtcdMember& member : leader.admin.add_learner(self_.peer_url)) {
      // A member has no name until it has started, and etcd takes any for it meanwhile.
      const std::string& url = member.peer_urls.at(0);
      peers.push_back(fmt::format("{}={}", url == self_.peer_url ? self_.name : fmt::format("{:x}", member.id), url));
    }
    report("rejoins as a learner, with a new identity and an empty disk");
    return member_invocation(options_, peers, "existing", election_timeout_.value());
  }

  bool is_self(const EtcdMember& member) const { return member.peer_urls.at(0) == self_.peer_url; }

  std::optional<EtcdMember> find_self(const std::vector<EtcdMember>& members) const {
    const auto bootstrap = std::ranges::find_if(members, [&](const EtcdMember& member) { return is_self(member); });
    return bootstrap != members.end() ? std::optional(*bootstrap) : std::nullopt;
  }

  /// Finds out whether the member is a voter in a working cluster. If it is a learner, this asks for its promotion.
  void become_voter() {
    // A learner refuses this call.
    if (takes_a_write(self_)) {
      end_joining();  // The answer to its promotion may have come too late.
      election_timeout_.note_write();
      machine_->note_served();
      waits_for_.clear();
      return;
    }
    // A learner may take any time to catch up, but one that has begun no log is not doing that.
    if (!disk_.is_joining() || log().member == 0) {
      if (others_have_quorum()) machine_->note_left_out();
      return;
    }
    try {
      if (const auto self = find_self(others().members()); self && self->learner) {
        others().promote(self->id);
        end_joining();
      }
    } catch (const EtcdError&) {
      // It has not caught up yet, or there is no quorum just now.
    }
  }

  void end_joining() {
    const bool was_joining = disk_.is_joining();
    disk_.set_joining(false);
    if (was_joining) report("has caught up, and votes again");
  }

  os::Invocation with_configured_peers(const std::string& state) const {
    std::vector<std::string> peers;
    for (const EtcdMemberConfig& config : options_.members) peers.push_back(config.name + "=" + config.peer_url);
    return member_invocation(options_, peers, state, election_timeout_.value());
  }

  /// Nobody could connect to it any more, and etcd makes its sockets only when it starts.
  bool has_lost_its_socket() const {
    std::error_code unreadable;
    const Path socket = clients_socket(options_);
    return machine().has_served() && !socket.empty() && !fs::exists(socket, unreadable) && !unreadable;
  }

  /// A copy, so that no lock is held while the caller goes on.
  MemberMachine machine() const { return machine_.get(); }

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
  /// It was this supervisor that ended the running etcd.
  bool is_stopped_ = false;
  bool has_refounded_ = false;
  bool has_noted_run_ = false;
  Instant next_listen_;
  std::string waits_for_;
  /// Other threads use the rest.
  mutable std::mutex log_mutex_;
  mutable std::optional<WalSummary> log_;
  boost::synchronized_value<MemberMachine, std::mutex> machine_;
  /// Its claim is far beyond the log. The member then counts as one whose log is damaged.
  std::atomic<bool> has_false_database_ = false;
  const u64 process_ = os::random_word();
  boost::synchronized_value<std::vector<u64>, std::mutex> sightings_;
  boost::synchronized_value<std::vector<RaftEntry>, std::mutex> longer_tail_;
  std::future<AllStatuses> answers_;
  StatusPort status_port_;
};

}  // namespace

std::unique_ptr<supervisor::Service> etcd_service(EtcdServiceOptions options) {
  return std::make_unique<EtcdService>(std::move(options));
}

bool do_others_hold_its_log(const EtcdServiceOptions& member) {
  const std::vector<WalSummary> logs = what_can_be_read(EtcdDisk(member.folder));
  std::size_t holders = 0;
  for (std::size_t index = 0; index < member.members.size(); ++index) {
    if (index == member.own_index) continue;
    const std::optional<MemberStatus> other = status_of(member.members[index], member.credentials);
    if (other && std::ranges::all_of(logs, [&](const WalSummary& log) { return is_known_to_hold(*other, log); }))
      ++holders;
  }
  return holders > member.members.size() / 2;
}

bool prepare_for_database(const EtcdServiceOptions& member, const std::string& request) try {
  const MemberStatus own = status_by(EtcdDisk(member.folder).read_log());
  std::vector<std::optional<MemberStatus>> all;
  for (const EtcdMemberConfig& config : member.members)
    all.push_back(all.size() == member.own_index ? own : status_of(config, member.credentials));
  lend_earlier_terms(all);
  if (own.committed != RaftPosition{} && !is_held_by_majority(all, member.own_index)) return false;
  const u64 id = sender_of(request);
  const auto sender = std::ranges::find_if(all, [&](const auto& other) { return other && other->member == id; });
  if (id == 0 || sender == all.end() || has_lost(sender->value(), own)) return false;
  keep_senders_terms(member.folder, sender->value().term_starts);
  return true;
} catch (const std::exception&) {
  return false;  // The leader will ask again.
}

}  // namespace tickgrid::etcd
