#include "network.hpp"

#include <numeric>

namespace tickgrid::balancing {
namespace {

Duration from_ms(double ms) { return Duration(static_cast<i64>(ms * 1e6)); }

}  // namespace

double Network::carry(Tick tick, std::span<const Shipment> shipments, std::span<const double> busy_ms) {
  const double contention = conditions_.contention;
  const double mean_ms = std::reduce(busy_ms.begin(), busy_ms.end()) / static_cast<double>(busy_ms.size());
  std::vector<protocol::WorkerTick> reports;
  for (const double ms : busy_ms) {
    const protocol::WorkerId id{static_cast<u32>(reports.size())};
    reports.push_back({.worker = id, .busy = from_ms(ms * contention), .finished = from_ms(ms * contention)});
  }

  std::vector<Shipment> sent(busy_ms.size());
  std::vector<double> received_bytes(busy_ms.size());
  double slowest_ms = 0;
  for (const auto& [source, target, bytes, work_ns] : shipments) {
    Shipment& so_far = sent[raw(source)];
    so_far.bytes += bytes;
    so_far.work_ns += work_ns;
    received_bytes[raw(target)] += bytes;
    const double link_ms = 8e-3 * std::max(so_far.bytes, received_bytes[raw(target)]) / conditions_.link_mbit_s;
    const double stepping_ms = std::min(so_far.work_ns / 1e6 / conditions_.threads, busy_ms[raw(source)]) * contention;
    // Where workers share cores, the receipt also waits for its turn on one.
    const double took_ms = std::max(link_ms, stepping_ms) + (contention - 1) * mean_ms * dice_.uniform();
    reports[raw(source)].deliveries.push_back(
        {tick, protocol::WorkerId{raw(target)}, static_cast<u64>(bytes), from_ms(took_ms)});
    slowest_ms = std::max(slowest_ms, took_ms);
  }

  unheard_.push_back(std::move(reports));
  if (std::ssize(unheard_) >= conditions_.sample_age) {
    budgets_.observe(unheard_.front(), Duration(conditions_.budget_ns));
    unheard_.pop_front();
  }
  return slowest_ms;
}

}  // namespace tickgrid::balancing
