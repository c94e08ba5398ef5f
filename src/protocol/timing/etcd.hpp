// The timeouts of etcd, and of its clients.
#pragma once

#include "base/basics.hpp"

namespace tickgrid::protocol {

/// For the members that tickgrid runs itself. A member stands for election after one to two election timeouts.
inline constexpr Duration kEtcdHeartbeatInterval = 25ms;
inline constexpr Duration kEtcdElectionTimeout = 150ms;
/// A request that reaches etcd as its leader dies is lost without an answer, so a slow one is made again this often.
inline constexpr Duration kEtcdRetryInterval = 50ms;
/// For how long etcd may answer nothing after it has lost its leader.
inline constexpr Duration kLongestEtcdElection = 2 * kEtcdElectionTimeout + kEtcdRetryInterval;
/// The leader tells the operator that etcd does not answer after this long.
inline constexpr Duration kReportEtcdSilenceAfter = 1500ms;
/// After this long, the outcome of a transaction is unknown. One that reads every key gets longer.
inline constexpr Duration kEtcdTransactionTimeout = 2s;
inline constexpr Duration kEtcdReadAllTimeout = 5s;

static_assert(kEtcdElectionTimeout >= 5 * kEtcdHeartbeatInterval, "etcd refuses to start otherwise");
static_assert(kLongestEtcdElection < kReportEtcdSilenceAfter);
static_assert(kLongestEtcdElection < kEtcdTransactionTimeout && kEtcdTransactionTimeout < kEtcdReadAllTimeout);

}  // namespace tickgrid::protocol
