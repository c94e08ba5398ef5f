#include "cli/amender.hpp"

#include <fmt/format.h>

#include "cluster/folders/amended_folder.hpp"
#include "data/gateway_source.hpp"
#include "os/failpoint.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kStatusTimeout = 3s;
/// A client that has missed its answer gets it from the new run.
constexpr Duration kTimeToTakeVerdict = 1s;
constexpr Duration kTimeToSendVerdict = 20ms;
constexpr const char* kRunIsEnding =
    "the run is being stopped; amend it once `up` has ended, or has been started again";

}  // namespace

bool Amender::poll(const cluster::RunStatus& status) {
  if (!request_) begin_vetting(status);
  if (!vetting_.valid() || vetting_.wait_for(0s) != std::future_status::ready) return false;
  try {
    vetted_ = vetting_.get();
    if (take_last_orders(status)) return true;
    answer({503, kRunIsEnding});
  } catch (const UserError& refusal) {
    answer({400, refusal.what()});
  } catch (const std::exception& failure) {
    answer({503, failure.what()});
  }
  box_.bar_orders(false);
  return false;
}

bool Amender::take_last_orders(const cluster::RunStatus& known) {
  box_.bar_orders(true);
  cluster::GatewayClient gateway(gateways());
  // This is answered only once the gateway has caught up with its leader, and so with all that has been confirmed.
  gateway.get("/v1/inputs", kStatusTimeout);
  const cluster::RunStatus status = gateway.status(kStatusTimeout).value_or(known);
  leaving_workers_.clear();
  for (const cluster::WorkerStatus& worker : status.workers) {
    if (worker.leaving) leaving_workers_.push_back(worker.id);
  }
  return status.intent != "stop";
}

void Amender::begin_vetting(const cluster::RunStatus& status) {
  request_ = box_.next();
  if (!request_) return;
  if (status.run != request_->run) return answer({503, "the run has yet to begin"});
  std::packaged_task<Vetted(std::stop_token)> task([this](const std::stop_token& stop) { return vet(stop); });
  vetting_ = task.get_future();
  vetter_ = std::jthread(std::move(task));
}

Amender::Vetted Amender::vet(const std::stop_token& stop) const {
  data::GatewaySource run(gateways(), scenario_, [stop] { return stop.stop_requested(); });
  Vetted vetted{.run = run.excerpt(0)};
  vetted.amendment = data::Amendment::read(request_.value(), vetted.run);
  data::vet_in_folder(folder_.path, run, vetted.amendment);
  return vetted;
}

std::vector<net::HttpServer> Amender::gateways() const {
  std::vector<net::HttpServer> servers = folder_.gateways();
  for (net::HttpServer& server : servers) server.run = request_.value().run;
  return servers;
}

bool Amender::carry_out(cluster::LocalCluster& cluster, const std::function<bool()>& stop) {
  const u64 hash = vetted_.amendment.hash;
  os::reach_failpoint("amend_vetted");
  if (!stop()) {
    answer({409, "an alarm has halted the run, and nothing is amended; amend it once `up` has ended"});
    box_.bar_orders(false);
    return false;
  }
  os::reach_failpoint("amend_stopped");
  cluster.end_all_but_gateways();
  os::reach_failpoint("amend_ended");
  try {
    const protocol::Superseded old = data::amend_folder(folder_.path, vetted_.amendment, vetted_.run, models_);
    notify_(fmt::format("the run is amended from tick {} on; a new one supersedes run {}, and catches up with tick {}",
                        old.first_changed_tick, request_.value().run, old.last_tick));
    answer(http::AmendmentVerdict::of(old));
  } catch (const std::exception& failure) {
    notify_(fmt::format("cannot amend the run: {}", failure.what()));
    const std::vector<protocol::Superseded> done = cluster::superseded_in(folder_.path);
    const bool may_stand = !done.empty() && done.back().amendment == hash;
    answer({may_stand ? 503U : 409U, failure.what()});
  }
  const Instant deadline = std::chrono::steady_clock::now() + kTimeToTakeVerdict;
  while (box_.holds_verdict(hash) && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(2ms);
  std::this_thread::sleep_for(kTimeToSendVerdict);
  return true;
}

void Amender::answer(const http::AmendmentVerdict& verdict) {
  box_.answer(std::exchange(request_, std::nullopt).value().hash(), verdict);
}

}  // namespace tickgrid::cli
