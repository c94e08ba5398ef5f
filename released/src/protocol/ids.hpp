#pragma once

#include <string>

#include "base/basics.hpp"
#include "partition/table.hpp"

namespace tickgrid::protocol {

enum class WorkerId : u32 {};
enum class CoordinatorId : u32 {};
enum class StoreId : u32 {};

/// Random, and new each time that a process starts.
enum class Incarnation : u64 {};

/// Drawn when a run is founded, so it differs even between two runs of one name. 0 stands for none.
enum class RunId : u64 {};
/// One leader in one term. If etcd goes back, a term's number may be issued again, but this is not.
enum class Author : u64 {};

/// Rises with each new leader.
enum class Term : u64 {};
/// Rises with each rollback, after which tick numbers recur. The first is 1.
enum class Generation : u64 {};
/// A table's number. Never reused, not even after a rollback. The first is 1.
enum class Epoch : u64 {};
/// An entry's place in the log. The first is 1.
enum class LogIndex : u64 {};

/// The end of a log. The hash covers every entry up to it.
struct LogPosition {
  LogIndex index{};
  u64 hash = 0;

  friend bool operator==(LogPosition, LogPosition) = default;
};

/// Which log a position belongs to. Unlike the position's hash, this can be checked after its entry has left etcd.
struct Provenance {
  RunId run{};
  Author author{};  ///< of the entry

  friend bool operator==(Provenance, Provenance) = default;
};

/// Where a process listens: "host:port".
using Address = std::string;

/// Stands for "before tick 0": nothing is published, saved or sealed yet.
inline constexpr Tick kNoTick = -1;

}  // namespace tickgrid::protocol

// Every layer above uses these names, so they need no qualifier.
namespace tickgrid {
using protocol::Address;
using protocol::kNoTick;
}  // namespace tickgrid
