// A worker's life in one generation. It goes round one loop:
//
//   Loading --> Resting(t) --> Stepping(t+1) --> Gathering(t+1) --> Resting(t+1) --> ...
//
// Only while it rests does it hold a tick whole, so that is when it answers queries and copies checkpoints.
#pragma once

#include "protocol/store/fetcher.hpp"
#include "protocol/worker/exchange.hpp"
#include "protocol/worker/page_fetcher.hpp"
#include "protocol/worker/pending_queries.hpp"
#include "protocol/worker/pleader.hpp"
#include "protocol/worker/reporter.hpp"
#include "protocol/worker/room.hpp"
#include "protocol/worker/saver.hpp"

namespace tickgrid {

class Stint {
 public:
  /// `first` is the first of the generation's layouts that has this worker.
  Stint(const WorkerContext& context, Room& room, Effects& effects, const Layout& first, Instant now);

  void handle(Instant now, const Address& from, Message message);
  void handle(Instant now, const LinkBroken& broken);
  void schedule_changed();
  void leader_changed();

  /// Throws if the model does, or a Violation.
  Instant advance(Instant now);

  Machine::Haste haste() const;

  /// Fills in how it is doing.
  void describe(WorkerBeat& beat) const;
  void add_readings(std::vector<Reading>& readings) const;
  /// Whether the leader should hear at once. Asking resets it.
  bool take_news() { return std::exchange(news_, false); }

 private:
  struct Loading {
    std::unique_ptr<Fetcher> fetcher;
    bool ordered = false;
    std::set<ChunkName> loaded;
  };
  struct Resting {
    bool surveyed = false;
  };
  struct Stepping {};
  struct Gathering {
    std::optional<Pleader> pleader;
    std::size_t missing = 0;  ///< senders, when it last looked
  };
  struct Overflowed {
    std::vector<RangeLoad> load;
  };
  /// It has left the roster.
  struct Retired {};

  // Each does a little, and returns when to be called next.
  Instant advance(Instant now, Loading& loading);
  Instant advance(Instant now, Resting& resting);
  Instant advance(Instant now, Stepping& stepping);
  Instant advance(Instant now, Gathering& gathering);

  void receive(Frame frame, const Address& from);
  void receive(const LoadOrder& order);
  Fetcher* fetcher() const;
  Activity activity() const;
  /// When the tick after tick_ may begin: kNever while it is not sealed.
  Instant next_tick_due() const;
  Instant bulk_curfew_end(Instant now) const;
  /// Returns whether there was any to warm.
  bool warm_some_memory() const;
  bool short_of_runway() const;
  void rest();
  void survey();
  void begin_tick(Instant now, Instant due);
  void finish_tick(const TickOutcome& outcome);
  void limit_memory();
  /// What the mail of the tick weighs, beyond that of the tick before.
  std::vector<RangeLoad> added_mail(std::span<const RangeLoad> spilt);
  void overflow(std::span<const RangeLoad> mail);

  const WorkerContext& context_;
  Room& room_;
  Effects& effects_;

  /// The tick that the phase is about.
  Tick tick_;
  std::variant<Loading, Resting, Stepping, Gathering, Overflowed, Retired> phase_ = Gathering{};
  std::optional<Tick> whole_tick_;
  u64 inherited_digest_ = 0;
  u64 inherited_mail_bytes_ = 0;
  bool news_ = false;

  Shard shard_;
  PageFetcher page_fetcher_;
  Neighbours neighbours_;
  Arrivals arrivals_;
  Departures departures_;
  PleaAllowance plea_allowance_;
  Reporter reporter_;
  Saver saver_;
  PendingQueries queries_;

  WorkerTick timing_;
  Instant timing_origin_;
  Instant finished_at_;
};

}  // namespace tickgrid
