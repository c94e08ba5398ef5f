// The worker: it follows the leader's schedule, and runs one tick loop in each generation that has it in its roster.
#include <fmt/format.h>

#include "protocol/codec.hpp"
#include "protocol/routing/path_probe.hpp"
#include "protocol/routing/router.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/worker/frames/link_warmer.hpp"
#include "protocol/worker/frames/relay_turns.hpp"
#include "protocol/worker/page_mirror.hpp"
#include "protocol/worker/rebuilding/rebuilder.hpp"
#include "protocol/worker/tick_loop.hpp"

namespace tickgrid::protocol {
namespace {

/// Neighbours cannot get far without this worker, so only stray messages could reach this limit.
constexpr std::size_t kMostEarlyMessages = 65'536;
/// A spare copy of an update saves a moment if a link stalls. One of more than this would cost a slow link far more.
constexpr u64 kMostSpareCopyBytes = 32 * KiB;
/// One part in this many of the memory for pages holds those that it passes on to other workers.
constexpr u64 kMirrorDivisor = 16;
/// A slow link that loses a packet brings nothing for a while.
constexpr Duration kReceivingLasts = 2s;

std::optional<Generation> generation_of(const Message& message) {
  return std::visit(
      [](const auto& one) -> std::optional<Generation> {
        if constexpr (requires { one.generation; }) return one.generation;
        return std::nullopt;
      },
      message);
}

bool is_outdated(const Message& message, const Schedule& schedule) {
  const auto* frame = std::get_if<Frame>(&message);
  if (frame != nullptr && frame->generation == schedule.generation()) return frame->tick < schedule.recorded();
  return generation_of(message) < schedule.generation();
}

class Worker final : public StateMachine {
 public:
  Worker(const Scenario& scenario, WorkerOptions options)
      : context_{.options = std::move(options), .kernel = scenario.kernel},
        budget_(context_.options.memory_bytes - context_.page_bytes(), context_.threads()),
        model_(scenario.kernel, context_.schedule, effects_) {
    // Otherwise only a table with a high seat in it tells all the workers alike that their groups must follow the
    // seats.
    if (const routing::Router* router = context_.options.router; router != nullptr && router->has_always_routed()) {
      context_.options.forwarding.seats = router->plan();
      context_.options.forwarding.seats.most_fully_linked = 0;
    }
  }

  void handle(Instant now, Event event) override {
    guarded([&] {
      rebuilder_.handle(now, event);
      std::visit(Overloaded{
                     [&](Received& received) { receive(now, std::move(received)); },
                     [&](LinkBroken& broken) {
                       context_.uplink.handle(broken);
                       checkpoint_.handle(now, broken);
                       if (loop_) loop_->handle(now, broken);
                     },
                     [&](LinkStalled& stalled) {
                       if (loop_) loop_->handle(stalled);
                     },
                     [&](LinkReceiving& receiving) { receiving_until_[receiving.lane] = now + kReceivingLasts; },
                     [&](JobOutput& output) {
                       model_.handle(output);
                       checkpoint_.handle(output);
                       if (loop_) loop_->handle(now, output);
                     },
                     [&](JobDone& done) {
                       model_.handle(done);
                       checkpoint_.handle(done);
                       if (loop_) loop_->handle(done);
                     },
                     [&](Terminate&) { terminate(); },
                     [](auto&) {},
                 },
                 event);
    });
    add_pace_to_reports(now);
  }

  Instant advance(Instant now) override {
    Instant next = kNever;
    guarded([&] {
      if (loop_) {
        next = loop_->advance(now);
        news_ |= loop_->take_news();
      }
      const bool has_time = !loop_ || loop_->has_time_for_uploads(now) || rebuilder_.owes_time_to_uploads(now);
      const Instant uploads_at = rebuilder_.uploads_wait_until();
      next = std::min(next, now < uploads_at ? uploads_at : checkpoint_.advance(now, has_time));
      next = std::min(next, rebuilder_.advance(now, loop_.get(), rebuild_room_bytes()));
    });
    if (now >= next_heartbeat_) {
      next_heartbeat_ = now + kHeartbeatInterval;
      beat(now);
    } else if (news_ && !context_.leader.empty()) {
      context_.uplink.send(context_.leader, next_heartbeat(now), Uplink::Urgency::at_once, effects_);
    }
    news_ = missed_update_ = false;
    add_pace_to_reports(now);
    return std::min({next, link_warmer_.advance(now), relay_turns_.advance(now), next_heartbeat_});
  }

  Instant busy_poll_until() const override {
    return std::max(loop_ ? loop_->busy_poll_until() : Instant::min(), rebuilder_.busy_poll_until());
  }

  std::vector<Metric> metrics() const override {
    std::vector<Metric> metrics{
        {"tickgrid_worker_threads", "The threads that step its tiles.", double(context_.threads())},
        {"tickgrid_worker_room_bytes", "The most tiles that it may hold.", double(budget_.most_tile_bytes())},
        {"tickgrid_worker_has_aggregator", "1 if it has been given an aggregator for its heartbeats.",
         context_.uplink.has_aggregator() ? 1.0 : 0.0},
        {"tickgrid_worker_horizon", "The last tick that it knows to be sealed.", double(context_.schedule.horizon())}};
    if (loop_) loop_->add_metrics(metrics);
    return metrics;
  }

 private:
  /// A model's error or a broken invariant would recur after a restart, so it halts the run instead of the process.
  void guarded(auto&& work) {
    try {
      work();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (const std::exception& error) {
      alarm_ = error.what();
      effects_.error("alarm", alarm_);
      abandon_work();
      news_ = true;
    }
  }

  /// The leader gives work to whoever it hears, so a worker keeps silent until enough of its links are up.
  void beat(Instant now) {
    const WorkerOptions& options = context_.options;
    const u64 router_bytes =
        options.router != nullptr ? options.router->most_memory_bytes(options.connection_bytes) : 0;
    budget_.set_aside_for_connections(link_warmer_.connections() * options.connection_bytes + router_bytes);
    if (options.router == nullptr || options.router->has_settled())
      context_.uplink.send_heartbeat(now, next_heartbeat(now), effects_);
    context_.uplink.ask_for_ending(options.ending_question, effects_);
  }

  void add_pace_to_reports(Instant now) {
    for (Send& send : effects_.sends) {
      auto* relay = std::get_if<Relay>(&send.message);
      auto* report = relay != nullptr ? std::get_if<Report>(&relay->message) : std::get_if<Report>(&send.message);
      if (report == nullptr || report->pace) continue;
      const Address& to = relay != nullptr ? relay->to : send.to;
      if (to == context_.leader || std::ranges::count(context_.gateways, to) > 0)
        report->pace = context_.clock.pace(now);
    }
  }

  void abandon_work() {
    loop_.reset();
    checkpoint_.abandon();
  }

  u64 rebuild_room_bytes() const {
    return loop_ ? loop_->backlog_budget_bytes() : idle_room_bytes(budget_.most_tile_bytes(), checkpoint_.uploading());
  }

  void receive(Instant now, Received received) {
    if (const auto* request = std::get_if<HeartbeatRequest>(&received.message); request && request->is_direct)
      return effects_.send(received.from, Lane::control, next_heartbeat(now));
    news_ |= std::holds_alternative<HeartbeatRequest>(received.message);
    if (rebuilder_.take(now, received)) return;
    if (const auto* update = std::get_if<ScheduleUpdate>(&received.message)) return follow(now, *update);
    if (const auto* leave = std::get_if<Leave>(&received.message)) return obey(*leave);
    if (auto* probe = std::get_if<Probe>(&received.message)) return effects_.send(received.from, Lane::tick, *probe);
    if (auto* probe = std::get_if<PathProbe>(&received.message))
      return pass_probe_on(received.from, std::move(*probe), effects_);
    if (const auto* request = std::get_if<PageRequest>(&received.message))
      return page_mirror_.handle(now, received.from, *request);
    if (const auto* page = std::get_if<PageReply>(&received.message)) page_mirror_.handle(*page);
    if (const auto* ack = std::get_if<ChunkAck>(&received.message)) return checkpoint_.handle(now, *ack);
    if (std::holds_alternative<PartRequest>(received.message)) return checkpoint_.resend();
    if (auto* relay = std::get_if<Relay>(&received.message)) return pass_on(now, std::move(*relay));
    if (const auto* ending = std::get_if<Ending>(&received.message)) {
      effects_.ending = *ending;
      return;
    }
    if (const auto* news = std::get_if<FromAggregator>(&received.message)) {
      for (Received& each : context_.uplink.handle(now, received.from, *news)) receive(now, std::move(each));
      return;
    }

    const Generation current = context_.schedule.generation();
    const std::optional<Generation> generation = generation_of(received.message);
    if (loop_ && generation.value_or(current) == current) {
      loop_->handle(now, received.from, std::move(received.message));
    } else if (generation >= current && early_.size() < kMostEarlyMessages) {
      effects_.debug("message_held", received.from);
      early_.push_back(std::move(received));
    }
  }

  /// If the link from here is stalled too, the fault is at the far end, and more copies would only add to its backlog.
  /// Nor is a copy queued without room for it: its sender tries again, and the original is still on its way.
  void pass_on(Instant now, Relay relay) {
    if (auto* frame = std::get_if<Frame>(&relay.message); frame != nullptr && !frame->batches.empty()) {
      if (*context_.relayed_bytes >= (loop_ ? loop_->relay_room_bytes() : budget_.relay_bytes(0, 0, 0))) return;
      frame->batches = count_while_held(frame->batches);
    }
    const Lane lane = relay.to == context_.leader ? Lane::control : Lane::tick;
    std::visit(
        [&](auto& message) {
          Send copy{.to = relay.to, .lane = lane, .message = std::move(message), .best_effort = true};
          lane == Lane::tick ? relay_turns_.pass_on(now, std::move(copy)) : effects_.sends.push_back(std::move(copy));
        },
        relay.message);
  }

  Bytes count_while_held(const Bytes& batches) {
    *context_.relayed_bytes += batches.size();
    const auto release = [batches, relayed = context_.relayed_bytes](const void*) { *relayed -= batches.size(); };
    return {std::shared_ptr<const void>(batches.data(), release), batches.span()};
  }

  void terminate() {
    effects_.info("leaving", "asked to stop; handing over first");
    effects_.exit = context_.leader.empty();
    leaving_ = news_ = true;
  }

  void obey(const Leave& leave) {
    if (leave.incarnation != context_.options.self.incarnation) return;
    if (!leave.now && leave.term < context_.term) return;
    if (leave.now) effects_.info("dismissed", "all its ranges are handed over");
    effects_.exit |= leave.now;
    news_ |= !std::exchange(leaving_, true);
  }

  void follow(Instant now, const ScheduleUpdate& update) {
    if (update.term < context_.term) return effects_.debug("stale_leader_ignored", update.leader);
    const bool new_leader = update.term > std::exchange(context_.term, update.term);
    context_.leader = update.leader;
    context_.gateways = update.gateways;
    context_.paced = update.paced;
    context_.lead = update.lead;
    context_.slow_links = update.slow_links;
    context_.saved_tick = update.saved_tick;
    context_.sample_every = std::max<Tick>(update.sample_every, 1);
    if (update.message_share) budget_.assume_message_share(*update.message_share);
    budget_.set_aside_for_inputs(update.input_memory_bytes);
    if (update.pace) context_.clock.follow(now, *update.pace);

    ScheduleDelta delta = decode_delta(update.delta);
    const bool is_image = delta.image.has_value();
    if (update_schedule(std::move(delta))) {
      // The figure falls when parts are cancelled.
      budget_.reset_for_inputs(std::max(update.input_memory_bytes, context_.schedule.input_memory_bytes()));
      if (update.pass_down) pass_down(now, update, is_image);
      take_up_schedule(now);
    }
    if (new_leader && loop_) loop_->leader_changed();
    news_ |= new_leader;
  }

  /// Returns whether the schedule has advanced.
  bool update_schedule(ScheduleDelta delta) {
    const LogIndex before = context_.position.index;
    const Generation generation = context_.schedule.generation();
    if (delta.image && delta.image_position.index > before) {
      context_.schedule = Schedule(std::move(*delta.image));
      context_.position = delta.image_position;
    }
    for (const ScheduleEntry& entry : delta.entries) {
      if (entry.position.index <= context_.position.index) continue;
      if (entry.position.index != successor(context_.position.index) || entry.previous_hash != context_.position.hash) {
        effects_.debug("bulletin_missed", fmt::format("entry {}", raw(context_.position.index) + 1));
        news_ = missed_update_ = true;
        break;
      }
      for (const ScheduleChange& change : entry.changes) context_.schedule.apply(change);
      context_.position = entry.position;
    }
    if (context_.schedule.generation() != generation) {
      abandon_work();
      alarm_.clear();
      lacks_inheritance_ = false;
    }
    return context_.position.index > before;
  }

  void pass_down(Instant now, ScheduleUpdate update, bool is_image) {
    if (context_.schedule.layouts().empty()) return;
    const Layout& layout = context_.schedule.newest();
    const Member* self = context_.member_in(layout);
    if (self == nullptr) return;
    update.pace = context_.clock.pace(now);
    const ReplicaSet& own = layout.replicas_of(self->shard);
    const TreePlace place = context_.place_in_tree(layout, own.shard);
    for (const ReplicaSet* child : place.children) {
      for (const Member* replica : child->members) {
        if (are_linked(own, *self, *child, *replica)) effects_.send(replica->address, Lane::control, update);
      }
    }
    const bool is_small = !is_image && update.delta.size() <= kMostSpareCopyBytes;
    if (context_.paced && place.parent == nullptr && place.opposite != nullptr && is_small)
      effects_.send(place.opposite->on_side(self->side).address, Lane::control, update);
  }

  void take_up_schedule(Instant now) {
    const Schedule& schedule = context_.schedule;
    link_warmer_.schedule_changed(now);
    if (alarm_.empty()) model_.add_sealed_inputs();
    const auto first =
        std::ranges::find_if(schedule.layouts(), [&](const Layout& layout) { return context_.member_in(layout); });
    const Member* replica = first != schedule.layouts().end() ? context_.member_in(*first) : nullptr;
    // A worker that has been dropped, or has handed over its ranges, is a spare again. It may even have rejoined.
    if (loop_ && (replica == nullptr || replica->joined != context_.replica.joined)) {
      if (!loop_->is_retired()) {
        effects_.warn("replica_dropped", "the run goes on without this replica");
        // No partner writes the part of a shard that has been rebuilt.
        if (!context_.saved_tick) checkpoint_.abandon();
      }
      loop_.reset();
      news_ = true;
    }
    if (loop_)
      loop_->schedule_changed();
    else if (replica != nullptr && alarm_.empty() && !lacks_inheritance_)
      begin_loop(now, *replica, *first);
    if (loop_ && loop_->has_new_table() && !loop_->inherit(rebuilder_.take_inheritance())) {
      abandon_work();
      news_ = lacks_inheritance_ = true;
    }
    std::erase_if(early_, [&](const Received& early) { return is_outdated(early.message, schedule); });
    if (!loop_) return;
    for (Received& early : std::exchange(early_, {})) receive(now, std::move(early));
  }

  void begin_loop(Instant now, const Member& replica, const Layout& first) {
    context_.replica = replica;
    effects_.info("tick_loop_begun",
                  fmt::format("generation {}, tick {}", raw(context_.schedule.generation()), first.first_tick));
    loop_ = std::make_unique<TickLoop>(context_, model_, budget_, pages_, checkpoint_, effects_, first, now);
  }

  WorkerHeartbeat next_heartbeat(Instant now) {
    WorkerHeartbeat heartbeat{.member = context_.options.self,
                              .capacity_bytes = budget_.capacity_bytes(),
                              .message_share = budget_.message_share(),
                              .most_input_bytes = budget_.most_input_bytes(),
                              .term = context_.term,
                              .position = context_.position,
                              .missed_update = missed_update_,
                              .generation = context_.schedule.generation(),
                              .pace = context_.clock.pace(now),
                              .links_ready = link_warmer_.is_ready(),
                              .leaving = leaving_,
                              .alarm = alarm_,
                              .sequence = ++heartbeats_,
                              .steal_ratio = context_.options.steal_ratio()};
    if (context_.options.wall_time) heartbeat.wall_time = context_.options.wall_time(now);
    for (const auto& [lane, until] : receiving_until_) {
      if (now < until) heartbeat.receiving_lanes.push_back(lane);
    }
    heartbeat.lacks_inheritance = lacks_inheritance_;
    checkpoint_.describe(heartbeat);
    if (loop_) loop_->describe(heartbeat);
    return heartbeat;
  }

  WorkerContext context_;
  MemoryBudget budget_;
  LiveModel model_;
  /// Imported pages never change, so they are kept through a rollback.
  grid::PageCache pages_{context_.kernel->imported, context_.page_bytes() - context_.page_bytes() / kMirrorDivisor};
  PageMirror page_mirror_{context_.kernel->imported, context_.page_bytes() / kMirrorDivisor, effects_};
  LinkWarmer link_warmer_{context_, effects_};
  CheckpointWriter checkpoint_{context_, budget_, effects_};
  Rebuilder rebuilder_{context_, model_, effects_};
  std::unique_ptr<TickLoop> loop_;
  /// Messages for a tick loop that has not begun yet.
  std::vector<Received> early_;
  RelayTurns relay_turns_{effects_};
  std::map<Lane, Instant> receiving_until_;
  std::string alarm_;
  u64 heartbeats_ = 0;
  bool leaving_ = context_.options.starts_leaving;
  bool lacks_inheritance_ = false;
  bool news_ = false;
  bool missed_update_ = false;
  Instant next_heartbeat_ = Instant::min();
};

}  // namespace

std::unique_ptr<StateMachine> make_worker(const Scenario& scenario, WorkerOptions options) {
  return std::make_unique<Worker>(scenario, std::move(options));
}

}  // namespace tickgrid::protocol
