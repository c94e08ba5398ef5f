#pragma once

#include <deque>

#include "etcd/admin.hpp"
#include "etcd/endpoint.hpp"
#include "os/metrics.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::etcd {

/// Sends each Transaction to the member that it names, and answers it with exactly one TransactionResult. EtcdQuorum
/// checks the results, retries, and compares the members.
class EtcdClient {
 public:
  EtcdClient(asio::io_context& context, std::vector<protocol::Event>& events, const EtcdOptions& options);

  void submit(const protocol::Transaction& transaction);
  void add_metrics(os::MetricsPage& page) const;

 private:
  protocol::TransactionResult interpret(const protocol::Transaction& transaction, const EtcdAnswer& answer) const;

  std::vector<protocol::Event>& events_;
  std::string prefix_;
  std::deque<EtcdEndpoint> members_;

  os::Histogram latency_;
  std::array<u64, 3> outcomes_{};
};

}  // namespace tickgrid::etcd
