#include "io/etcd/client.hpp"

#include "io/etcd/transaction_json.hpp"
#include "io/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

struct Patience {
  Duration before_retry;
  Duration in_all;
};

constexpr Patience kUsualPatience{100ms, 2s};
/// The answer may be many megabytes, and asking again too soon only slows it down.
constexpr Patience kReadAllPatience{400ms, 5s};

constexpr std::array<std::string_view, 3> kOutcomeNames{"applied", "refused", "unknown"};

}  // namespace

struct EtcdClient::Pending {
  Transaction transaction;
  std::string request;
  Patience patience;
  asio::steady_timer timer;
  std::size_t first_member = 0;
  Instant began = clock_now();
  std::size_t attempts = 0;
  std::string last_error = "etcd does not answer";
  bool finished = false;
};

EtcdClient::EtcdClient(asio::io_context& context, std::vector<Event>& events, const EtcdOptions& options)
    : context_(context), events_(events), prefix_(options.prefix) {
  if (options.endpoints.empty()) throw UserError("etcd has no endpoints: give at least one, as HOST:PORT");
  const TlsContext tls = options.credentials ? load_credentials(*options.credentials) : nullptr;
  for (const Address& address : options.endpoints) members_.emplace_back(context, address, tls);
}

void EtcdClient::submit(Transaction transaction) {
  std::string request = transaction_request(transaction, prefix_);
  const Patience patience = transaction.read_all ? kReadAllPatience : kUsualPatience;
  attempt(std::make_shared<Pending>(
      Pending{std::move(transaction), std::move(request), patience, asio::steady_timer(context_), preferred_}));
}

void EtcdClient::attempt(const std::shared_ptr<Pending>& pending) {
  const Instant now = clock_now();
  const Instant deadline = pending->began + pending->patience.in_all;
  if (now >= deadline) {
    write_log_sparingly(Note::Level::warning, "etcd_unavailable", pending->last_error);
    return finish(*pending, {pending->transaction.id, TransactionResult::Outcome::unknown});
  }
  ++attempts_;
  const std::size_t member = (pending->first_member + pending->attempts++) % members_.size();
  members_[member].post("/v3/kv/txn", pending->request, deadline,
                        [this, pending, member](const EtcdAnswer& answer) { answered(pending, member, answer); });

  pending->timer.expires_at(std::min(deadline, now + pending->patience.before_retry));
  pending->timer.async_wait([this, pending](ErrorCode cancelled) {
    if (!cancelled && !pending->finished) attempt(pending);
  });
}

void EtcdClient::answered(const std::shared_ptr<Pending>& pending, std::size_t member, const EtcdAnswer& answer) {
  if (pending->finished) return;
  if (!answer.error.empty()) {
    pending->last_error = answer.error;
  } else if (auto result = transaction_result(pending->transaction, prefix_, answer.body)) {
    preferred_ = member;
    return finish(*pending, std::move(*result));
  } else {
    pending->last_error = "etcd's answer to a transaction is malformed";
  }
  // Once round the members without delay, and once more to the first, whose connection may only have gone stale.
  if (pending->attempts <= members_.size()) attempt(pending);
}

void EtcdClient::finish(Pending& pending, TransactionResult result) {
  pending.finished = true;
  pending.timer.cancel();
  latency_.observe(clock_now() - pending.began);
  ++outcomes_.at(raw(result.outcome));
  events_.emplace_back(std::move(result));
}

void EtcdClient::add_metrics(MetricsPage& page) const {
  page.histogram("tickgrid_etcd_transaction_seconds", "How long transactions took, retries included.", latency_);
  for (std::size_t i = 0; i < outcomes_.size(); ++i) {
    page.counter("tickgrid_etcd_transactions_total", "Transactions, by outcome.", static_cast<double>(outcomes_[i]),
                 label("outcome", kOutcomeNames[i]));
  }
  page.counter("tickgrid_etcd_attempts_total", "Requests made for transactions.", static_cast<double>(attempts_));
}

}  // namespace tickgrid
