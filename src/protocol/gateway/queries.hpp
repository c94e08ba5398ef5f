// Serves clients' queries. Each query is bound to a tick that its owners have not left yet, and its answer is released
// once that tick is published in the same generation. Between the ticks of a paced run that is the published tick
// itself.
#pragma once

#include <array>
#include <map>

#include "protocol/gateway/client.hpp"
#include "protocol/gateway/detours.hpp"
#include "protocol/gateway/recent_answers.hpp"
#include "protocol/gateway/silent_owners.hpp"
#include "protocol/gateway/tick_log.hpp"
#include "protocol/state_machine.hpp"
#include "protocol/tick_assembler.hpp"

namespace tickgrid::protocol::gateway {

/// What the gateway knows of the run just now.
struct RunView {
  const RunState& state;
  const Status& status;
  const TickLog& ticks;
  const TickAssembler& reports;
  /// An earlier process of this gateway may have answered for this tick, so no query is bound to one before it.
  Tick earliest = kNoTick;
  /// When the tick after the published one is due. Until then the owners hold the published one, and no gateway can
  /// have a later one.
  Instant next_tick_due = Instant::min();
};

using AskedReplicas = std::map<Address, Incarnation>;

class Queries {
 public:
  /// Numbers start at `first_number`, which must be far from those of any earlier incarnation.
  Queries(std::size_t row_bytes, u64 first_number, std::string machine = {})
      : row_bytes_(row_bytes),
        most_cells_(grid::most_cells_in_answer(row_bytes)),
        next_number_(first_number),
        detours_(std::move(machine)) {}

  void ask(Instant now, RequestId request, const AskCells& query, Answers& answers);
  void cancel(RequestId request);
  void handle(Instant now, const QueryPart& part, Answers& answers);
  void handle(Instant now, const LinkBroken& broken);
  /// An answer has come from this process, or some of one.
  void hear(Instant now, const Address& peer) { detours_.hear(now, peer); }
  /// Another tick is published.
  void note_progress(Instant now);
  void refuse_all(const std::string& why, Answers& answers);

  Instant advance(Instant now, const RunView& run, Effects& effects, Answers& answers);

  /// Whether the published tick is fit for an answer, and no owner is known to give none.
  bool can_answer(const RunView& run) const;
  std::size_t waiting() const { return waiting_; }
  const Rebindings& rebound() const { return rebound_; }

 private:
  /// The small or the large windows of one source.
  using Flow = std::pair<std::string, bool>;
  /// How many queries are waiting in each flow that has any.
  using Backlogs = std::map<Flow, i64>;

  struct Waiter {
    RequestId request{};
    AskCells query;
    Instant asked;
    Instant deadline;
    Backlogs::iterator backlog;
    /// The earliest tick that the owners could still answer for, according to their `late` answers in this generation.
    Tick earliest = 0;
    int times_outrun = 0;  ///< how often it came late because a tick was published while it travelled
    /// How many cells one owner may send, once the owners have counted them; 0 until then.
    u64 share_cells = 0;

    /// The time that it has waited, divided by the number of queries in its flow. By Little's law that is the inverse
    /// of the rate at which the flow is served, so serving the highest first gives all flows with a backlog the same
    /// rate.
    Duration priority(Instant now) const { return (now - asked) / backlog->second; }
  };

  /// A query in flight: one window of one tick, which has been sent to all its owners.
  struct Flight {
    Query query;
    Epoch epoch{};       ///< of the tick
    Epoch next_epoch{};  ///< of the tick after, whose owners answer
    std::vector<Waiter> waiters;
    /// The shards that have yet to answer, and the replicas of each that have been asked.
    std::map<ShardId, AskedReplicas> awaited;
    std::vector<Bytes> parts;
    u64 cells = 0;  ///< sent or counted so far
    /// The greatest count of an owner that had more than its share, and so sent nothing; 0 if there is none.
    u64 largest_withheld = 0;
    u64 reserved_bytes = 0;
    Instant next_send;
    Duration send_every{};
    Instant bound;
    Tick published_when_bound = kNoTick;
    std::optional<Instant> published;
  };

  /// Waiters share a flight if they agree in all of these members.
  struct FlightKey {
    Tick tick = 0;
    grid::Window window;
    u64 share_cells = 0;

    friend auto operator<=>(const FlightKey&, const FlightKey&) = default;
  };
  using Flights = std::map<FlightKey, Flight>;

  /// Memory for the answers of bound queries. It goes to waiters strictly by priority, which shares it among sources.
  struct Room {
    u64 reserved_bytes = 0;
    /// A waiter has found too little of it in this round of binding, and no later one may pass that waiter.
    bool has_queue = false;
  };

  Room& room_for(u64 bytes);
  std::optional<Tick> choose_tick(Instant now, const Waiter& waiter, const RunView& run) const;
  void bind_all(Instant now, const RunView& run, Effects& effects, Answers& answers);
  bool reuse_answer(Instant now, const Waiter& waiter, Tick tick, Answers& answers);
  bool bind(Instant now, const Waiter& waiter, Tick tick, const RunView& run, Effects& effects);
  void send(Instant now, Flight& flight, const RunView& run, Effects& effects);
  /// Ends a flight, and returns its waiters.
  std::vector<Waiter> end_flight(Flights::iterator flight);
  void unbind(Flights::iterator flight, u64& cause, auto&& amend);
  void handle_late(Flights::iterator flight, const QueryPart& part);
  void forget(const Waiter& waiter);
  void answer(Flights::iterator flight, Result result, Answers& answers);

  /// Removes the waiters for which `leaves` returns true, and the flights that nobody waits for any more.
  void remove_waiters(auto&& leaves);

  void unbind_stranded(const RunView& run);
  void unbind_forsaken(const Schedule& schedule);
  void note_published(Instant now, Tick tick);
  void note_if_landed(const Flight& flight);
  void release(Instant now, Answers& answers);
  void expire(Instant now, const RunView& run, Answers& answers);
  void send_due(Instant now, const RunView& run, Effects& effects);

  std::size_t row_bytes_;
  u64 most_cells_;  ///< in an answer
  u64 next_number_;
  Generation generation_{};
  /// That of the oldest layout. It is another whenever a worker has left the schedule.
  std::shared_ptr<const Roster> roster_;
  std::vector<Waiter> unbound_;
  Flights flights_;
  std::map<u64, FlightKey> flight_keys_;  ///< by Query::request
  /// The flights, by Query::request, that have all their parts and whose tick is published.
  std::vector<u64> landed_;
  RecentAnswers recent_;
  SilentOwners silent_;
  Detours detours_;
  std::size_t waiting_ = 0;
  Backlogs backlogs_;
  Tick published_ = kNoTick;
  /// The earliest tick of each owner that has said that it is beyond the published tick.
  std::map<ShardId, Tick> ahead_;
  std::array<Room, 2> rooms_;
  Instant next_send_ = kNever;
  Instant next_expiry_;
  /// No large window is bound before this, because the last ones delayed a tick.
  Instant large_windows_resume_;
  Rebindings rebound_;
};

}  // namespace tickgrid::protocol::gateway
