#include "protocol/coordinator/standby.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/coordinator/ticks/downlink.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kAfterFailedRead = 1s;
/// After a read it rests for this many times as long, so that following the log never fills a slow link.
constexpr int kRestPerRead = 4;
/// A larger entry is read from etcd, at the standby's own pace.
constexpr u64 kMostToldEntryBytes = 16 * KiB;
constexpr std::size_t kMostToldEntries = 64;

}  // namespace

void tell_standbys(const CoordinatorOptions& options, const StoredLog& log, StoredLog::Progress progress,
                   Effects& effects) {
  HeadWritten written{encode_head(log.head())};
  if (progress == StoredLog::Progress::committed && log.links().back().bytes <= kMostToldEntryBytes)
    written.entry = encode(log.links().back().entry);
  for (const Address& coordinator : options.coordinators) {
    if (coordinator != options.address) effects.send(coordinator, Lane::control, written);
  }
}

void Standby::Suspicion::note_poll(Instant sent_at, Instant now, bool persists, Duration timeout) {
  if (!persists || !since) *this = {.since = sent_at};
  if (now - *since >= timeout) ++late_polls;
}

Instant Standby::advance(Instant now) {
  if (now < send_at_) return send_at_;
  const Transaction poll{.id = hash_pair(raw(options_.incarnation), now.time_since_epoch().count()),
                         .expected_head = kNoSuchHead};
  Transaction transaction = claiming_ ? claim(seen_, *claiming_) : poll;
  awaited_id_ = transaction.id;
  sent_at_ = now;
  put_off_from_.reset();
  if (reading_ == Reading::ahead) {
    etcd_.read_ahead(now, awaited_id_, raw(options_.id) + reads_++,
                     log_ ? std::optional(log_->head().position.index) : std::nullopt);
  } else if (reading_ == Reading::through_head) {
    etcd_.submit_and_read(now, std::move(transaction), log_.value().head(), head_);
  } else {
    etcd_.submit(now, std::move(transaction));
  }
  return send_at_ = kNever;
}

std::optional<StoredLog> Standby::handle(Instant now, const TransactionResult& result) {
  if (result.id != awaited_id_) return std::nullopt;
  send_at_ = now + kPollHeadEvery;
  const bool is_unknown = result.outcome == TransactionResult::Outcome::unknown;
  if (is_unknown && claiming_) {
    // The same claim is made again, since it may have applied, unless its reading may be what takes too long.
    if (log_.value().head().position == head_.position) return std::nullopt;
    claiming_.reset();
    log_.reset();
  }
  const Reading read = std::exchange(reading_, Reading::nothing);
  if (read != Reading::nothing) rests_until_ = now + kRestPerRead * (now - sent_at_);
  if (read == Reading::ahead) keep_copy(now, result);
  if (read == Reading::ahead || is_unknown) return std::nullopt;

  if (read == Reading::through_head) follow(now, head_, result.contents);
  const std::optional<Head> claimed = std::exchange(claiming_, std::nullopt);
  if (claimed && result.head == encode_head(*claimed)) {
    follow(now, *claimed, {});
    // Otherwise its copy was of another history. The head names this process, so it reads the log and claims again.
    if (log_) return std::move(log_);
  }
  const bool did_refuse = std::exchange(refuses_to_begin_, !result.head && !options_.refusal_to_begin.empty());
  if (refuses_to_begin_ && !did_refuse) effects_.error("log_is_gone", options_.refusal_to_begin);
  if (refuses_to_begin_) return std::nullopt;
  const bool has_changed = seen_ != result.head;
  see(result.head);
  consider(now, has_changed);
  return std::nullopt;
}

void Standby::handle(Instant now, HeadWritten written) {
  const std::optional<Head> head = decode_head(written.head);
  if (!head || !seen_ || head->term != head_.term || head->incarnation != head_.incarnation) return;
  if (!written.entry.empty()) told_entries_[key_prefix("log", head->position.index)] = std::move(written.entry);
  if (told_entries_.size() > kMostToldEntries) told_entries_.erase(told_entries_.begin());
  if (head->writes <= head_.writes) return;
  if (!can_stand_for_poll(now, *head)) {
    send_at_ = std::min(send_at_, put_off_from_.value_or(kNever));
    return;
  }
  see(written.head);
  follow(now, head_, told_entries_);
  if (!log_) {
    reading_ = Reading::nothing;
    return;
  }
  // On average a poll would have shown the write this much later. A busy leader is no sooner replaced than it would be.
  silent_ = {.since = now + kPollHeadEvery / 2};
  deaf_ = {.since = now};
  put_off_from_ = now + kPollHeadEvery;
  send_at_ = std::min(now + kPollAfterNoWordFor, sent_at_ + kLongestWithoutPoll);
}

/// Only between polls, when nothing is amiss, and if it has every entry up to that head.
bool Standby::can_stand_for_poll(Instant now, const Head& head) const {
  if (send_at_ == kNever || claiming_ || !log_ || reading_ == Reading::ahead || hears_more_than(now, head))
    return false;
  for (LogIndex index = log_->head().position.index; index < head.position.index;) {
    index = successor(index);
    if (!told_entries_.contains(key_prefix("log", index))) return false;
  }
  return head.base <= log_->head().position.index;
}

/// In a large cluster some link is nearly always stalled, and an aggregator's carries a whole group until they bypass
/// it.
bool Standby::hears_more_than(Instant now, const Head& head) const {
  // Heartbeats that trickle through a slow link reach the coordinators in turn, which says nothing of the leader.
  const auto trickles = [&](const auto& worker) {
    const Duration silence = now - worker.second.at;
    const bool has_slow_link = worker.second.heartbeat.is_receiving(Lane::tick);
    return (has_slow_link || silence >= kLeaderDeafAfter) && silence < kHeardLately;
  };
  const u32 margin = is_large_cluster(detector_, options_) ? options_.aggregator_group * 3 / 2
                                                           : u32(std::ranges::count_if(detector_.workers(), trickles));
  return detector_.heard_lately() > head.heard + margin;
}

void Standby::follow(Instant now, const Head& head, const LogCopy& contents) {
  if (log_ && !log_->follow(now, head, contents)) log_.reset();
}

void Standby::keep_copy(Instant now, const TransactionResult& result) {
  if (result.outcome == TransactionResult::Outcome::unknown) {
    // Only a read of the whole log shows which members are damaged.
    log_.reset();
    rests_until_ = std::max(rests_until_, now + kAfterFailedRead);
    if (!must_read_) return;
    send_at_ = now + kAfterFailedRead;
    // A poll in between would succeed, and hide the obstacle from the operator.
    if (!etcd_.obstacle().empty()) reading_ = Reading::ahead;
    return;
  }
  send_at_ = now;
  const Head head = head_in(result.head).value();
  if (log_) return follow(now, head, result.contents);
  log_.emplace(now, head, result.contents);
}

Head Standby::first_head() const {
  return {.leader = options_.id,
          .scenario = scenario_,
          .run_name = options_.run_name,
          .run = RunId{hash_pair(raw(options_.incarnation), scenario_) | 1}};
}

void Standby::see(const std::optional<std::string>& head) {
  seen_ = head;
  const Head before = std::exchange(head_, head ? decode_head(*head).value() : first_head());
  if (head_.incarnation != before.incarnation || head_.term != before.term || head_.writes < before.writes)
    told_entries_.clear();
  if (head_.scenario != scenario_)
    throw UserError("etcd holds a run of another scenario; use that one, or a new cluster");
  if (head_.run_name != options_.run_name) {
    throw UserError(fmt::format("etcd holds run {}, and this is run {}; give each run its own --etcd-prefix",
                                head_.run_name, options_.run_name));
  }
  if (log_) log_->catch_up_with_base(head_);
  if (log_ && !log_->may_lead_to(head_)) log_.reset();
  if (!log_ && head_.position.index == LogIndex{}) log_.emplace(sent_at_, head_, LogCopy{});
}

void Standby::consider(Instant now, bool has_changed) {
  const TakeoverTiming timing = takeover_timing(options_.replicas, options_.period);
  const Duration suspect_after = patience_.timeout(now, now - silent_.since.value_or(now), timing.suspect_after);
  silent_.note_poll(sent_at_, now, !has_changed, suspect_after);
  deaf_.note_poll(now, now, hears_more_than(now, head_), kLeaderDeafAfter);
  const u32 late_polls = std::max(silent_.late_polls, deaf_.late_polls);
  // The head may name an earlier process with this id, which cannot be alive. One that has deposed this one can.
  const bool is_later = led_ && head_.term > *led_ && head_.incarnation != options_.incarnation;
  const bool would_claim = late_polls > kConfirmingPolls || (head_.leader == options_.id && !is_later);
  must_read_ = would_claim && !is_near();
  if (would_claim || send_at_ >= rests_until_) reading_ = is_near() ? Reading::through_head : Reading::ahead;

  if (reading_ == Reading::ahead) {
    if (must_read_ && head_.log_bytes > kMostQuorumReadBytes)
      effects_.info("reading_log", fmt::format("{} KiB", head_.log_bytes / KiB));
    send_at_ = now;
  } else if (would_claim) {
    prepare_claim(now, deaf_.late_polls > kConfirmingPolls);
  } else if (late_polls > 0) {
    // The first late poll may have waited for an election, so the others are timed from its answer.
    send_at_ = (late_polls == 1 ? now : sent_at_) + timing.confirm_every;
  } else {
    send_at_ = std::min(send_at_, *silent_.since + suspect_after);
  }
}

void Standby::prepare_claim(Instant now, bool is_deaf) {
  effects_.info("claiming", fmt::format("term {} {}", raw(head_.term), is_deaf ? "hears too few" : "is over"));
  claiming_ = Head{.term = successor(std::max(head_.term, detector_.highest_term())),
                   .leader = options_.id,
                   .incarnation = options_.incarnation,
                   .heard = detector_.heard_lately(),
                   .log_bytes = head_.log_bytes,
                   .position = head_.position,
                   .base = head_.base,
                   .base_hash = head_.base_hash,
                   .scenario = scenario_,
                   .run_name = head_.run_name,
                   .run = head_.run,
                   .trusted_era = head_.trusted_era};
  silent_ = deaf_ = {};
  send_at_ = now;
}

}  // namespace tickgrid::protocol
