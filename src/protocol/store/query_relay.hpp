#pragma once

#include <atomic>
#include <map>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::store {

/// Asks an owner for a gateway that cannot reach it. A store does that, and not a worker, since an answer may be larger
/// than any room that a worker can spare.
class QueryRelay {
 public:
  explicit QueryRelay(Effects& effects) : effects_(effects) {}

  void ask(const Address& gateway, const RelayedQuery& relayed) {
    if (gateways_.size() >= kMostQueries) gateways_.clear();
    gateways_[relayed.query.request] = gateway;
    effects_.send(relayed.owner, Lane::control, relayed.query);
  }

  /// An answer is dropped while the links hold too much of earlier ones. The gateway then tries another store.
  void pass_back(QueryPart part) {
    const auto gateway = gateways_.find(part.request);
    if (gateway == gateways_.end() || *unsent_bytes_ > kMostUnsentBytes) return;
    *unsent_bytes_ += part.rows.size();
    const auto release = [rows = part.rows, unsent = unsent_bytes_](const void*) { *unsent -= rows.size(); };
    part.rows = {std::shared_ptr<const void>(part.rows.data(), release), part.rows.span()};
    effects_.send(gateway->second, Lane::tick, std::move(part));
  }

 private:
  static constexpr std::size_t kMostQueries = 8192;
  static constexpr u64 kMostUnsentBytes = 64 * MiB;

  Effects& effects_;
  /// By Query::request.
  std::map<u64, Address> gateways_;
  std::shared_ptr<std::atomic<u64>> unsent_bytes_ = std::make_shared<std::atomic<u64>>(0);
};

}  // namespace tickgrid::protocol::store
