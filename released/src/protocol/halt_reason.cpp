#include "protocol/halt_reason.hpp"

namespace tickgrid::protocol {

std::string_view name_of(HaltReason::Kind kind) {
  using enum HaltReason::Kind;
  switch (kind) {
    case none:
      return "none";
    case in_progress:
      return "in_progress";
    case requested:
      return "requested";
    case alarm:
      return "alarm";
    case log_lost:
      return "log_lost";
    case log_unconfirmed:
      return "log_unconfirmed";
    case other_build:
      return "other_build";
    case past_last_tick:
      return "past_last_tick";
    case rollback_limit:
      return "rollback_limit";
    case out_of_memory:
      return "out_of_memory";
    case too_few_workers:
      return "too_few_workers";
    case too_few_stores:
      return "too_few_stores";
    case etcd_unavailable:
      return "etcd_unavailable";
    case no_leader:
      return "no_leader";
    case worker_lost:
      return "worker_lost";
    case worker_leaving:
      return "worker_leaving";
    case worker_blocked:
      return "worker_blocked";
    case chunk_lost:
      return "chunk_lost";
    case pairing:
      return "pairing";
    case stalled:
      return "stalled";
    case waiting_for_stores:
      return "waiting_for_stores";
    case cannot_pair:
      return "cannot_pair";
    case cluster_too_small:
      return "cluster_too_small";
    case slow_machine:
      return "slow_machine";
    case nearly_full:
      return "nearly_full";
    case copies_lost:
      return "copies_lost";
    case foreign_store:
      return "foreign_store";
    case etcd_damaged:
      return "etcd_damaged";
  }
  return "unknown";
}

}  // namespace tickgrid::protocol
