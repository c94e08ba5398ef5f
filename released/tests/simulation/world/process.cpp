#include "world/process.hpp"

#include "world/describe.hpp"

namespace tickgrid::sim {
namespace {

/// What one turn of the state machine takes from a shared core, apart from its packets.
constexpr Duration kTurn = 10us;

}  // namespace

void Process::start(Address address, std::unique_ptr<StateMachine> machine, std::unique_ptr<routing::Router> router) {
  world_.timeline.trace(name_, "starts at {}", address);
  machine_ = std::move(machine);
  router_ = std::move(router);
  endpoint_ = world_.network.open(std::move(address), node_, [this](Event event) {
    if (!router_) return deliver(std::move(event));
    unrouted_.push_back(std::move(event));
    wake_at(world_.timeline.now());
  });
  threads_ = std::make_shared<Threads>(world_.timeline, world_.random, core_, threads,
                                       [this](Event event) { deliver(std::move(event)); });
  origin_ = Instant(world_.random.scale(1ms, 24h * 400) - world_.timeline.now());
  rate_ = 1 + world_.random.between(-500, 500) * 1e-6;
  busy_until_ = world_.timeline.now();
  wake_at(busy_until_);
}

void Process::kill(bool reset) {
  if (alive()) end(reset, false);
}

void Process::pause(Duration length) {
  const Duration from = std::max(busy_until_, world_.timeline.now());
  busy_until_ = std::max(from, world_.timeline.now() + length);
  if (threads_) threads_->pause_until(busy_until_);
  // The monotonic clock runs through a SIGSTOP, but not through the suspension of a virtual machine.
  if (!world_.random.one_in(3)) return;
  origin_ -= clock_at(busy_until_) - clock_at(from);
  if (threads_) threads_->suspend(busy_until_ - from);
}

void Process::deliver(Event event) {
  if (!alive() || !world_.admits(*this, event)) return;
  world_.on_event(*this, event);
  inbox_.emplace_back(std::move(event));
  wake_at(world_.timeline.now());
}

void Process::post(std::function<void(Instant)> call) {
  if (!alive()) return;
  inbox_.emplace_back(std::move(call));
  wake_at(world_.timeline.now());
}

Instant Process::stopwatch() {
  if (core_ != nullptr && threads_->clock() == nullptr) return clock_at(world_.timeline.now());
  return clock_at(spend(world_.random.between(slowest_step / 2, slowest_step)));
}

Duration Process::spend(Duration length) {
  Duration& time = threads_->clock() != nullptr ? *threads_->clock() : busy_until_;
  const Duration time_slice = std::max<Duration>(4ms, 16 * slowest_step);
  if (stolen_share > 0 && threads_->clock() != nullptr && world_.random.between(0ns, time_slice) < length) {
    const auto stolen = std::chrono::round<Duration>(time_slice * stolen_share / (1 - stolen_share));
    stolen_time_ += stolen;
    length += stolen;
  }
  return time = std::max(time, world_.timeline.now()) + length;
}

Instant Process::clock() const { return clock_at(world_.timeline.now()); }

Instant Process::clock_at(Duration time) const {
  return origin_ + Duration(static_cast<i64>(static_cast<double>(time.count()) * rate_));
}

void Process::wake_at(Duration when) {
  when = std::max(when, busy_until_);
  if (when >= wake_at_) return;
  wake_at_ = when;
  world_.timeline.at(when, [this, when] {
    if (wake_at_ != when) return;
    wake_at_ = Duration::max();
    if (busy_until_ > when) return wake_at(busy_until_);
    if (core_ != nullptr && !std::exchange(queued_for_core_, true)) return wake_at(busy_until_ = core_->reserve(kTurn));
    queued_for_core_ = false;
    run();
  });
}

void Process::run() {
  const Duration time = world_.timeline.now();
  const Instant now = clock_at(time);
  Instant next;
  try {
    if (router_) route(now);
    for (auto& item : std::exchange(inbox_, {}))
      std::visit(Overloaded{[&](Event& event) { machine_->handle(now, std::move(event)); },
                            [&](std::function<void(Instant)>& call) { call(now); }},
                 item);
    next = machine_->advance(now);
  } catch (const std::exception& error) {
    throw Violation(fmt::format("{} threw: {}", name_, error.what()));
  }
  busy_until_ = std::max(busy_until_, time) + world_.random.between(10us, 40us);
  const auto life = endpoint_;
  Effects effects = machine_->take_effects();
  world_.on_effects(*this, effects);
  carry_out(std::move(effects));
  if (!life->open) return;
  after_advance();
  // A failpoint may have ended it in there too.
  if (life->open) wake_when(next);
}

void Process::route(Instant now) {
  for (Event& event : std::exchange(unrouted_, {})) router_->handle(now, std::move(event));
  for (Event& event : router_->take_events()) {
    world_.on_event(*this, event);
    inbox_.emplace_back(std::move(event));
  }
}

void Process::flush_router() {
  wake_when(router_->advance(clock()));
  for (const Address& peer : router_->take_closures()) world_.network.close_links(*endpoint_, peer);
  for (Send& send : router_->take_sends()) {
    if (world_.timeline.traces(Timeline::Detail::messages)) {
      if (const std::string text = describe_routing(send.message); !text.empty())
        world_.timeline.trace(name_, "    => {} {}", send.to, text);
    }
    world_.network.send(endpoint_, std::move(send));
  }
  for (Event& event : router_->take_events()) deliver(std::move(event));
}

void Process::wake_when(Instant next) {
  if (next == kNever) return;
  const Instant now = clock();
  const Duration wait = next <= now ? 0ns : std::min<Duration>(next - now, 1h);
  wake_at(world_.timeline.now() + Duration(static_cast<i64>(static_cast<double>(wait.count()) / rate_)) + 1us);
}

void Process::carry_out(Effects effects) {
  const auto life = endpoint_;
  const auto reply = [life](auto result) {
    if (life->open) life->deliver(std::move(result));
  };
  for (const LogEvent& logged : effects.log_events) {
    world_.timeline.trace(name_, "{}: {}", logged.event, logged.text);
    world_.on_log_event(*this, logged);
    if (!life->open) return;
  }
  for (Send& send : effects.sends) {
    if (world_.timeline.traces(Timeline::Detail::messages))
      world_.timeline.trace(name_, "  -> {} {}", send.to, describe(send.message));
    world_.on_send(*this, send);
    if (world_.network.should_drop && world_.network.should_drop(*life, send)) continue;
    router_ ? router_->send(clock(), std::move(send)) : world_.network.send(life, std::move(send));
  }
  if (router_) flush_router();
  for (Transaction& transaction : effects.transactions) world_.etcd.submit(life, std::move(transaction), reply);
  for (DiskRequest& request : effects.disk_requests) drive_->submit(std::move(request), reply);
  for (JobRequest& request : effects.jobs) threads_->submit(std::move(request));
  for (const JobId job : effects.cancelled_jobs) threads_->cancel(job);
  if (effects.exit) end(true, true);
}

void Process::end(bool reset, bool finished) {
  world_.timeline.trace(name_, "{}", finished ? "exits" : "dies");
  machine_.reset();
  router_.reset();
  unrouted_.clear();
  threads_.reset();
  inbox_.clear();
  wake_at_ = Duration::max();
  world_.network.close(*endpoint_, reset);
  if (drive_) drive_->interrupt();
  on_end(finished);
}

}  // namespace tickgrid::sim
