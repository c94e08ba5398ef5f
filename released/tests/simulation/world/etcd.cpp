#include "world/etcd.hpp"

#include "protocol/log/log_copy.hpp"

namespace tickgrid::sim {
namespace {

/// Returns whether the transaction applied.
bool evaluate(const Transaction& transaction, Etcd::Contents& contents) {
  if (head_of(contents) != transaction.expected_head) return false;
  for (const auto& [from, end] : transaction.delete_ranges)
    if (from < end) contents.erase(contents.lower_bound(from), contents.lower_bound(end));
  for (const auto& [key, value] : transaction.puts) contents[key] = value;
  return true;
}

Etcd::Contents read(const Transaction& transaction, const Etcd::Contents& contents) {
  if (transaction.read_all) return contents;
  if (!transaction.read_after) return {};
  const auto [from, end] = keys_after("log", *transaction.read_after, transaction.read_through);
  return {contents.lower_bound(from), contents.lower_bound(end)};
}

}  // namespace

std::optional<std::string> head_of(const Etcd::Contents& contents) {
  const auto found = contents.find("head");
  return found == contents.end() ? std::nullopt : std::optional(found->second);
}

Duration Etcd::time_to_carry(NodeId node, const auto& pairs) {
  if (!bytes_per_s) return {};
  u64 bytes = 0;
  for (const auto& [key, value] : pairs) bytes += key.size() + value.size();
  carried_bytes += bytes;
  Duration& free_at = link_free_at_[node];
  free_at =
      std::max(free_at, timeline_.now()) + std::chrono::duration_cast<Duration>(1s * (double(bytes) / *bytes_per_s));
  return free_at - timeline_.now();
}

void Etcd::submit(std::shared_ptr<const Endpoint> writer, Transaction transaction,
                  std::function<void(TransactionResult)> done) {
  ++requests_;
  const Duration sending = time_to_carry(writer->node, transaction.puts);
  timeline_.after(sending + random_.scale(200us, slowest_answer / 2), [=, this] {
    const auto answer = [&](Duration delay, TransactionResult result) {
      timeline_.after(delay, [done, result = std::move(result)] { done(result); });
    };
    const auto leave_in_doubt = [&] { answer(random_.between(100ms, 600ms), {transaction.id}); };
    const auto apply_late = [&] {
      timeline_.after(random_.scale(10ms, 4s), [=, this] {
        if (outages == 0) apply(*writer, transaction);
      });
    };
    const auto misbehaves = [&] { return unreliable_periods > 0 && random_.one_in(6); };

    if (timeline_.now() < elected_at_ || members.at(transaction.member).silent)
      return answer(transaction.timeout(), {transaction.id});
    if (network_.is_cut(writer->node, kNode) || members.at(transaction.member).away) return leave_in_doubt();
    if (outages > 0 || misbehaves()) {
      if (random_.one_in(2)) apply_late();
      return leave_in_doubt();
    }
    TransactionResult result = apply(*writer, transaction);
    if (network_.is_cut(kNode, writer->node) || misbehaves()) return leave_in_doubt();
    // A request may be evaluated twice, and either time may be the one that is answered.
    if (misbehaves()) result = apply(*writer, transaction);
    if (misbehaves()) apply_late();
    const Duration receiving = time_to_carry(writer->node, result.contents);
    answer(receiving + random_.scale(200us, slowest_answer / 2), std::move(result));
  });
}

void Etcd::lose_leader() {
  Duration first_timeout = 2 * kEtcdElectionTimeout;
  for (std::size_t follower = 1; follower < members.size(); ++follower)
    first_timeout = std::min(first_timeout, random_.between(kEtcdElectionTimeout, 2 * kEtcdElectionTimeout));
  elected_at_ = timeline_.now() + first_timeout;
}

void Etcd::turn_back(Contents older) {
  contents_ = std::move(older);
  for (Member& member : members) member.contents = contents_;
}

TransactionResult Etcd::apply(const Endpoint& writer, const Transaction& transaction) {
  if (evaluate(transaction, contents_)) {
    for (const auto& [key, value] : transaction.puts) written_.bytes += key.size() + value.size();
    ++written_.messages;
    on_commit(writer, transaction);
  }
  const Member& asked = members.at(transaction.member);
  auto outcome = TransactionResult::Outcome::refused;
  for (Member& member : members) {
    if (evaluate(transaction, member.contents) && &member == &asked) outcome = TransactionResult::Outcome::applied;
  }
  return {transaction.id, outcome, head_of(asked.contents), read(transaction, asked.contents), asked.identity};
}

}  // namespace tickgrid::sim
