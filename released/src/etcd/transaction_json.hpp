// Converts a Transaction to and from the format of etcd's JSON gateway. See docs/reference/formats.md.
#pragma once

#include <boost/json/object.hpp>

#include "protocol/state_machine.hpp"

namespace tickgrid::etcd {

/// Both branches write, because etcd 3.4 can answer a transaction that only reads from a stale copy.
std::string transaction_request(const protocol::Transaction& transaction, const std::string& prefix);

/// Nothing if the answer is not one to this request.
std::optional<protocol::TransactionResult> transaction_result(const protocol::Transaction& transaction,
                                                              const std::string& prefix,
                                                              const boost::json::object& answer);

/// For /v3/kv/range: all of the run's keys as one member has them. Unlike a transaction, it holds up no write.
std::string copy_request(const std::string& prefix);
std::optional<std::map<std::string, std::string>> copy_result(const std::string& prefix,
                                                              const boost::json::object& answer);

}  // namespace tickgrid::etcd
