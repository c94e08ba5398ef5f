#include "cluster/client/gateway_client.hpp"

#include <future>

#include "supervisor/supervisor.hpp"

namespace tickgrid::cluster {
namespace {

using net::HttpAnswer;
using net::HttpClient;

constexpr const char* kBriefStatus = "/v1/status?workers=false";
constexpr Duration kProbeInterval = 200ms;
constexpr Duration kLookForLeaderTimeout = 2s;
constexpr Duration kLookForInterruptionEvery = 100ms;

std::optional<RunStatus> status_in(const HttpAnswer& answer) {
  return answer.status == 200 ? RunStatus::parse(answer.body) : std::nullopt;
}

/// What an answer is worth, from the least to the most.
enum class Service : u8 { silent, cannot_serve, served };

Service service_in(const HttpAnswer& answer, bool is_status) {
  if (answer.status == 0) return Service::silent;
  const std::optional<RunStatus> status = is_status ? status_in(answer) : std::nullopt;
  const bool has_another_run = answer.status == 412;
  return answer.is_unavailable() || has_another_run || (status && !status->leader) ? Service::cannot_serve
                                                                                   : Service::served;
}

bool answers_next_probe(HttpClient& gateway, Duration timeout, const std::stop_token& stop) {
  return supervisor::sleep_for(kProbeInterval, stop) && gateway.get(kBriefStatus, timeout, stop).status != 0;
}

}  // namespace

GatewayClient::GatewayClient(const std::vector<net::HttpServer>& gateways, Duration probe_timeout)
    : probe_timeout_(probe_timeout) {
  for (const net::HttpServer& gateway : gateways) {
    gateways_.push_back({HttpClient(gateway), HttpClient(gateway)});
    if (run_.empty()) run_ = gateway.run;
  }
  has_answered_ = !run_.empty();
}

HttpAnswer GatewayClient::get(const std::string& target, Duration timeout) {
  return ask([&](HttpClient& gateway, const std::stop_token& stop) { return gateway.get(target, timeout, stop); },
             target.starts_with("/v1/status"));
}

HttpAnswer GatewayClient::post(const std::string& target, Duration timeout, const net::Posted& posted) {
  // A gateway that hears no leader holds an order for up to a minute, so first find one that does.
  if (gateways_.size() > 1) brief_status(kLookForLeaderTimeout);
  return ask(
      [&](HttpClient& gateway, const std::stop_token& stop) { return gateway.post(target, timeout, stop, posted); },
      false);
}

HttpAnswer GatewayClient::post_once(const std::string& target, Duration timeout) {
  const std::optional<RunStatus> status = gateways_.size() > 1 ? brief_status(kLookForLeaderTimeout) : std::nullopt;
  HttpClient& gateway = gateways_[current_].requests;
  // A gateway that waits for the operator's word may not know its run yet.
  gateway.name_run(status && status->run.empty() ? "" : run_);
  return gateway.post(target, timeout);
}

std::optional<RunStatus> GatewayClient::status(Duration timeout) { return status_in(get("/v1/status", timeout)); }

std::optional<RunStatus> GatewayClient::brief_status(Duration timeout) { return status_in(get(kBriefStatus, timeout)); }

bool GatewayClient::is_superseded() {
  HttpClient& gateway = gateways_[current_].requests;
  gateway.name_run("");
  const std::optional<RunStatus> status = status_in(gateway.get(kBriefStatus, kLookForLeaderTimeout));
  return status && std::ranges::count(status->superseded, run_) > 0;
}

HttpAnswer GatewayClient::ask(const Request& request, bool is_status) {
  std::vector<HttpAnswer> answers = ask_in_turn(request, is_status);
  std::size_t best = 0;
  for (std::size_t turn = 1; turn < answers.size(); ++turn) {
    const Service so_far = service_in(answers[best], is_status);
    if (so_far == Service::served) break;
    // Of several 503s the last is kept, so that a caller who tries again gets to hear each gateway's reason.
    if (answers[turn].status == 503 || service_in(answers[turn], is_status) > so_far) best = turn;
  }
  current_ = (current_ + best) % gateways_.size();
  HttpAnswer& answer = answers[best];
  has_answered_ |= answer.status != 0;
  if (run_.empty() && answer.headers.contains("Tickgrid-Run")) run_ = answer.headers.at("Tickgrid-Run");
  return std::move(answer);
}

std::vector<HttpAnswer> GatewayClient::ask_in_turn(const Request& request, bool is_status) {
  std::stop_source done;
  bool is_interrupted = false;
  const auto goes_on = [&] {
    if (is_interrupted_() && done.request_stop()) is_interrupted = true;
    return !done.stop_requested();
  };
  std::vector<std::future<HttpAnswer>> attempts;
  while (attempts.size() < gateways_.size() && goes_on()) {
    Connections& gateway = gateways_[(current_ + attempts.size()) % gateways_.size()];
    gateway.requests.name_run(keeps_to_one_run_ ? run_ : "");
    std::stop_source settled;
    attempts.push_back(std::async(std::launch::async, [&, settled]() mutable {
      HttpAnswer answer = request(gateway.requests, done.get_token());
      if (service_in(answer, is_status) == Service::served) done.request_stop();
      settled.request_stop();
      return answer;
    }));
    const std::stop_callback by_another(done.get_token(), [&] { settled.request_stop(); });
    while (attempts.size() < gateways_.size() &&
           answers_next_probe(gateway.probes, probe_timeout_, settled.get_token()) && goes_on()) {
    }
  }
  std::vector<HttpAnswer> answers;
  for (std::future<HttpAnswer>& attempt : attempts) {
    while (attempt.wait_for(kLookForInterruptionEvery) != std::future_status::ready && goes_on()) {
    }
    answers.push_back(attempt.get());
  }
  if (is_interrupted) throw std::runtime_error("interrupted");
  return answers;
}

}  // namespace tickgrid::cluster
