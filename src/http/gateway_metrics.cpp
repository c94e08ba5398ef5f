#include "http/gateway_metrics.hpp"

#include "http/formats/views.hpp"

namespace tickgrid::http {
namespace {

void add_run(os::MetricsPage& page, const gateway::Overview& run) {
  using enum protocol::RunPhase;
  for (const protocol::RunPhase phase : {starting, running, recovering, halted, finished}) {
    page.gauge("tickgrid_run_state", "1 for the run's state.", phase == run.status.phase,
               os::label("state", name_of(phase)));
  }
  page.gauge("tickgrid_run_tick", "The highest published tick, or -1.", double(run.tick));
  page.gauge("tickgrid_run_saved_tick", "The saved tick, or -1.", double(run.saved_tick));
  // A 0 for "not known yet" would pass for a leap once it is.
  if (run.generation != protocol::Generation{}) {
    page.gauge("tickgrid_run_epoch", "The latest tick's epoch.", double(raw(run.epoch)));
    page.gauge("tickgrid_run_generation", "Rises with each rollback.", double(raw(run.generation)));
  }
  if (run.term != protocol::Term{})
    page.gauge("tickgrid_run_term", "Rises with each new leader.", double(raw(run.term)));
  page.gauge("tickgrid_run_period_seconds", "A tick's budget; 0 if unpaced.", os::in_seconds(run.status.period));
  page.gauge("tickgrid_run_lead_seconds", "How long before it is due a tick may be computed.",
             os::in_seconds(run.status.lead));
  page.counter("tickgrid_run_moves_total", "Moves that this gateway has seen sealed.", double(run.moves));
  page.counter("tickgrid_run_slow_ticks_total", "Slow ticks that this gateway has seen.", double(run.slow_ticks));
  page.gauge("tickgrid_run_given_up_tick", "The highest saved tick that was ever given up, or -1.",
             double(run.status.given_up_tick));
}

void add_etcd_damage(os::MetricsPage& page, const gateway::Overview& run) {
  page.gauge("tickgrid_run_damaged_etcd_members", "How many members of etcd are known to be damaged.",
             double(run.status.damaged_etcd_members.size()));
  for (const Address& member : run.status.damaged_etcd_members) {
    page.gauge("tickgrid_run_etcd_member_damaged", "1 for each of them, by its address.", 1,
               os::label("member", member));
  }
}

/// These hold only while a leader is heard. An old value would hide an alert, or keep one firing.
void add_condition(os::MetricsPage& page, const gateway::Overview& run) {
  page.gauge("tickgrid_run_cells", "Active cells.", double(run.cells));
  page.gauge("tickgrid_run_workers", "Workers in the roster.", run.roster ? double(run.roster->size()) : 0);
  page.gauge("tickgrid_run_replicas", "How many replicas each shard should have.", run.status.replicas);
  page.gauge("tickgrid_run_unprotected_shards", "How many shards lack a replica.", run.unprotected_shards);
  page.gauge("tickgrid_run_missing_etcd_members", "How many members of etcd are down, cut off or without a vote.",
             double(run.status.missing_etcd_members.size()));
  page.gauge("tickgrid_run_missing_copies", "Copies that the saved tick's chunks and the archives lack, of three each.",
             double(run.status.missing_copies));
  page.gauge("tickgrid_run_cores_needed", "0, or how many cores a cluster that is too small for the pace needs.",
             run.status.cores_needed);
  page.gauge("tickgrid_run_slow_machines", "How many machines or workers are in quarantine, or slow in etcd.",
             double(run.status.slow_machines.size()));
  for (const protocol::SlowMachine& slow : run.status.slow_machines) {
    const std::string worker = slow.worker ? "," + os::label("worker", std::to_string(raw(*slow.worker))) : "";
    page.gauge("tickgrid_run_slow_machine_share", "For each of them, its part of its usual load; 0 if it is evicted.",
               slow.share, os::label("machine", slow.machine) + worker + "," + os::label("cause", name_of(slow.cause)));
  }
  if (!run.timing) return;
  const gateway::Effort effort = gateway::effort_of(run.timing->workers);
  page.gauge("tickgrid_run_lateness_seconds", "From when the latest tick was due until it was published.",
             os::in_seconds(run.timing->lateness));
  if (run.timing->reserve) {
    page.gauge("tickgrid_run_reserve_seconds",
               "How long before it was due the latest tick was whole; negative if late.",
               os::in_seconds(*run.timing->reserve));
  }
  page.gauge("tickgrid_run_max_busy_seconds", "The busiest worker's working time.", os::in_seconds(effort.max_busy));
  page.gauge("tickgrid_run_mean_busy_seconds", "The workers' mean working time.", os::in_seconds(effort.mean_busy));
}

}  // namespace

void GatewayMetrics::count_request(std::string_view route, unsigned status, Duration took) {
  const std::scoped_lock lock(mutex_);
  ++requests_[{route, status}];
  request_times_[route].observe(took);
}

void GatewayMetrics::count_query(Instant asked, const gateway::QueryTimes& times, Instant rendered) {
  const std::scoped_lock lock(mutex_);
  Instant began = asked;
  for (const auto& [phase, ended] : {std::pair{"binding", times.bound},
                                     {"publication", times.published},
                                     {"owners", times.answered},
                                     {"rendering", rendered}}) {
    // A query that was merged with an identical one spends no time in the phases that the other had finished.
    query_phases_[phase].observe(std::max(ended, began) - began);
    began = std::max(ended, began);
  }
}

void GatewayMetrics::count_sending(std::string_view route, Duration took) {
  const std::scoped_lock lock(mutex_);
  send_times_[route].observe(took);
}

void GatewayMetrics::count_tick(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (last_tick_) gaps_.observe(now - *last_tick_);
  last_tick_ = now;
}

std::string GatewayMetrics::page(const gateway::Overview& run, u64 response_bytes) const {
  std::unique_lock lock(mutex_);
  const auto [requests, request_times, send_times, query_phases, gaps] =
      std::tuple(requests_, request_times_, send_times_, query_phases_, gaps_);
  lock.unlock();

  os::MetricsPage page;
  add_run(page, run);
  // A coordinator that cannot lead for want of etcd still tells of the damage.
  if (run.leader || run.status.reason.kind == protocol::HaltReason::Kind::etcd_unavailable) add_etcd_damage(page, run);
  if (run.leader) add_condition(page, run);
  page.histogram("tickgrid_gateway_gap_seconds", "Time between two new ticks.", gaps);
  page.gauge("tickgrid_gateway_waiting_queries", "Queries that have no answer yet.", double(run.waiting_queries));
  page.gauge("tickgrid_gateway_response_bytes", "Responses that are being rendered or have not been read yet.",
             double(response_bytes));
  const gateway::Rebindings& rebound = run.rebound_queries;
  for (const auto& [cause, count] : {std::pair{"late", rebound.late},
                                     {"deferred", rebound.deferred},
                                     {"counted", rebound.counted},
                                     {"stranded", rebound.stranded}}) {
    page.counter("tickgrid_gateway_rebound_queries_total", "Times that a query had to be bound to another tick.",
                 double(count), os::label("cause", cause));
  }
  for (const auto& [phase, times] : query_phases) {
    page.histogram("tickgrid_gateway_query_phase_seconds", "Where the time of each answered query went.", times,
                   os::label("phase", phase));
  }
  for (const auto& [key, count] : requests) {
    page.counter("tickgrid_gateway_requests_total", "HTTP requests that were answered.", double(count),
                 os::label("route", key.first) + "," + os::label("code", std::to_string(key.second)));
  }
  for (const auto& [route, times] : request_times) {
    page.histogram("tickgrid_gateway_request_seconds", "Time until a response was ready.", times,
                   os::label("route", route));
  }
  for (const auto& [route, times] : send_times) {
    page.histogram("tickgrid_gateway_send_seconds", "Time from then until the network had taken all but its end.",
                   times, os::label("route", route));
  }
  return page.text();
}

}  // namespace tickgrid::http
