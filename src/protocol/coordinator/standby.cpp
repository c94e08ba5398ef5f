#include "protocol/coordinator/standby.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid {
namespace {

constexpr Duration kPollEvery = 125ms;
constexpr u32 kPatiencePolls = 5;
constexpr Duration kPatience = 700ms;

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
  Transaction transaction = claiming_ ? claim(seen_, *claiming_) : poll;
  awaited_id_ = transaction.id;
  etcd_.submit(now, std::move(transaction));
  return send_at_ = kNever;
}

std::optional<StoredLog> Standby::handle(Instant now, const TransactionResult& result) {
  if (result.id != awaited_id_) return std::nullopt;
  send_at_ = now + kPollEvery;
  if (result.outcome == TransactionResult::Outcome::unknown) return std::nullopt;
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
  const Head head = seen ? decode_head(*seen).value() : first_head();
  if (head.scenario != scenario_)
    throw UserError("etcd holds a run of another scenario; use that one, or a new cluster");
  if (head.run_name != options_.run_name) {
    throw UserError(fmt::format("etcd holds run {}, and this is run {}; give each run its own --etcd-prefix",
                                head.run_name, options_.run_name));
  }
  const bool silent = silent_.persists(now, std::exchange(seen_, seen) == seen);
  const bool deaf = deaf_.persists(now, roll_.heard_lately() > head.heard);
  // The head may name an earlier process with this id, which cannot be alive.
  if (!silent && !deaf && head.leader != options_.id) return;

  effects_.info("claiming", fmt::format("term {} {}", raw(head.term), deaf ? "hears too few" : "is over"));
  claiming_ = Head{.term = successor(std::max(head.term, roll_.highest_term())),
                   .leader = options_.id,
                   .incarnation = options_.incarnation,
                   .heard = roll_.heard_lately(),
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
