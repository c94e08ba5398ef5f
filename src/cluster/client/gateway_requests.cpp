#include "cluster/client/gateway_requests.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

namespace tickgrid::cluster {
namespace {

namespace json = boost::json;

/// An order may have to wait for a checkpoint.
constexpr Duration kOrderTimeout = 120s;
std::string describe_failure(const GatewayClient& gateway, const net::HttpAnswer& answer) {
  if (answer.status == 0) return fmt::format("no answer from {}: {}", gateway.url(), answer.body);
  json::error_code error;
  const json::value problem = json::parse(answer.body, error);
  const json::value* detail = problem.find_pointer("/detail", error);
  return fmt::format("{} answers {}: {:.300}", gateway.url(), answer.status,
                     detail != nullptr && detail->is_string() ? detail->get_string().c_str() : answer.body);
}

}  // namespace

std::string body_of(const GatewayClient& gateway, net::HttpAnswer answer) {
  require_success(gateway, answer);
  answer.body.erase(answer.body.find_last_not_of('\n') + 1);
  return std::move(answer.body);
}

net::HttpAnswer retry_while_unavailable(const GatewayClient& gateway, const std::function<net::HttpAnswer()>& request) {
  const Instant deadline = std::chrono::steady_clock::now() + kOrderTimeout;
  const bool was_there = gateway.has_answered();
  net::HttpAnswer answer = request();
  const auto may_pass = [&] { return answer.is_unavailable() || (answer.status == 0 && was_there); };
  if (may_pass()) fmt::print(stderr, "tickgrid: {}; trying again\n", describe_failure(gateway, answer));
  while (may_pass() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(500ms);
    answer = request();
  }
  return answer;
}

void require_success(const GatewayClient& gateway, const net::HttpAnswer& answer) {
  if (answer.status / 100 != 2) throw std::runtime_error(describe_failure(gateway, answer));
}

std::string outcome_of(const GatewayClient& gateway, net::HttpAnswer answer) {
  std::string body = body_of(gateway, std::move(answer));
  json::error_code error;
  if (json::parse(body, error).find_pointer("/tick", error) == nullptr)
    throw std::runtime_error(fmt::format("{} has not confirmed the order; is that a tickgrid gateway?", gateway.url()));
  return body;
}

std::string send_order(GatewayClient& gateway, const std::string& target) {
  net::HttpAnswer answer = retry_while_unavailable(gateway, [&] { return gateway.post(target, kOrderTimeout); });
  if (answer.status == 412 && gateway.is_superseded()) throw RunSuperseded();
  return outcome_of(gateway, std::move(answer));
}

}  // namespace tickgrid::cluster
