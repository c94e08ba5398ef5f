#include "etcd/calls/client.hpp"

#include "etcd/calls/transaction_json.hpp"
#include "os/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::etcd {
namespace {

constexpr std::array<std::string_view, 3> kOutcomeNames{"applied", "refused", "unknown"};

/// Empty for the errors that pass, or that a lost quorum explains.
std::string complaint_in(const std::string& error) {
  if (error.find("database space exceeded") != std::string::npos)
    return error + "; compact and defragment it, and then run `etcdctl alarm disarm`";
  if (error.find("larger than max") != std::string::npos) return error + "; use etcd 3.4.21 or later";
  if (error.find("CommonName") != std::string::npos || error.find("user name is empty") != std::string::npos)
    return error + "; tickgrid cannot log in, so use an etcd without `auth enable`";
  if (error.find("with status 404") != std::string::npos)
    return error + "; an etcd 3.4 that has a --config-file needs `enable-grpc-gateway: true` in it";
  return {};
}

}  // namespace

EtcdClient::EtcdClient(asio::io_context& context, std::vector<protocol::Event>& events, const EtcdOptions& options)
    : events_(events), prefix_(options.prefix) {
  if (options.endpoints.empty()) throw UserError("etcd has no endpoints: give at least one, as HOST:PORT");
  const net::TlsContext tls = options.credentials ? net::load_credentials(*options.credentials) : nullptr;
  for (const Address& address : options.endpoints)
    members_.emplace_back(context, address, tls, options.socket_of(address));
}

void EtcdClient::submit(const protocol::Transaction& transaction) {
  const Instant began = net::clock_now();
  const protocol::Transaction without_values{
      .id = transaction.id, .read_all = transaction.read_all, .read_after = transaction.read_after};
  const auto deliver = [this, without_values, began](const EtcdAnswer& answer) {
    protocol::TransactionResult result = interpret(without_values, answer);
    result.took = net::clock_now() - began;
    if (result.outcome != protocol::TransactionResult::Outcome::unknown) latency_.observe(result.took);
    ++outcomes_.at(raw(result.outcome));
    events_.emplace_back(std::move(result));
  };
  members_.at(transaction.member)
      .post("/v3/kv/txn", transaction_request(transaction, prefix_), began + transaction.timeout(), deliver);
}

protocol::TransactionResult EtcdClient::interpret(const protocol::Transaction& transaction,
                                                  const EtcdAnswer& answer) const {
  if (answer.error.empty()) {
    if (auto result = transaction_result(transaction, prefix_, answer.body)) return *std::move(result);
  }
  const std::string error = answer.error.empty() ? "etcd's answer to a transaction is malformed" : answer.error;
  const std::string complaint = complaint_in(error);
  os::write_log_rate_limited(protocol::LogEvent::Level::warning, "etcd_unavailable",
                             complaint.empty() ? error : complaint);
  return {.id = transaction.id, .outcome = protocol::TransactionResult::Outcome::unknown, .complaint = complaint};
}

void EtcdClient::add_metrics(os::MetricsPage& page) const {
  page.histogram("tickgrid_etcd_transaction_seconds", "How long members took to answer transactions.", latency_);
  for (std::size_t i = 0; i < outcomes_.size(); ++i) {
    page.counter("tickgrid_etcd_transactions_total", "Transactions sent to a member, by outcome.",
                 static_cast<double>(outcomes_[i]), os::label("outcome", kOutcomeNames[i]));
  }
}

}  // namespace tickgrid::etcd
