#include "protocol/coordinator/durability/log_trust.hpp"

#include <fmt/format.h>

namespace tickgrid::protocol {

const LogTrust::Conflict* LogTrust::conflict() const {
  if (const auto* doubted = std::get_if<Doubted>(&state_)) return &doubted->conflict;
  const auto* contradicted = std::get_if<Contradicted>(&state_);
  return contradicted != nullptr ? &contradicted->conflict : nullptr;
}

LogCredit LogTrust::credit() const {
  if (std::holds_alternative<Contradicted>(state_)) return LogCredit::contradicted;
  return is_trusted() ? LogCredit::confirmed : LogCredit::unconfirmed;
}

bool LogTrust::has_lost_its_grounds() const {
  return is_in_doubt() && conflict()->is_by_strangers && context_.detector.strangers().empty();
}

void LogTrust::confirm() {
  ensure(is_confirming(), "only a log that awaits the stores can be confirmed");
  state_ = Trusted{};
}

void LogTrust::reopen() {
  if (is_trusted()) state_ = Confirming{};
}

void LogTrust::cross_check(LogPosition position) {
  if (!is_in_doubt() && context_.log.contradicts(position)) doubt({position});
}

void LogTrust::cross_check(const StoreHeartbeat& heartbeat) {
  if (!is_in_doubt() && context_.log.contradicts(heartbeat.witnessed, heartbeat.provenance))
    doubt({heartbeat.witnessed});
}

/// If they are as many as the log lists, it may be the log that is out of place, as when etcd has lost everything. So
/// one is enough to keep a new run from beginning.
void LogTrust::weigh_strangers() {
  const auto& strangers = context_.detector.strangers();
  const bool are_few = context_.begun() && strangers.size() < context_.metadata().stores.size();
  if (is_in_doubt() || strangers.empty() || are_few) return;
  doubt({.position = strangers.begin()->second.heartbeat.witnessed, .is_by_strangers = true});
}

void LogTrust::note_write() {
  const auto* doubted = std::get_if<Doubted>(&state_);
  if (doubted != nullptr && context_.log.writes_confirmed() >= doubted->settled_by_write)
    state_ = Contradicted{doubted->conflict};
}

void LogTrust::doubt(Conflict conflict) {
  state_ = Doubted{conflict, context_.log.writes_begun() + 1};
  context_.effects.warn("log_in_doubt", fmt::format("somebody has seen an entry {} that this leader has not",
                                                    raw(conflict.position.index)));
}

}  // namespace tickgrid::protocol
