// The requests of a gateway's clients and their answers, independent of HTTP.
#pragma once

#include <any>
#include <memory>
#include <optional>
#include <variant>

#include "protocol/excerpt.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::protocol::gateway {

/// Chosen by whoever asks, and returned with the answer.
enum class RequestId : u64 {};

// ---- Requests ----

/// Answered with Cells. Their tick is no lower than any that the gateway had published or answered from when the
/// request came.
struct AskCells {
  grid::Window window;
  Tick min_tick = 0;
  /// When not all queries can be served, each source gets an equal share.
  std::string source;
};

/// Answered with an EpochTable: by default that of the latest published tick.
struct AskTable {
  std::optional<Epoch> epoch;
};

/// Answered with Records for some consecutive ticks, or for none if `from` is not published yet. A tick that was
/// replayed gives its original record.
struct AskRecords {
  Tick from = 0;
  /// If every store of an archive has lost it, the answer begins after its ticks. Otherwise it is a Refusal.
  bool skips_lost = false;
};

/// Answered with Done once the gateway's log holds all that any gateway could show when this was asked. Until then,
/// what is not in it may exist nevertheless.
struct AskNews {};

/// Answered with an Excerpt that has the latest checkpoint at or before the tick, whose chunks may then be asked for.
struct AskExcerpt {
  Tick tick = kAnyTick;
};

/// Answered with its Bytes.
struct AskChunk {
  ChunkName name;
};

inline constexpr Tick kRecordsInAnswer = 128;  ///< at most

/// A command whose client says what it had seen: a Status::roll_call if it vouches for the log, or else the
/// Commanded::entry of the last order.
struct FencedCommand {
  Command::Action action;
  std::optional<u64> fence;
  /// When it reached this machine, where it may have lain unread. Its client knew of no later order.
  Instant arrived_at = Instant::max();
  /// If its client has named it, this takes the place of the gateway's own number, by which the log knows a repeat.
  std::optional<u64> number;
};

/// An action is answered with Done. An input without a key is given one.
using Request =
    std::variant<AskCells, AskTable, AskRecords, AskNews, Command::Action, AskExcerpt, AskChunk, FencedCommand>;

// ---- Answers ----

/// When a query passed each step, by the gateway's clock.
struct QueryTimes {
  Instant bound;      ///< to the tick that answered it
  Instant published;  ///< that tick
  Instant answered;   ///< the tick was published, and all its owners' parts had come
};

/// How often queries had to be bound to another tick, by cause.
struct Rebindings {
  u64 late = 0;      ///< an owner had left the tick
  u64 deferred = 0;  ///< an owner had no time or memory left in the tick
  u64 counted = 0;   ///< the window had to be counted before it was copied
  u64 stranded = 0;  ///< the run went back or came to rest before the tick, or an owner left
};

struct Cells {
  Tick tick = 0;
  Epoch epoch{};
  /// Each owner's rows, packed and unsorted.
  std::vector<Bytes> parts;
  u64 bytes = 0;  ///< of the rows, once they are unpacked
  QueryTimes times;
  /// Set if the same cells may be given out again. All their copies share it, and the server may keep in it what it has
  /// made of them.
  std::shared_ptr<std::any> renderings;
};

struct EpochTable {
  Epoch epoch{};
  Tick first_tick = 0;
  partition::Table table;
};

struct Done {
  Tick tick = kNoTick;  ///< as in CommandReply
};

struct Refusal {
  /// `no_room` means that a worker lacks memory. That may be temporary, and a smaller window may be answered at once.
  enum class Kind : u8 { invalid, not_found, conflict, too_large, no_room, unavailable };

  Kind kind = Kind::unavailable;
  std::string detail;
};

using Result = std::variant<Refusal, Cells, EpochTable, Records, Done, Excerpt, Bytes>;

/// Every request gets exactly one answer, or at most one if it is cancelled. Equal queries share theirs.
struct Answer {
  std::vector<RequestId> requests;
  Result result;
};

using Answers = std::vector<Answer>;

inline Answer unavailable(RequestId request, std::string why) {
  return {{request}, Refusal{Refusal::Kind::unavailable, std::move(why)}};
}

// ---- The tick stream ----

/// How hard the workers worked in one tick.
struct Effort {
  Duration max_busy{};
  Duration mean_busy{};
  Duration median_busy{};
  std::size_t workers = 0;
  bool checkpointing = false;
  std::optional<Duration> reserve;  ///< see Published
};

struct Publication {
  TickRecord record;
  /// Whether the gateway has published this tick before, in an earlier generation. Other publications come in order and
  /// once each, and skip only ticks that AskRecords can supply.
  bool repeat = false;
  /// Unknown for a record that came only through the log.
  std::optional<Effort> effort;
};

}  // namespace tickgrid::protocol::gateway

// The HTTP server names the gateway's types throughout.
namespace tickgrid {
namespace gateway = protocol::gateway;
}  // namespace tickgrid
