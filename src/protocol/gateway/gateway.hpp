// The gateway's state machine: it follows the leader's log, publishes ticks from the workers' reports, and serves
// clients through ask() and the take_ functions.
#pragma once

#include "protocol/gateway/archive_reader.hpp"
#include "protocol/gateway/checkpoint_reader.hpp"
#include "protocol/gateway/commands.hpp"
#include "protocol/gateway/held_ticks.hpp"
#include "protocol/gateway/move_log.hpp"
#include "protocol/gateway/news_requests.hpp"
#include "protocol/gateway/options.hpp"
#include "protocol/gateway/overview.hpp"
#include "protocol/gateway/paired_ticks.hpp"
#include "protocol/gateway/queries.hpp"
#include "protocol/gateway/timings.hpp"
#include "protocol/gateway/unrecorded_ticks.hpp"
#include "protocol/publication_times.hpp"
#include "protocol/tick_assembler.hpp"
#include "protocol/tick_clock.hpp"

namespace tickgrid::protocol::gateway {

/// How far the tick stream has got.
struct StreamHead {
  /// The highest tick that has a record here, and the highest that the leader has mentioned.
  Tick published = kNoTick;
  Tick announced = kNoTick;
  /// No tick will follow `published`.
  bool finished = false;
  /// These ticks are as RunMetadata gives them.
  Tick first_tick = 0;
  RunId run{};
  Tick first_recorded_tick = 0;
  Tick first_published_tick = 0;

  friend bool operator==(const StreamHead&, const StreamHead&) = default;
};

class Gateway : public StateMachine {
 public:
  Gateway(const Schema& schema, GatewayOptions options);

  void handle(Instant now, Event event) override;
  Instant advance(Instant now) override;

  /// Like an event, this must be followed by advance().
  void ask(Instant now, RequestId request, Request what);
  /// The client has gone. A query is dropped; any other request is carried out, since a command cannot be taken back.
  void cancel(RequestId request) {
    queries_.cancel(request);
    commands_.cancel(request);
  }
  Answers take_answers() { return std::exchange(answers_, {}); }
  std::vector<Publication> take_published() { return ticks_.take_published(); }

  /// Nothing until a leader has been heard.
  std::optional<StreamHead> stream_head() const;
  /// Why this gateway cannot answer for the present state of the run, if it cannot.
  HaltReason problem() const;
  /// Whether a query that came now could expect an answer.
  bool can_answer_queries() const;
  Overview overview() const;
  /// 0 until a leader has been heard.
  RunId run() const { return run_; }
  /// Holds every input that this gateway has acknowledged, and is valid until the next event.
  std::variant<Refusal, std::span<const Input>> inputs() const;
  /// The planned inputs that follow those.
  std::vector<Input> inputs_to_come() const { return state_.inputs_to_come(); }
  /// The one that a client has sent with this key, to this run or to one from which it has branched.
  std::optional<Input> input_with_key(std::string_view key) const;
  /// Of both kinds, as a snapshot counts them.
  std::size_t count_inputs() const { return state_.witnessed_inputs().size() + inputs_to_come().size(); }
  std::vector<MoveRecord> moves(std::size_t most) const;
  const std::vector<StoreLocation>& stores() const { return state_.metadata().stores; }
  const Timings& timings() const { return timings_; }

 private:
  void receive(Instant now, const Address& from, LogUpdate& update);
  void receive(Instant now, Published& published);
  void tell_fetchers(Instant now, const auto& event) {
    archives_.fetcher().handle(now, event);
    checkpoints_.fetcher().handle(now, event);
  }
  void note_doubt(Instant now, LogUpdate& update);
  bool is_contradicted() const { return status_.credit == LogCredit::contradicted; }
  void publish_due_ticks(Instant now);
  void publish(Instant now, Published published);
  Instant release_held_ticks(Instant now);
  /// The pace of an earlier launch does not count if it has another period.
  TickClock clock() const { return clock_.period() == status_.period ? clock_ : TickClock{}; }
  /// Whether it may be from before a pause, or of another launch. Until the next, only the leader publishes.
  bool has_void_pace() const;
  void adopt(RunImage image);
  void apply(const Entry& entry);
  void raise_alarm(Instant now, Alarm alarm);
  void note_divergence(Instant now, Tick tick);
  Instant read_archives(Instant now);
  void heartbeat(Instant now);
  void beat_soon();
  bool lacks_figures() const;

  RunView run_view() const;
  void ask_cells(Instant now, RequestId request, const AskCells& query);
  void ask_table(Instant now, RequestId request, std::optional<Epoch> epoch);
  void ask_news(Instant now, RequestId request);
  void ask_excerpt(Instant now, RequestId request, Tick tick);
  void ask_records(Instant now, RequestId request, Tick from, bool skips_lost);

  void note_highest_record();
  void note_latest(Instant now);
  /// As in Status::tick.
  Tick current_tick() const { return std::max(status_.tick, ticks_.current()); }
  Tick saved_tick() const { return state_.metadata().witnessed.saved_tick; }
  Tick present_tick() const;
  Epoch current_epoch() const;
  /// That of the recorded tick, unless a rebuild has since given a lost worker's tiles to others. The run must have
  /// begun.
  const Layout& present_layout() const;
  void watch_stall(Instant now);
  HaltReason describe_stall() const;

  GatewayOptions options_;
  Term term_{};
  Address leader_address_;
  std::optional<CoordinatorId> leader_;  ///< known once a log update has brought the log up to date
  std::optional<Instant> last_update_at_;
  bool out_of_touch_ = false;
  /// Since when the leaders' logs have lacked the stores' confirmation, and whether that is longer than a takeover
  /// takes.
  Instant unconfirmed_since_;
  bool is_long_unconfirmed_ = false;
  /// The latest explanation for the lack of a leader, and when it came. It is forgotten unless it is repeated.
  std::optional<std::pair<CannotLead, Instant>> obstacle_;
  std::string alarm_;
  Instant last_heartbeat_;
  Instant next_heartbeat_;

  /// What has happened since the status's tick last changed.
  struct Standstill {
    Tick tick = kNoTick;
    Instant since;
    u32 takeovers = 0;
    bool is_overdue = false;
  };
  std::optional<Standstill> standstill_;

  RunId run_{};
  RunState state_;
  Status status_;
  /// The highest tick of any record or status, with the figures that came with it.
  struct Latest {
    Tick tick = kNoTick;
    u64 cells = 0;
  };
  Latest latest_;
  PublicationTimes times_;
  /// These two are of the last event or advance().
  Duration saved_age_{};
  Tick last_due_ = kNoTick;
  /// The record of a tick can come just before the seal that lets it run.
  Tick sent_by_leader_ = kNoTick;
  /// Whether the leader has reported Status::caught_up. Until it has, an earlier process of this gateway may have
  /// published ticks that this one has not heard of.
  bool leader_caught_up_ = false;
  /// That earlier process may have published up to this tick even without the leader, because the tick was already
  /// sealed when this process started.
  std::optional<Tick> first_new_tick_;
  TickAssembler assembler_{state_};
  TickClock clock_;
  /// When the first tick of the reserve is due.
  Instant next_due_ = kNever;
  TickLog ticks_;
  PairedTicks paired_{state_.schedule()};
  Instant next_own_read_;
  UnrecordedTicks unrecorded_{options_.lasting_memory};
  HeldTicks held_{options_, effects_};
  /// The last tick on which the reports here have agreed.
  HeldTicks::Place agreed_{Generation{}, kNoTick};
  EpochLog epochs_;
  MoveLog moves_;
  Timings timings_;
  std::shared_ptr<const std::vector<WorkerFigures>> figures_;

  Queries queries_;
  Commands commands_;
  NewsRequests news_;
  ArchiveReader archives_;
  CheckpointReader checkpoints_{options_.machine};
  Answers answers_;
};

}  // namespace tickgrid::protocol::gateway
