#include "cluster/gateway_requests.hpp"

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
  const auto may_pass = [&] { return answer.status == 503 || (answer.status == 0 && was_there); };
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

std::string send_order(GatewayClient& gateway, const std::string& target) {
  return body_of(gateway, retry_while_unavailable(gateway, [&] { return gateway.post(target, kOrderTimeout); }));
}

}  // namespace tickgrid::cluster
