#pragma once

#include "protocol/routing/router.hpp"
#include "world/drive.hpp"
#include "world/etcd.hpp"
#include "world/threads.hpp"

namespace tickgrid::sim {

class Process;

/// All that processes share, and the taps through which they are watched.
struct World {
  World(u64 seed, Network::Conditions conditions, Timeline::Detail detail)
      : random(seed), timeline(detail), network(timeline, random, conditions), etcd(timeline, random, network) {}

  Random random;
  Timeline timeline;
  Network network;
  Etcd etcd;

  std::function<void(Process&, const Send&)> on_send = [](Process&, const Send&) {};
  std::function<void(Process&, const Event&)> on_event = [](Process&, const Event&) {};
  /// Called before the other effects of the same turn are carried out, so that they are lost if the process is killed
  /// here.
  std::function<void(Process&, const LogEvent&)> on_log_event = [](Process&, const LogEvent&) {};
  /// For transcripts, which may take effects away before they are carried out, and keep an event from its process.
  std::function<void(Process&, Effects&)> on_effects = [](Process&, Effects&) {};
  std::function<bool(Process&, Event&)> admits = [](Process&, Event&) { return true; };
};

/// The simulator's host: it runs one incarnation of a state machine after another, each with a clock of its own.
class Process {
 public:
  Process(World& world, std::string name, NodeId node, Drive* drive = nullptr)
      : world_(world), name_(std::move(name)), node_(node), drive_(drive), core_(world.network.core_of(node)) {}

  void start(Address address, std::unique_ptr<StateMachine> machine, std::unique_ptr<routing::Router> router = nullptr);
  /// With `reset`, its peers hear that their links are closed.
  void kill(bool reset = true);
  void pause(Duration length);
  void deliver(Event event);
  void carry_out(Effects effects);
  /// Calls into the state machine from its own loop, as a gateway's HTTP threads do. It is dropped if the process dies
  /// first.
  void post(std::function<void(Instant)> call);

  /// The process's clock, after some work: reading it takes time, which is how stepping a tile does. In a job it
  /// takes the time of the job's thread, and not that of the state machine. On a shared core only jobs pay for
  /// reading it, since the state machine's work is charged by the packet.
  Instant stopwatch();
  /// The same clock, read from outside and at no cost.
  Instant clock() const;
  /// Takes this much time from the thread that is running, and returns the true time that it has then.
  Duration spend(Duration length);
  /// All that `stolen_share` has taken from its jobs.
  Duration stolen_time() const { return stolen_time_; }

  const std::string& name() const { return name_; }
  NodeId node() const { return node_; }
  bool alive() const { return machine_ != nullptr; }
  const routing::Router* router() const { return router_.get(); }
  /// The endpoint of the current incarnation, or of the last.
  Endpoint& endpoint() const { return *endpoint_; }

  /// The most time that passes between two readings of the stopwatch.
  Duration slowest_step = 100us;
  /// For this share of the time its jobs are not run, in stretches of a few milliseconds.
  double stolen_share = 0;
  /// For the incarnations that start from now on.
  Threads::Options threads;
  std::function<void()> after_advance = [] {};
  /// The incarnation has ended, by Effects::exit if `finished`.
  std::function<void(bool finished)> on_end = [](bool) {};

 private:
  Instant clock_at(Duration time) const;
  void wake_at(Duration when);
  void run();
  /// Gives the router what the links have brought, and the state machine what comes of that.
  void route(Instant now);
  void flush_router();
  void wake_when(Instant next);
  void end(bool reset, bool finished);

  World& world_;
  std::string name_;
  NodeId node_;
  Drive* drive_;
  /// Null unless its machine has only one core.
  Core* core_;

  std::unique_ptr<routing::Router> router_;
  std::vector<Event> unrouted_;
  std::unique_ptr<StateMachine> machine_;
  std::shared_ptr<Endpoint> endpoint_;
  std::shared_ptr<Threads> threads_;
  std::deque<std::variant<Event, std::function<void(Instant)>>> inbox_;
  Instant origin_;
  double rate_ = 1;
  Duration busy_until_{};
  Duration stolen_time_{};
  bool queued_for_core_ = false;
  Duration wake_at_ = Duration::max();
};

}  // namespace tickgrid::sim
