#pragma once

#include <deque>

#include "io/etcd.hpp"
#include "io/etcd/endpoint.hpp"
#include "io/metrics.hpp"
#include "protocol/machine.hpp"

namespace tickgrid {

/// Sends each Transaction to the member that it names, and answers it with exactly one TransactionResult, unchecked.
/// Retries, and the comparison of members, are the business of EtcdQuorum.
class EtcdClient {
 public:
  EtcdClient(asio::io_context& context, std::vector<Event>& events, const EtcdOptions& options);

  void submit(const Transaction& transaction);
  void add_metrics(MetricsPage& page) const;

 private:
  TransactionResult interpret(const Transaction& transaction, const EtcdAnswer& answer) const;

  std::vector<Event>& events_;
  std::string prefix_;
  std::deque<EtcdEndpoint> members_;

  Histogram latency_;
  std::array<u64, 3> outcomes_{};
};

}  // namespace tickgrid
