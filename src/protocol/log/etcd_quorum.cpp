#include "protocol/log/etcd_quorum.hpp"

#include <fmt/format.h>

#include "protocol/timing/etcd.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = TransactionResult::Outcome;

/// A member that no majority needs is still asked this often, so that its damage and its repair are noticed.
constexpr Duration kAskEveryMemberEvery = 1s;
constexpr Duration kMissingAfter = 5s;
/// An answer is slow if it takes this long, and this many times as long as a majority's.
constexpr Duration kLeastSlowAnswer = 50ms;
constexpr int kOutlier = 3;
constexpr Duration kSlowAfter = 3s;
/// Each repeat is one more write to the members' disks, so it waits for twice the usual answer, up to this limit.
constexpr Duration kLongestPatience = 600ms;

/// Repeats never ask more than this of a member's link, so that they cannot crowd out the request that they repeat.
constexpr u64 kRepeatedBytesPerSecond = 256 * KiB;
constexpr u64 kMostTimedReadBytes = 16 * KiB;
/// A check that fails this often may be too large for the member's link, and would keep that full.
constexpr u32 kMostChecks = 3;

/// A request that reaches etcd as its leader dies is lost without an answer, so a slow one is made again.
Duration retry_interval(const Transaction& transaction, u64 read_bytes) {
  u64 bytes = read_bytes;
  for (const auto& [key, value] : transaction.puts) bytes += value.size();
  const std::chrono::milliseconds to_carry(1000 * bytes / kRepeatedBytesPerSecond);
  return std::max<Duration>(kEtcdRetryInterval * (transaction.read_all ? 8 : 1), to_carry);
}

}  // namespace

EtcdQuorum::EtcdQuorum(const std::vector<Address>& members, Effects& effects) : effects_(effects) {
  ensure(!members.empty(), "etcd has no members");
  for (const Address& address : members)
    members_.push_back({.address = address, .preferred = members_.size() < members_needed(members.size())});
}

void EtcdQuorum::submit(Instant now, Transaction transaction) { begin(now, std::move(transaction), 0); }

void EtcdQuorum::submit_and_read(Instant now, Transaction transaction, const Head& after, const Head& through) {
  if (after.position == through.position) return submit(now, std::move(transaction));
  transaction.read_after = after.position.index;
  transaction.read_through = through.position.index;
  begin(now, std::move(transaction), through.log_bytes - after.log_bytes);
  pending_->through = through;
}

void EtcdQuorum::read_ahead(Instant now, u64 id, u32 turn, std::optional<LogIndex> after) {
  std::deque<u32> untried;
  for (u32 n = 0; n < members_.size(); ++n) untried.push_back((turn + n) % members_.size());
  // Those that have just answered, and agreed, come first.
  std::ranges::stable_partition(untried, [&](u32 member) { return members_[member].preferred; });
  pending_ = {.transaction = {.id = id, .expected_head = kNoSuchHead, .read_all = !after, .read_after = after},
              .first_request = next_request_,
              .began = now,
              .retry_at = kNever,
              .deadline = kNever,
              .reads_much = true,
              .untried = std::move(untried)};
  ask_next();
}

std::optional<TransactionResult> EtcdQuorum::read_on(u32 member, TransactionResult answer) {
  const std::optional<Head> head = answer.head ? decode_head(*answer.head) : std::nullopt;
  TransactionResult result{pending_->transaction.id, answer.outcome, answer.head};
  pending_->votes[member] = std::move(answer);
  if (!head) return ask_next();
  MergedLog merged = merge_votes(*head);
  if (!merged.lost.empty()) return ask_next();
  result.contents = std::move(merged.values);
  pending_.reset();
  return result;
}

std::optional<TransactionResult> EtcdQuorum::ask_next() {
  std::deque<u32>& untried = *pending_->untried;
  if (untried.empty()) return give_up();
  ask(pending_->began, untried.front());
  untried.pop_front();
  return std::nullopt;
}

void EtcdQuorum::begin(Instant now, Transaction transaction, u64 read_bytes) {
  const Duration retry_every =
      std::max(retry_interval(transaction, read_bytes), std::min(2 * usual_answer_time(), kLongestPatience));
  const Instant deadline = now + transaction.timeout();
  const bool reads_much = transaction.read_all || read_bytes > kMostTimedReadBytes;
  pending_ = {std::move(transaction), next_request_, now, now + retry_every, deadline, {}, retry_every, reads_much};
  for (u32 member = 0; member < members_.size(); ++member) {
    const MemberState& state = members_[member];
    if (state.preferred || pending_->transaction.read_all || state.asked_at <= now - kAskEveryMemberEvery)
      ask(now, member);
  }
}

void EtcdQuorum::check_members() {
  for (u32 member = 0; member < members_.size(); ++member) check(member, kMostChecks);
}

void EtcdQuorum::check(u32 member, u32 tries) {
  members_[member].checks_left = 0;
  send({.expected_head = kNoSuchHead, .read_all = true}, member).check_tries = tries;
}

void EtcdQuorum::ask(Instant now, u32 member) {
  MemberState& state = members_[member];
  const Duration pause = now - std::max(state.asked_at, now - kAskEveryMemberEvery);
  send(pending_->transaction, member).stands_for = pending_->reads_much ? 0ns : pause;
  state.asked_at = now;
  if (!state.awaited_since) state.awaited_since = now;
}

EtcdQuorum::Request& EtcdQuorum::send(const Transaction& transaction, u32 member) {
  Transaction& request = effects_.transactions.emplace_back(transaction);
  request.id = next_request_++;
  request.member = member;
  return requests_[request.id] = {member, request.read_all, agreed_};
}

std::optional<TransactionResult> EtcdQuorum::handle(TransactionResult answer) {
  const auto found = requests_.extract(answer.id);
  if (!found) return std::nullopt;
  const Request& request = found.mapped();
  const bool answered = answer.outcome != Outcome::unknown;
  if (answered) examine(request, answer);
  if (answered && request.stands_for > 0ns) note_answer_time(request, answer.took);
  u32& checks_left = members_[request.member].checks_left;
  if (request.check_tries > 0) checks_left = answered ? 0 : request.check_tries - 1;
  if (answered && checks_left > 0) check(request.member, checks_left);
  if (!pending_ || request.check_tries > 0 || answer.id < pending_->first_request) return std::nullopt;
  if (!answer.complaint.empty()) complaint_ = answer.complaint;
  if (pending_->untried) return read_on(request.member, std::move(answer));

  const bool counts = answered && head_in(answer.head).has_value();
  if (counts) {
    if (auto result = decide(pending_->votes[request.member] = std::move(answer))) return result;
  }
  if (counts && !votes_differ()) return std::nullopt;
  // Those that were asked first may not make a majority now, so the rest are asked without waiting.
  for (u32 member = 0; member < members_.size(); ++member) {
    if (members_[member].asked_at < pending_->began) ask(pending_->began, member);
  }
  return std::nullopt;
}

std::optional<TransactionResult> EtcdQuorum::advance(Instant now) {
  if (now < next_call()) return std::nullopt;
  if (now >= pending_->deadline) return give_up();
  // Sound members differ if the head changed between their answers. Asked again at the same moment, they will agree.
  const bool ask_all = votes_differ();
  for (u32 member = 0; member < members_.size(); ++member) {
    if (ask_all || !pending_->votes.contains(member)) ask(now, member);
  }
  pending_->retry_at = now + pending_->retry_every;
  return std::nullopt;
}

TransactionResult EtcdQuorum::give_up() {
  const std::string damage = describe_damage();
  const std::string obstacle =
      damage.empty() ? std::exchange(complaint_, {}) : "etcd has too few sound members: " + damage;
  if (std::exchange(obstacle_, obstacle) != obstacle && !obstacle.empty()) effects_.error("etcd_unreadable", obstacle);
  return {std::exchange(pending_, std::nullopt)->transaction.id, Outcome::unknown};
}

MergedLog EtcdQuorum::merge_votes(const Head& head) const {
  std::vector<const LogCopy*> copies;
  for (const auto& [member, vote] : pending_->votes) copies.push_back(&vote.contents);
  return merge_copies(head, copies, pending_->transaction.read_after);
}

bool EtcdQuorum::votes_differ() const {
  const auto& votes = pending_->votes;
  return std::ranges::any_of(votes, [&](const auto& vote) { return vote.second.head != votes.begin()->second.head; });
}

std::optional<TransactionResult> EtcdQuorum::decide(const TransactionResult& latest) {
  const auto agrees = [&](const auto& vote) { return vote.second.head == latest.head; };
  const auto& votes = pending_->votes;
  if (std::cmp_less(std::ranges::count_if(votes, agrees), members_needed(members_.size()))) return std::nullopt;

  const Head head = head_in(latest.head).value();
  TransactionResult result{pending_->transaction.id, latest.outcome, latest.head};
  if (pending_->transaction.read_all || pending_->through) {
    MergedLog merged = merge_votes(pending_->through.value_or(head));
    // The entries of an earlier head may have been archived since, so no further vote is awaited for those.
    if (!merged.lost.empty() && !pending_->through) return std::nullopt;
    result.contents = std::move(merged.values);
  }
  for (MemberState& member : members_) member.preferred = false;
  for (const auto& vote : votes) members_[vote.first].preferred = agrees(vote);
  agreed_ = head;
  era_ = latest.era;
  obstacle_.clear();
  complaint_.clear();
  pending_.reset();
  return result;
}

// Only the operator is told of the damage that this finds. No decision depends on it.
void EtcdQuorum::examine(const Request& request, const TransactionResult& answer) {
  MemberState& member = members_[request.member];
  member.awaited_since.reset();
  member.has_answered = true;
  const bool was_damaged = !member.damage().empty();
  const std::optional<Head> head = head_in(answer.head);
  member.head_damage = !head ? kDamagedHead : is_older(*head, request.agreed) ? kDivergedHead : "";
  if (head && request.reads_every_key) {
    member.log_damage = {find_damage(answer.contents), answer.identity, head->position.index};
  } else if (answer.identity != member.log_damage.identity || (head && head->base > member.log_damage.log_end)) {
    member.log_damage = {};
  }
  if (member.damage().empty() != was_damaged) return;
  if (was_damaged) return effects_.info("etcd_member_sound", fmt::format("etcd at {} is sound again", member.address));
  effects_.error("etcd_member_damaged", fmt::format("etcd at {} {}", member.address, member.damage()));
}

void EtcdQuorum::note_answer_time(const Request& request, Duration took) {
  MemberState& member = members_[request.member];
  member.answer_time = took;
  const bool is_slow = took >= std::max(kLeastSlowAnswer, kOutlier * usual_answer_time());
  member.slow_for = std::clamp(member.slow_for + (is_slow ? request.stands_for : -request.stands_for), 0ns, kSlowAfter);
  member.is_slow = member.slow_for == kSlowAfter || (member.is_slow && member.slow_for > 0ns);
}

Duration EtcdQuorum::usual_answer_time() const {
  std::vector<Duration> times;
  for (const MemberState& member : members_) times.push_back(member.answer_time);
  std::ranges::sort(times);
  return times[members_needed(times.size()) - 1];
}

/// Only one that has answered before gets the benefit of the doubt.
bool EtcdQuorum::MemberState::is_missing() const {
  return awaited_since && (!has_answered || asked_at - *awaited_since >= kMissingAfter);
}

std::vector<Address> EtcdQuorum::damaged_members() const {
  std::vector<Address> damaged;
  for (const MemberState& member : members_) {
    if (!member.damage().empty()) damaged.push_back(member.address);
  }
  return damaged;
}

std::vector<Address> EtcdQuorum::missing_members() const {
  std::vector<Address> missing;
  for (const MemberState& member : members_) {
    if (member.is_missing()) missing.push_back(member.address);
  }
  return missing;
}

std::vector<Address> EtcdQuorum::unheard_members() const {
  std::vector<Address> unheard;
  for (const MemberState& member : members_) {
    if (!member.has_answered) unheard.push_back(member.address);
  }
  return unheard;
}

std::vector<Address> EtcdQuorum::slow_members() const {
  std::vector<Address> slow;
  for (const MemberState& member : members_) {
    if (member.is_slow && !member.is_missing()) slow.push_back(member.address);
  }
  return slow;
}

std::string EtcdQuorum::describe_damage() const {
  std::vector<std::string> sentences;
  for (const MemberState& member : members_) {
    if (!member.damage().empty()) sentences.push_back(fmt::format("etcd at {} {}", member.address, member.damage()));
  }
  return fmt::to_string(fmt::join(sentences, "; "));
}

}  // namespace tickgrid::protocol
