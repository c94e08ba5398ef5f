#pragma once

#include <map>
#include <mutex>

#include "os/metrics.hpp"
#include "protocol/gateway/overview.hpp"

namespace tickgrid::http {

/// The gateway's metrics about the run and about HTTP. It is thread-safe.
class GatewayMetrics {
 public:
  /// `route` must outlive this.
  void count_request(std::string_view route, unsigned status, Duration took);
  /// For a query that was asked and rendered at these times.
  void count_query(Instant asked, const gateway::QueryTimes& times, Instant rendered);
  void count_sending(std::string_view route, Duration took);
  void count_tick(Instant now);

  std::string page(const gateway::Overview& run, u64 response_bytes) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<std::string_view, unsigned>, u64> requests_;
  std::map<std::string_view, os::Histogram> request_times_;
  std::map<std::string_view, os::Histogram> send_times_;
  std::map<std::string_view, os::Histogram> query_phases_;
  os::Histogram gaps_;
  std::optional<Instant> last_tick_;
};

}  // namespace tickgrid::http
