#include "cluster/client/run_status.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace tickgrid::cluster {
namespace {

namespace json = boost::json;

/// Nothing if the member is missing or null.
template <class T>
std::optional<T> optional_member(const json::value& object, std::string_view key) {
  const json::value* value = object.as_object().if_contains(key);
  if (value == nullptr || value->is_null()) return std::nullopt;
  return json::value_to<T>(*value);
}

template <class T>
T member(const json::value& object, std::string_view key, T otherwise = {}) {
  return optional_member<T>(object, key).value_or(std::move(otherwise));
}

WorkerStatus worker_from(const json::value& worker) {
  return {.id = member<u32>(worker, "id"),
          .machine = member<std::string>(worker, "machine"),
          .cells = member<u64>(worker, "cells"),
          .busy_ms = member<double>(worker, "busy_ms"),
          .memory_bytes = member<u64>(worker, "memory_bytes"),
          .leaving = member<bool>(worker, "leaving"),
          .shard = optional_member<u32>(worker, "shard")};
}

void read_storage(const json::value& root, RunStatus& status) {
  status.store_count = member<u32>(root, "store_count");
  for (const json::value& store : member<json::array>(root, "stores")) {
    if (store.at("state") == "up") continue;
    status.ailing_stores.push_back(fmt::format("{} on {} is {}", member<u32>(store, "id"),
                                               member<std::string>(store, "machine"),
                                               member<std::string>(store, "state")));
  }
  for (const json::value& etcd : member<json::array>(root, "etcd")) {
    ++status.etcd_count;
    if (etcd.at("state") == "up") continue;
    status.ailing_etcd_members.push_back(
        fmt::format("{} is {}", member<std::string>(etcd, "address"), member<std::string>(etcd, "state")));
  }
  status.awaited_machines = member<std::vector<std::string>>(root, "awaited_machines");
  for (const json::value& kept : member<json::array>(root, "kept_checkpoints"))
    status.kept_ticks.push_back(member<Tick>(kept, "tick"));
  for (const json::value& build : member<json::array>(root, "builds")) {
    const bool is_withdrawal = build.at("basis") == "recomputed";
    status.withdrawals.push_back(is_withdrawal ? optional_member<Tick>(build, "first_tick") : std::nullopt);
  }
  for (const json::value& one : member<json::array>(root, "supersedes")) {
    status.superseded.push_back(member<std::string>(one, "run"));
    status.superseded_tick = member(one, "last_tick", kNoTick);
  }
  if (const auto origin = optional_member<json::value>(root, "origin")) {
    status.origin_run = member<std::string>(*origin, "run");
    status.origin_tick = member(*origin, "tick", kNoTick);
  }
}

template <class Enum>
void read_name(const json::value& root, const char* key, std::span<const std::string_view> names, Enum& value) {
  const auto found = std::ranges::find(names, member<std::string>(root, key));
  if (found != names.end()) value = Enum(found - names.begin());
}

std::optional<u64> find_number(const boost::json::value& root, std::string_view pointer) {
  boost::json::error_code error;
  const boost::json::value* found = root.find_pointer(pointer, error);
  return found != nullptr && found->is_number() ? std::optional(found->to_number<u64>()) : std::nullopt;
}

}  // namespace

std::optional<RunStatus> RunStatus::parse(std::string_view text) try {
  const json::value root = json::parse(text);
  RunStatus status{.state = json::value_to<std::string>(root.at("state")),
                   .reason = member<std::string>(root, "reason"),
                   .reason_kind = member<std::string>(root, "reason_kind"),
                   .run = member<std::string>(root, "run"),
                   .tick = member(root, "current_tick", kNoTick),
                   .saved_tick = member(root, "saved_tick", kNoTick),
                   .saved_age_s = member<u32>(root, "saved_age_s"),
                   .present_tick = member<Tick>(root, "present_tick", kNoTick),
                   .save_waits_for = member<std::string>(root, "save_waits_for"),
                   .save_pending = member<bool>(root, "save_pending"),
                   .last_tick = member(root, "last_tick", kNoTick),
                   .ticks_needed = member<Tick>(root, "ticks_needed"),
                   .cells = member<u64>(root, "cells"),
                   .epoch = member<u64>(root, "epoch"),
                   .generation = member<u64>(root, "generation"),
                   .leader = optional_member<u32>(root, "leader"),
                   .at_rest = member<bool>(root, "at_rest"),
                   .intent = member<std::string>(root, "intent"),
                   .stop_id = member<u64>(root, "stop_id"),
                   .last_order = find_number(root, "/last_order"),
                   .roll_call = member<u64>(root, "roll_call"),
                   .alarm = member<std::string>(root, "alarm"),
                   .missing_copies = member<u64>(root, "missing_copies"),
                   .saved_tick_is_held = member(root, "saved_tick_is_held", true),
                   .given_up_tick = member(root, "given_up_tick", kNoTick),
                   .everyone_is_leaving = member<bool>(root, "everyone_is_leaving"),
                   .snapshot_problem = member<std::string>(root, "snapshot_problem"),
                   .weather_ran_out_s = optional_member<double>(member<json::object>(root, "weather"), "ran_out_s"),
                   .gateway_build = member<std::string>(root, "gateway_build"),
                   .replicas = member<u32>(root, "replicas", 1),
                   .unprotected_shards = member<u32>(root, "unprotected_shards"),
                   .other_gateways = member<std::vector<std::string>>(root, "other_gateways"),
                   .busy_ms = member<double>(root, "busy_ms"),
                   .balance = member(root, "balance", 1.0),
                   .worker_count = member<u32>(root, "worker_count"),
                   .leaving_count = member<u32>(root, "leaving_count")};
  read_storage(root, status);
  read_name(root, "ending", protocol::Ending::kKindNames, status.ending);
  read_name(root, "leavers", protocol::Ending::kLeaversNames, status.leavers);
  if (const json::value* upgrade = root.as_object().if_contains("pending_upgrade"); upgrade && !upgrade->is_null()) {
    status.upgrade = {member<std::string>(*upgrade, "from"), member<std::string>(*upgrade, "to"),
                      member(*upgrade, "through_tick", kNoTick), member(*upgrade, "last_possible_tick", kNoTick),
                      status.origin_tick + 1};
  }
  for (const json::value& worker : root.at("workers").as_array()) status.workers.push_back(worker_from(worker));
  return status;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace tickgrid::cluster
