#include "protocol/coordinator/standby.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "protocol/coordinator/downlink.hpp"

namespace tickgrid::protocol {

void Standby::Suspicion::note_poll(Instant sent_at, Instant now, bool persists, Duration timeout) {
  if (!persists || !since) *this = {.since = sent_at};
  if (now - *since >= timeout) ++late_polls;
}

Instant Standby::advance(Instant now) {
  if (now < send_at_) return send_at_;
  Transaction transaction = claiming_ ? claim(seen_, *claiming_) : poll(now);
  awaited_id_ = transaction.id;
  sent_at_ = now;
  etcd_.submit(now, std::move(transaction));
  return send_at_ = kNever;
}

Transaction Standby::poll(Instant now) const {
  return {.id = hash_pair(raw(options_.incarnation), now.time_since_epoch().count()),
          .expected_head = kNoSuchHead,
          .read_all = !log_,
          .read_after = log_ ? std::optional(log_->state().position().index) : std::nullopt};
}

std::optional<StoredLog> Standby::handle(Instant now, const TransactionResult& result) {
  if (result.id != awaited_id_) return std::nullopt;
  send_at_ = now + kPollHeadEvery;
  if (result.outcome == TransactionResult::Outcome::unknown) return std::nullopt;
  if (const std::optional<Head> claimed = std::exchange(claiming_, std::nullopt)) {
    if (result.head != encode_head(*claimed)) return std::nullopt;
    ensure(log_->follow(now, *claimed, {}), "a claim has changed the log");
    return std::move(log_);
  }

  const Head head =
      result.head ? decode_head(*result.head).value() : Head{.leader = options_.id, .scenario = scenario_};
  if (head.scenario != scenario_)
    throw UserError("etcd holds a run of another scenario; use that one, or a new cluster");
  if (!log_) {
    log_.emplace(now, head, result.contents);
  } else if (!log_->follow(now, head, result.contents)) {
    log_.reset();
    send_at_ = now;
    return std::nullopt;
  }
  consider(now, head, std::exchange(seen_, result.head) != result.head);
  return std::nullopt;
}

void Standby::consider(Instant now, const Head& head, bool has_changed) {
  const TakeoverTiming timing = takeover_timing(options_.replicas, options_.period);
  // In a large cluster some link is nearly always stalled, and an aggregator's carries a whole group until they bypass
  // it.
  const u32 margin = is_large_cluster(detector_, options_) ? options_.aggregator_group * 3 / 2 : 0;
  const bool hears_more = detector_.heard_lately() > head.heard + margin;
  silent_.note_poll(sent_at_, now, !has_changed, timing.suspect_after);
  deaf_.note_poll(now, now, hears_more, kLeaderDeafAfter);
  const bool deaf = deaf_.late_polls > kConfirmingPolls;
  // The head may name an earlier process with this id, which cannot be alive.
  if (!deaf && silent_.late_polls <= kConfirmingPolls && head.leader != options_.id) {
    const u32 late_polls = std::max(silent_.late_polls, deaf_.late_polls);
    // The first late poll may have waited for an election, so the others are timed from its answer.
    send_at_ = late_polls > 0 ? (late_polls == 1 ? now : sent_at_) + timing.confirm_every
                              : std::min(send_at_, *silent_.since + timing.suspect_after);
    return;
  }

  effects_.info("claiming", fmt::format("term {} {}", raw(head.term), deaf ? "hears too few" : "is over"));
  claiming_ = Head{.term = successor(std::max(head.term, detector_.highest_term())),
                   .leader = options_.id,
                   .incarnation = options_.incarnation,
                   .heard = detector_.heard_lately(),
                   .position = head.position,
                   .base = head.base,
                   .base_hash = head.base_hash,
                   .scenario = scenario_};
  silent_ = deaf_ = {};
  send_at_ = now;
}

}  // namespace tickgrid::protocol
