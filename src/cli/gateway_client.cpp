#include "cli/gateway_client.hpp"

#include <thread>

#include "supervisor/supervisor.hpp"

namespace tickgrid::cli {
namespace {

constexpr const char* kBriefStatus = "/v1/status?workers=false";
/// Both the time between probes and the time that each may take.
constexpr Duration kProbeInterval = 200ms;

std::optional<RunStatus> status_in(const runtime::HttpAnswer& answer) {
  return answer.status == 200 ? RunStatus::parse(answer.body) : std::nullopt;
}

void wait_while_it_answers(runtime::HttpClient& gateway, const std::stop_token& stop) {
  while (supervisor::sleep_for(kProbeInterval, stop) && gateway.get(kBriefStatus, kProbeInterval, stop).status != 0) {
  }
}

}  // namespace

GatewayClient::GatewayClient(const std::vector<runtime::HttpServer>& gateways) {
  for (const runtime::HttpServer& gateway : gateways)
    gateways_.push_back({runtime::HttpClient(gateway), runtime::HttpClient(gateway)});
}

runtime::HttpAnswer GatewayClient::get(const std::string& target, Duration timeout) {
  return ask(
      [&](runtime::HttpClient& gateway, const std::stop_token& stop) { return gateway.get(target, timeout, stop); });
}

runtime::HttpAnswer GatewayClient::post(const std::string& target, Duration timeout) {
  return ask(
      [&](runtime::HttpClient& gateway, const std::stop_token& stop) { return gateway.post(target, timeout, stop); });
}

std::optional<RunStatus> GatewayClient::status(Duration timeout) { return status_in(get("/v1/status", timeout)); }

std::optional<RunStatus> GatewayClient::brief_status(Duration timeout) { return status_in(get(kBriefStatus, timeout)); }

runtime::HttpAnswer GatewayClient::ask(
    const std::function<runtime::HttpAnswer(runtime::HttpClient&, const std::stop_token&)>& request) {
  const std::size_t count = gateways_.size();
  std::vector<runtime::HttpAnswer> answers(count);
  std::stop_source answered;
  std::vector<std::jthread> attempts;
  last_ = preferred_;
  for (std::size_t turn = 0; turn < count && !answered.stop_requested(); ++turn) {
    const std::size_t index = (preferred_ + turn) % count;
    std::stop_source settled;
    attempts.emplace_back([&, index, settled]() mutable {
      answers[index] = request(gateways_[index].requests, answered.get_token());
      if (answers[index].status != 0 && answered.request_stop()) last_ = index;
      settled.request_stop();
    });
    const std::stop_callback by_another(answered.get_token(), [&] { settled.request_stop(); });
    if (turn + 1 < count) wait_while_it_answers(gateways_[index].probes, settled.get_token());
  }
  for (std::jthread& attempt : attempts) attempt.join();
  // A gateway that says 503 may be the only one that is cut off from the run.
  preferred_ = answers[last_].status == 503 ? (last_ + 1) % count : last_;
  return std::move(answers[last_]);
}

}  // namespace tickgrid::cli
