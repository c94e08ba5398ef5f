// One member of a crew. In each tick it owns what the replayed shards own within its windows, so no tile ever moves
// between members, and they exchange only messages. Through the order's last tick, what the shards sent to others has
// arrived long ago, and is dropped. In later ticks it goes to the survivors, who are waiting for it.
//
//   loading --> at_boundary --> stepping --> gathering --> at_boundary --> ... --> packing --> done
#pragma once

#include "grid/step/shard_stepper.hpp"
#include "protocol/transfer/fetcher.hpp"
#include "protocol/worker/live_model.hpp"
#include "protocol/worker/page_fetcher.hpp"
#include "protocol/worker/rebuilding/inheritance.hpp"
#include "protocol/worker/rebuilding/replay_streams.hpp"
#include "protocol/worker/rebuilding/replay_tables.hpp"

namespace tickgrid::protocol {

/// Its functions throw if the replay cannot go on.
class Replayer {
 public:
  Replayer(const WorkerContext& context, const LiveModel& model, std::shared_ptr<const RebuildOrder> order, u32 place,
           ReplayTables& tables, u64 room_bytes, ReplayStreams& streams, Effects& effects);

  void handle(Instant now, const ReplayChunks& chunks);
  void handle(Instant now, const ChunkPart& part) { fetcher_.handle(now, part); }
  void handle(Instant now, const ChunkMissing& missing) { fetcher_.handle(now, missing); }
  void handle(Instant now, const LinkBroken& broken) { fetcher_.handle(now, broken); }
  void handle(const PageReply& reply);
  void handle(JobOutput& output);
  void handle(const JobDone& done);
  /// Lets it go on beyond the order's last tick.
  void step_through(Tick rest_tick) { rest_tick_ = rest_tick; }
  /// Returns when to be called next.
  Instant advance(Instant now);

  /// The ranges for which it needs to be told the saved tick's chunks, if it does.
  Ranges unloaded() const;
  /// See RebuildProgress::unheard_members.
  std::vector<u32> unheard_members() const;
  bool is_computing() const;
  bool is_loading() const { return phase_ == Phase::loading; }
  /// The last that it has begun.
  Tick tick() const { return tick_; }
  /// Of the order's last tick, once it has stepped that.
  const std::optional<grid::TickSummary>& summary() const { return summary_; }
  /// See RebuildProgress::results.
  const std::vector<std::vector<ShardResult>>& results() const { return results_; }
  u64 weight() const;
  bool is_done() const { return phase_ == Phase::done; }
  Inheritance take_inheritance() { return std::move(inheritance_); }

 private:
  enum class Phase : u8 { loading, at_boundary, stepping, awaiting_pages, gathering, packing, done };

  /// Its part of one of the order's groups.
  struct Part {
    std::shared_ptr<grid::Shard> shard;
    std::shared_ptr<grid::ShardStepper> stepper;
    Ranges owned;
    Ranges owned_next;
    ShardResult result;
    /// All parts are stepped at once, since each is too small to keep the threads busy.
    std::unique_ptr<JobHandle> step;
    /// Set while its step waits for its turn with the pages.
    std::optional<grid::PagesNeeded> needed;
  };
  /// A shard whose log this member keeps in step with the replay.
  struct Source {
    ShardId shard{};
    Address address;
    std::optional<Tick> told;
  };

  bool is_live() const { return tick_ > order_->last_tick; }
  /// Finds what each part owns after tick_.
  void find_next_ranges();
  /// Of all its parts together.
  Ranges owned_next() const;
  /// Routes go to each group of each member, then nowhere, and then to each survivor's shard.
  u32 nowhere() const { return u32(order_->crew.size()) * order_->groups(); }
  std::function<grid::Route(TileKey)> route() const;
  void send(u32 from_group, const grid::SendBuffer& buffer);
  void tell_pace();
  const Address& address_of(ShardId survivor) const;

  /// Does what the phase allows, once no job is running.
  void go_on(Instant now);
  void load(Instant now);
  bool is_routed() const;
  void begin_tick();
  void begin_steps();
  /// Fetches the pages of a part that needs some, or else finishes the tick.
  void step_on();
  void finish_tick();
  void gather();
  void pack();

  const WorkerContext& context_;
  const LiveModel& model_;
  std::shared_ptr<const RebuildOrder> order_;
  u32 place_;
  ReplayTables& tables_;
  u64 room_bytes_;
  ReplayStreams& streams_;
  Effects& effects_;

  Phase phase_ = Phase::loading;
  Instant may_step_at_ = kNever;
  Tick tick_ = order_->saved_tick;
  std::optional<Tick> rest_tick_;
  std::shared_ptr<const Kernel> tick_model_;
  /// By group.
  std::vector<Part> parts_;
  /// The one whose pages are being fetched.
  u32 group_ = 0;
  /// For each member, the small buffers of this tick. They go with its marker.
  std::vector<PartBuilder> exchange_ = std::vector<PartBuilder>(order_->crew.size());
  /// See TickPlan::remote.
  std::vector<u32> remote_;
  std::vector<Source> sources_;
  /// The shards whose logs the tick needs.
  std::vector<ShardId> senders_;
  std::optional<grid::TickSummary> summary_;
  std::vector<std::vector<ShardResult>> results_;
  Inheritance inheritance_;

  JobHandle job_{effects_};
  Fetcher fetcher_{context_.options.self.machine, Fetcher::Urgency::urgent};
  bool knows_chunks_ = false;
  std::map<ChunkName, Range> chunk_ranges_;
  std::set<ChunkName> loaded_;
  /// The worker's own cache is left to the tick that it will step next.
  grid::PageCache pages_{context_.kernel->imported, std::min(context_.page_bytes(), room_bytes_ / 8)};
  PageFetcher page_fetcher_{pages_, context_.options.coordinators, effects_};
};

}  // namespace tickgrid::protocol
