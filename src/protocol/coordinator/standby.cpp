#include "protocol/coordinator/standby.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid {
namespace {

constexpr Duration kPollEvery = 125ms;
constexpr u32 kPatiencePolls = 5;
constexpr Duration kPatience = 700ms;
/// Every member answers a claim, and all the answers must be in well before another standby's patience ends.
constexpr u64 kMostClaimBytes = 256 * KiB;
constexpr Duration kAfterFailedRead = 1s;

}  // namespace

bool Standby::Grievance::persists(Instant now, bool holds) {
  if (!holds || polls == 0) since = now;
  polls = holds ? polls + 1 : 0;
  return polls >= kPatiencePolls && now - since >= kPatience;
}

Instant Standby::advance(Instant now) {
  if (now < send_at_) return send_at_;
  // No head is ever empty, so a poll changes nothing. It is a transaction because a plain read can be stale.
  const Transaction poll{.id = hash_pair(raw(options_.incarnation), now.time_since_epoch().count()),
                         .expected_head = ""};
  awaited_id_ = poll.id;
  if (claiming_) {
    submit_claim(now);
  } else if (reading_) {
    etcd_.read_ahead(now, poll.id, raw(options_.id) + reads_++);
  } else {
    etcd_.submit(now, poll);
  }
  return send_at_ = kNever;
}

void Standby::submit_claim(Instant now) {
  Transaction transaction = claim(seen_, *claiming_);
  if (copy_) transaction.read_from = key_prefix("log", successor(copy_head_.position.index));
  awaited_id_ = transaction.id;
  etcd_.submit_claim(now, std::move(transaction), unread_bytes(*claiming_), copy_);
}

void Standby::keep_copy(Instant now, const TransactionResult& result) {
  const bool failed = result.outcome == TransactionResult::Outcome::unknown;
  // A poll in between would succeed, and hide the obstacle from the operator.
  reading_ = failed && !etcd_.obstacle().empty();
  send_at_ = failed ? now + kAfterFailedRead : now;
  if (failed) return;
  copy_ = std::make_shared<const LogCopy>(result.contents);
  copy_head_ = head_in(result.head).value();
}

bool Standby::copy_may_lead_to(const Head& head) const {
  if (copy_head_.base_hash != head.base_hash || copy_head_.log_bytes > head.log_bytes) return false;
  return copy_head_.position == head.position || copy_head_.position.index < head.position.index;
}

std::optional<StoredLog> Standby::handle(Instant now, const TransactionResult& result) {
  if (result.id != awaited_id_) return std::nullopt;
  send_at_ = now + kPollEvery;
  if (reading_) {
    keep_copy(now, result);
    return std::nullopt;
  }
  if (result.outcome == TransactionResult::Outcome::unknown) {
    // The copy may be of another history, and then the same claim would never have a result.
    if (claiming_ && std::exchange(copy_, nullptr)) claiming_.reset();
    return std::nullopt;
  }
  if (claiming_ && result.head == encode_head(*claiming_)) return StoredLog(now, *claiming_, result.contents);
  claiming_.reset();
  consider(now, result.head);
  return std::nullopt;
}

Head Standby::first_head() const {
  return {.leader = options_.id,
          .scenario = scenario_,
          .run_name = options_.run_name,
          .run = RunId{hash_pair(raw(options_.incarnation), scenario_) | 1}};
}

void Standby::consider(Instant now, const std::optional<std::string>& seen) {
  const bool did_refuse = std::exchange(refuses_to_begin_, !seen && !options_.refusal_to_begin.empty());
  if (refuses_to_begin_ && !did_refuse) effects_.error("log_is_gone", options_.refusal_to_begin);
  if (refuses_to_begin_) return;
  const Head head = seen ? decode_head(*seen).value() : first_head();
  if (head.scenario != scenario_)
    throw UserError("etcd holds a run of another scenario; use that one, or a new cluster");
  if (head.run_name != options_.run_name) {
    throw UserError(fmt::format("etcd holds run {}, and this is run {}; give each run its own --etcd-prefix",
                                head.run_name, options_.run_name));
  }
  const bool silent = silent_.persists(now, std::exchange(seen_, seen) == seen);
  const bool deaf = deaf_.persists(now, roll_.heard_lately() > head.heard);
  if (!copy_may_lead_to(head)) copy_.reset();
  // The head may name an earlier process with this id, which cannot be alive. One that has deposed this one can.
  const bool is_later = led_ && head.term > *led_ && head.incarnation != options_.incarnation;
  if (!silent && !deaf && (head.leader != options_.id || is_later)) return;
  if (unread_bytes(head) > kMostClaimBytes) {
    effects_.info("reading_log", fmt::format("{} KiB", head.log_bytes / KiB));
    reading_ = true;
    send_at_ = now;
    return;
  }

  effects_.info("claiming", fmt::format("term {} {}", raw(head.term), deaf ? "hears too few" : "is over"));
  claiming_ = Head{.term = successor(std::max(head.term, roll_.highest_term())),
                   .leader = options_.id,
                   .incarnation = options_.incarnation,
                   .heard = roll_.heard_lately(),
                   .log_bytes = head.log_bytes,
                   .position = head.position,
                   .base = head.base,
                   .base_hash = head.base_hash,
                   .scenario = scenario_,
                   .run_name = head.run_name,
                   .run = head.run};
  silent_ = deaf_ = {};
  send_at_ = now;
}

}  // namespace tickgrid
