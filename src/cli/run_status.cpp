#include "cli/run_status.hpp"

#include <algorithm>
#include <boost/json.hpp>

namespace tickgrid {
namespace {

namespace json = boost::json;

/// A member that is missing or null is `otherwise`.
template <class T>
T member(const json::value& object, std::string_view key, T otherwise = {}) {
  const json::value* value = object.as_object().if_contains(key);
  return value != nullptr && !value->is_null() ? json::value_to<T>(*value) : otherwise;
}

WorkerStatus worker_from(const json::value& worker) {
  return {.id = member<u32>(worker, "id"),
          .machine = member<std::string>(worker, "machine"),
          .cells = member<u64>(worker, "cells"),
          .busy_ms = member<double>(worker, "busy_ms"),
          .memory_bytes = member<u64>(worker, "memory_bytes"),
          .leaving = member<bool>(worker, "leaving")};
}

std::optional<RunStatus> status_in(const HttpAnswer& answer) {
  return answer.status == 200 ? RunStatus::parse(answer.body) : std::nullopt;
}

constexpr Duration kGlancePatience = std::chrono::seconds(2);

/// What an answer is worth, from the least to the most.
enum class Service : u8 { silent, cannot_serve, served };

Service service_in(const HttpAnswer& answer, bool is_status) {
  if (answer.status == 0) return Service::silent;
  const std::optional<RunStatus> status = is_status ? status_in(answer) : std::nullopt;
  return answer.status == 503 || (status && !status->leader) ? Service::cannot_serve : Service::served;
}

}  // namespace

std::optional<RunStatus> RunStatus::parse(std::string_view text) try {
  const json::value root = json::parse(text);
  RunStatus status{.state = json::value_to<std::string>(root.at("state")),
                   .reason = member<std::string>(root, "reason"),
                   .tick = member(root, "current_tick", kNoTick),
                   .saved_tick = member(root, "saved_tick", kNoTick),
                   .save_pending = member<bool>(root, "save_pending"),
                   .last_tick = member(root, "last_tick", kNoTick),
                   .ticks_needed = member<Tick>(root, "ticks_needed"),
                   .cells = member<u64>(root, "cells"),
                   .epoch = member<u64>(root, "epoch"),
                   .generation = member<u64>(root, "generation"),
                   .at_rest = member<bool>(root, "at_rest"),
                   .intent = member<std::string>(root, "intent"),
                   .stop_id = member<u64>(root, "stop_id"),
                   .alarm = member<std::string>(root, "alarm"),
                   .missing_copies = member<u64>(root, "missing_copies"),
                   .saved_tick_is_held = member(root, "saved_tick_is_held", true),
                   .given_up_tick = member(root, "given_up_tick", kNoTick),
                   .everyone_is_leaving = member<bool>(root, "everyone_is_leaving"),
                   .run = member<std::string>(root, "run")};
  if (const Tick highest = member(root, "tick", kNoTick); highest != kNoTick) status.highest_tick = highest;
  if (!root.at("leader").is_null()) status.leader = member<u32>(root, "leader");
  if (const json::value* upgrade = root.as_object().if_contains("pending_upgrade"); upgrade && !upgrade->is_null()) {
    status.upgrade = {member<std::string>(*upgrade, "from"), member<std::string>(*upgrade, "to"),
                      member(*upgrade, "through_tick", kNoTick)};
  }
  for (const json::value& worker : root.at("workers").as_array()) status.workers.push_back(worker_from(worker));
  return status;
} catch (const std::exception&) {
  return std::nullopt;
}

double RunStatus::tick_ms() const {
  return workers.empty() ? 0 : std::ranges::max(workers, {}, &WorkerStatus::busy_ms).busy_ms;
}

double RunStatus::balance() const {
  double sum_ms = 0;
  for (const WorkerStatus& worker : workers) sum_ms += worker.busy_ms;
  return sum_ms > 0 ? tick_ms() * double(workers.size()) / sum_ms : 1;
}

GatewayClient::GatewayClient(const std::vector<HttpServer>& gateways) {
  for (const HttpServer& gateway : gateways) gateways_.emplace_back(gateway);
}

void GatewayClient::give_up_when(const std::function<bool()>& is_interrupted) {
  for (HttpClient& gateway : gateways_) gateway.give_up_when(is_interrupted);
}

HttpAnswer GatewayClient::get(const std::string& target, Duration patience) {
  return ask([&](HttpClient& gateway) { return gateway.get(target, patience); }, target.starts_with("/v1/status"));
}

HttpAnswer GatewayClient::post(const std::string& target, Duration patience) {
  // A gateway that hears no leader holds an order for up to a minute, so first find one that does.
  if (gateways_.size() > 1) brief_status(kGlancePatience);
  return ask([&](HttpClient& gateway) { return gateway.post(target, patience); }, false);
}

HttpAnswer GatewayClient::post_once(const std::string& target, Duration patience) {
  if (gateways_.size() > 1) brief_status(kGlancePatience);
  // A gateway that waits for the operator's word may not know its run yet.
  gateways_[current_].name_run("");
  return gateways_[current_].post(target, patience);
}

std::optional<RunStatus> GatewayClient::status(Duration patience) { return status_in(get("/v1/status", patience)); }

std::optional<RunStatus> GatewayClient::brief_status(Duration patience) {
  return status_in(get("/v1/status?workers=false", patience));
}

HttpAnswer GatewayClient::ask(const std::function<HttpAnswer(HttpClient&)>& request, bool is_status) {
  HttpAnswer best = ask_one(gateways_[current_], request);
  const std::size_t first = current_;
  for (std::size_t step = 1; step < gateways_.size() && service_in(best, is_status) != Service::served; ++step) {
    const std::size_t next = (first + step) % gateways_.size();
    HttpAnswer answer = ask_one(gateways_[next], request);
    // Of several 503s the last is kept, so that a caller who insists gets to hear each gateway's reason.
    if (answer.status == 503 || service_in(answer, is_status) > service_in(best, is_status)) {
      best = std::move(answer);
      current_ = next;
    }
  }
  has_answered_ |= best.status != 0;
  return best;
}

HttpAnswer GatewayClient::ask_one(HttpClient& gateway, const std::function<HttpAnswer(HttpClient&)>& request) {
  gateway.name_run(run_.value_or(""));
  HttpAnswer answer = request(gateway);
  if (run_ == "" && answer.headers.contains("Tickgrid-Run")) run_ = answer.headers.at("Tickgrid-Run");
  return answer;
}

}  // namespace tickgrid
