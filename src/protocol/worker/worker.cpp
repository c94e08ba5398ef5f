// The worker: it follows the leader's schedule, and runs one tick loop in each generation that has it in its roster.
#include <fmt/format.h>

#include <atomic>

#include "protocol/codec.hpp"
#include "protocol/worker/link_warmer.hpp"
#include "protocol/worker/tick_loop.hpp"

namespace tickgrid {
namespace {

/// Neighbours cannot get far without this worker, so only strays could reach this.
constexpr std::size_t kMostEarlyMessages = 65'536;
/// A spare copy of a bulletin saves a moment if a link stalls. One of more than this would cost a slow link far more.
constexpr u64 kMostSpareCopyBytes = 32 * KiB;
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

class Worker final : public Machine {
 public:
  Worker(const Scenario& scenario, WorkerOptions options)
      : context_{.options = std::move(options), .kernel = scenario.kernel},
        budget_(context_.options.memory_bytes - context_.page_bytes(), context_.threads()),
        model_(scenario.kernel, context_.schedule, effects_) {}

  void handle(Instant now, Event event) override {
    guarded([&] {
      std::visit(Overloaded{
                     [&](Received& received) { receive(now, std::move(received)); },
                     [&](LinkBroken& broken) {
                       if (loop_) loop_->handle(now, broken);
                     },
                     [&](LinkStalled& stalled) {
                       if (loop_) loop_->handle(stalled);
                     },
                     [&](LinkReceiving& receiving) { receiving_until_[receiving.lane] = now + kReceivingLasts; },
                     [&](JobOutput& output) {
                       model_.handle(output);
                       if (loop_) loop_->handle(now, output);
                     },
                     [&](JobDone& done) {
                       model_.handle(done);
                       if (loop_) loop_->handle(done);
                     },
                     [&](Terminate&) { terminate(); },
                     [](auto&) {},
                 },
                 event);
    });
  }

  Instant advance(Instant now) override {
    Instant next = kNever;
    guarded([&] {
      if (!loop_) return;
      next = loop_->advance(now);
      news_ |= loop_->take_news();
    });
    if (now >= next_beat_) {
      next_beat_ = now + kBeatEvery;
      const WorkerBeat beat = describe(now);
      for (const Address& coordinator : context_.options.coordinators) effects_.send(coordinator, Lane::control, beat);
    } else if (news_ && !context_.leader.empty()) {
      effects_.send(context_.leader, Lane::control, describe(now));
    }
    news_ = missed_bulletin_ = false;
    return std::min({next, link_warmer_.advance(now), next_beat_});
  }

  Instant busy_poll_until() const override { return loop_ ? loop_->busy_poll_until() : Instant::min(); }

  std::vector<Reading> readings() const override {
    std::vector<Reading> readings{
        {"tickgrid_worker_threads", "The threads that step its tiles.", double(context_.threads())},
        {"tickgrid_worker_room_bytes", "The most tiles that it may hold.", double(budget_.most_tile_bytes())},
        {"tickgrid_worker_horizon", "The last tick that it knows to be sealed.", double(context_.schedule.horizon())}};
    if (loop_) loop_->add_readings(readings);
    return readings;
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
      loop_.reset();
      news_ = true;
    }
  }

  void receive(Instant now, Received received) {
    if (const auto* bulletin = std::get_if<Bulletin>(&received.message)) return follow(now, *bulletin);
    if (const auto* leave = std::get_if<Leave>(&received.message)) return obey(*leave);
    if (auto* probe = std::get_if<Probe>(&received.message)) return effects_.send(received.from, Lane::tick, *probe);
    if (auto* relay = std::get_if<Relay>(&received.message)) return pass_on(std::move(*relay));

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
  void pass_on(Relay relay) {
    if (auto* frame = std::get_if<Frame>(&relay.message); frame != nullptr && !frame->batches.empty()) {
      if (*relayed_bytes_ >= (loop_ ? loop_->relay_room_bytes() : budget_.relay_bytes(0, 0))) return;
      frame->batches = count_while_held(frame->batches);
    }
    const Lane lane = relay.to == context_.leader ? Lane::control : Lane::tick;
    std::visit(
        [&](auto& message) {
          effects_.sends.push_back({.to = relay.to, .lane = lane, .message = std::move(message), .best_effort = true});
        },
        relay.message);
  }

  Bytes count_while_held(const Bytes& batches) {
    *relayed_bytes_ += batches.size();
    const auto release = [batches, relayed = relayed_bytes_](const void*) { *relayed -= batches.size(); };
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

  void follow(Instant now, const Bulletin& bulletin) {
    if (bulletin.term < context_.term) return effects_.debug("stale_leader_ignored", bulletin.leader);
    const bool new_leader = bulletin.term > std::exchange(context_.term, bulletin.term);
    context_.leader = bulletin.leader;
    context_.paced = bulletin.paced;
    context_.slow_links = bulletin.slow_links;
    context_.survey_every = std::max<Tick>(bulletin.survey_every, 1);
    if (bulletin.message_share) budget_.assume_message_share(*bulletin.message_share);
    if (bulletin.pace) context_.metronome.follow(now, *bulletin.pace);

    ScheduleNews news = decode_news(bulletin.news);
    const bool is_image = news.image.has_value();
    if (update_schedule(std::move(news))) {
      if (bulletin.pass_down) pass_down(now, bulletin, is_image);
      take_up_schedule(now);
    }
    if (new_leader && loop_) loop_->leader_changed();
    news_ |= new_leader;
  }

  /// Returns whether the schedule has advanced.
  bool update_schedule(ScheduleNews news) {
    const LogIndex before = context_.position.index;
    const Generation generation = context_.schedule.generation();
    if (news.image && news.image_position.index > before) {
      context_.schedule = Schedule(std::move(*news.image));
      context_.position = news.image_position;
    }
    for (const ScheduleUpdate& update : news.updates) {
      if (update.position.index <= context_.position.index) continue;
      if (update.position.index != successor(context_.position.index) ||
          update.previous_hash != context_.position.hash) {
        effects_.debug("bulletin_missed", fmt::format("entry {}", raw(context_.position.index) + 1));
        news_ = missed_bulletin_ = true;
        break;
      }
      for (const ScheduleChange& change : update.changes) context_.schedule.apply(change);
      context_.position = update.position;
    }
    if (context_.schedule.generation() != generation) {
      loop_.reset();
      alarm_.clear();
    }
    return context_.position.index > before;
  }

  void pass_down(Instant now, Bulletin bulletin, bool is_image) {
    if (context_.schedule.layouts().empty()) return;
    const Layout& layout = context_.schedule.newest();
    const Member* self = context_.member_in(layout);
    if (self == nullptr) return;
    bulletin.pace = context_.metronome.pace(now);
    const TreePlace place = place_in_tree(*layout.roster, *self);
    for (const Member* child : place.children) effects_.send(child->address, Lane::control, bulletin);
    const bool is_small = !is_image && bulletin.news.size() <= kMostSpareCopyBytes;
    if (context_.paced && place.parent == nullptr && place.opposite != nullptr && is_small) {
      effects_.send(place.opposite->address, Lane::control, bulletin);
    }
  }

  void take_up_schedule(Instant now) {
    const Schedule& schedule = context_.schedule;
    budget_.set_aside_for_inputs(schedule.input_memory_bytes());
    link_warmer_.schedule_changed(now);
    if (alarm_.empty()) model_.add_sealed_inputs();
    const auto first =
        std::ranges::find_if(schedule.layouts(), [&](const Layout& layout) { return context_.member_in(layout); });
    // One that has handed over without asking to is a spare again. One that is leaving still has chunks to deliver.
    if (first == schedule.layouts().end() && !leaving_) loop_.reset();
    if (loop_) return loop_->schedule_changed();
    if (first != schedule.layouts().end() && alarm_.empty()) {
      effects_.info("tick_loop_begun",
                    fmt::format("generation {}, tick {}", raw(schedule.generation()), first->first_tick));
      loop_ = std::make_unique<TickLoop>(context_, model_, budget_, effects_, *first, now);
    }
    std::erase_if(early_, [&](const Received& early) { return generation_of(early.message) < schedule.generation(); });
    if (!loop_) return;
    for (Received& early : std::exchange(early_, {})) receive(now, std::move(early));
  }

  WorkerBeat describe(Instant now) const {
    WorkerBeat beat{.member = context_.options.self,
                    .capacity_bytes = budget_.capacity_bytes(),
                    .message_share = budget_.message_share(),
                    .most_input_bytes = budget_.most_input_bytes(),
                    .term = context_.term,
                    .position = context_.position,
                    .missed_bulletin = missed_bulletin_,
                    .generation = context_.schedule.generation(),
                    .pace = context_.metronome.pace(now),
                    .links_ready = link_warmer_.is_ready(),
                    .leaving = leaving_,
                    .alarm = alarm_};
    for (const auto& [lane, until] : receiving_until_) {
      if (now < until) beat.receiving_lanes.push_back(lane);
    }
    if (loop_) loop_->describe(beat);
    return beat;
  }

  WorkerContext context_;
  MemoryBudget budget_;
  LiveModel model_;
  LinkWarmer link_warmer_{context_, effects_};
  std::unique_ptr<TickLoop> loop_;
  /// Messages for a tick loop that has not begun yet.
  std::vector<Received> early_;
  /// Of the frames that it has passed on, and that its links still hold.
  std::shared_ptr<std::atomic<u64>> relayed_bytes_ = std::make_shared<std::atomic<u64>>(0);
  std::map<Lane, Instant> receiving_until_;
  std::string alarm_;
  bool leaving_ = false;
  bool news_ = false;
  bool missed_bulletin_ = false;
  Instant next_beat_ = Instant::min();
};

}  // namespace

std::unique_ptr<Machine> make_worker(const Scenario& scenario, WorkerOptions options) {
  return std::make_unique<Worker>(scenario, std::move(options));
}

}  // namespace tickgrid
