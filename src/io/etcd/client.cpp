#include "io/etcd/client.hpp"

#include "io/etcd/transaction_json.hpp"
#include "io/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

constexpr std::array<std::string_view, 3> kOutcomeNames{"applied", "refused", "unknown"};

}  // namespace

EtcdClient::EtcdClient(asio::io_context& context, std::vector<Event>& events, const EtcdOptions& options)
    : events_(events), prefix_(options.prefix) {
  if (options.endpoints.empty()) throw UserError("etcd has no endpoints: give at least one, as HOST:PORT");
  const TlsContext tls = options.credentials ? load_credentials(*options.credentials) : nullptr;
  for (const Address& address : options.endpoints)
    members_.emplace_back(context, address, tls, options.socket_of(address));
}

void EtcdClient::submit(const Transaction& transaction) {
  const Instant began = clock_now();
  const Transaction without_values{
      .id = transaction.id, .read_all = transaction.read_all, .read_from = transaction.read_from};
  const auto deliver = [this, without_values, began](const EtcdAnswer& answer) {
    TransactionResult result = interpret(without_values, answer);
    result.took = clock_now() - began;
    if (result.outcome != TransactionResult::Outcome::unknown) latency_.observe(result.took);
    ++outcomes_.at(raw(result.outcome));
    events_.emplace_back(std::move(result));
  };
  members_.at(transaction.member)
      .post("/v3/kv/txn", transaction_request(transaction, prefix_), began + transaction.timeout(), deliver);
}

TransactionResult EtcdClient::interpret(const Transaction& transaction, const EtcdAnswer& answer) const {
  if (answer.error.empty()) {
    if (auto result = transaction_result(transaction, prefix_, answer.body)) return *std::move(result);
  }
  write_log_sparingly(Note::Level::warning, "etcd_unavailable",
                      answer.error.empty() ? "etcd's answer to a transaction is malformed" : answer.error);
  return {transaction.id, TransactionResult::Outcome::unknown};
}

void EtcdClient::add_metrics(MetricsPage& page) const {
  page.histogram("tickgrid_etcd_transaction_seconds", "How long members took to answer transactions.", latency_);
  for (std::size_t i = 0; i < outcomes_.size(); ++i) {
    page.counter("tickgrid_etcd_transactions_total", "Transactions sent to a member, by outcome.",
                 static_cast<double>(outcomes_[i]), label("outcome", kOutcomeNames[i]));
  }
}

}  // namespace tickgrid
