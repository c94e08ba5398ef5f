#pragma once

#include <deque>

#include "io/etcd.hpp"
#include "io/etcd/endpoint.hpp"
#include "io/metrics.hpp"
#include "protocol/machine.hpp"

namespace tickgrid {

/// Answers each Transaction with exactly one TransactionResult. A request that reaches etcd as its leader dies is lost
/// without a word, so one that is slow is made again on the next member, and the first answer from any of them counts.
class EtcdClient {
 public:
  EtcdClient(asio::io_context& context, std::vector<Event>& events, const EtcdOptions& options);

  void submit(Transaction transaction);
  void add_metrics(MetricsPage& page) const;

 private:
  struct Pending;

  void attempt(const std::shared_ptr<Pending>& pending);
  void answered(const std::shared_ptr<Pending>& pending, std::size_t member, const EtcdAnswer& answer);
  void finish(Pending& pending, TransactionResult result);

  asio::io_context& context_;
  std::vector<Event>& events_;
  std::string prefix_;
  std::deque<EtcdEndpoint> members_;
  std::size_t preferred_ = 0;  ///< the last to answer first

  Histogram latency_;
  std::array<u64, 3> outcomes_{};
  u64 attempts_ = 0;
};

}  // namespace tickgrid
