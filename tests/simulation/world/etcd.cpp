#include "world/etcd.hpp"

namespace tickgrid::sim {

void Etcd::submit(std::shared_ptr<const Endpoint> writer, Transaction transaction,
                  std::function<void(TransactionResult)> done) {
  timeline_.after(random_.scale(200us, slowest_answer / 2), [=, this] {
    const auto answer = [&](Duration delay, TransactionResult result) {
      timeline_.after(delay, [done, result = std::move(result)] { done(result); });
    };
    const auto leave_in_doubt = [&] { answer(random_.between(100ms, 600ms), {transaction.id}); };
    const auto apply_late = [&] {
      timeline_.after(random_.scale(10ms, 4s), [=, this] {
        if (outages == 0) apply(*writer, transaction);
      });
    };
    const auto moody = [&] { return moods > 0 && random_.one_in(6); };

    if (network_.is_cut(writer->node, kNode)) return leave_in_doubt();
    if (outages > 0 || moody()) {
      if (random_.one_in(2)) apply_late();
      return leave_in_doubt();
    }
    TransactionResult result = apply(*writer, transaction);
    if (network_.is_cut(kNode, writer->node) || moody()) return leave_in_doubt();
    // The host tried a second member, and either attempt may be the one that is answered.
    if (moody()) result = apply(*writer, transaction);
    if (moody()) apply_late();
    answer(random_.scale(200us, slowest_answer / 2), std::move(result));
  });
}

TransactionResult Etcd::apply(const Endpoint& writer, const Transaction& transaction) {
  const auto head = [this] {
    const auto found = contents_.find("head");
    return found == contents_.end() ? std::nullopt : std::optional(found->second);
  };
  const bool holds = head() == transaction.expected_head;
  if (holds) {
    for (const auto& [from, end] : transaction.delete_ranges)
      if (from < end) contents_.erase(contents_.lower_bound(from), contents_.lower_bound(end));
    for (const auto& [key, value] : transaction.puts) {
      contents_[key] = value;
      written_.bytes += key.size() + value.size();
    }
    ++written_.messages;
    on_commit(writer, transaction);
  }
  return {transaction.id, holds ? TransactionResult::Outcome::applied : TransactionResult::Outcome::refused, head(),
          transaction.read_all ? contents_ : Contents{}};
}

}  // namespace tickgrid::sim
