// The coordinator: a standby or the leader. In either role it keeps a failure detector up to date.
#include <fmt/format.h>

#include "protocol/coordinator/health/unheard_machines.hpp"
#include "protocol/coordinator/leader.hpp"
#include "protocol/coordinator/standby.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {
namespace {

bool is_heartbeat(const Message& message) {
  return std::holds_alternative<WorkerHeartbeat>(message) || std::holds_alternative<StoreHeartbeat>(message);
}

class Coordinator final : public StateMachine {
 public:
  Coordinator(Scenario scenario, CoordinatorOptions options)
      : scenario_(std::move(scenario)),
        options_(std::move(options)),
        etcd_(options_.etcd_members, effects_),
        role_(std::in_place_type<Standby>, options_, scenario_.fingerprint, detector_, etcd_, effects_, patience_) {}

  void handle(Instant now, Event event) override {
    detector_.pass_time(now);
    auto* leader = std::get_if<Leader>(&role_);
    std::visit(Overloaded{
                   [&](Received& received) { receive(now, std::move(received)); },
                   [&](LinkBroken& broken) {
                     if (leader != nullptr) leader->handle(now, broken);
                   },
                   [&](LinkReceiving& link) {
                     // Its heartbeats are queued behind a large input. Only the standbys would hear it, and take over.
                     const auto gateway = detector_.gateways().find(link.peer);
                     if (gateway != detector_.gateways().end()) detector_.hear(link.peer, gateway->second.heartbeat);
                   },
                   [&](TransactionResult& answer) {
                     if (const auto result = etcd_.handle(std::move(answer))) settle(now, *result);
                   },
                   [&](JobOutput& output) {
                     follower_.handle(output);
                     if (leader != nullptr) leader->handle(now, output);
                   },
                   [&](JobDone& done) {
                     follower_.handle(done);
                     if (leader != nullptr) leader->handle(now, done);
                   },
                   [&](Terminate&) { effects_.exit = true; },
                   [](auto&) {},
               },
               event);
  }

  Instant advance(Instant now) override {
    detector_.pass_time(now);
    if (const auto result = etcd_.advance(now)) settle(now, *result);
    if (now >= check_etcd_at_) {
      check_etcd_at_ = kNever;
      etcd_.check_members();
    }
    if (now >= read_clock_at_) {
      read_clock_at_ = now + kHeartbeatInterval;
      wall_clock_.read(now, options_, detector_);
    }
    const Instant next = std::visit([&](auto& role) { return role.advance(now); }, role_);
    if (const auto* standby = std::get_if<Standby>(&role_); standby != nullptr && standby->log())
      follower_.follow(*standby->log());
    downlink_.flush(now);
    // The failure detector takes a long gap between calls for a freeze.
    return std::min({now + kHeartbeatInterval, next, etcd_.next_call()});
  }

  std::vector<Metric> metrics() const override {
    const auto* leader = std::get_if<Leader>(&role_);
    std::vector<Metric> metrics{
        {"tickgrid_coordinator_leads", "1 for the leader, 0 for a standby.", leader != nullptr ? 1.0 : 0.0},
        {"tickgrid_coordinator_workers_heard", "Workers that it takes to be alive.",
         double(detector_.workers().size())},
        {"tickgrid_coordinator_stores_heard", "Stores that it takes to be alive.", double(detector_.stores().size())}};
    const std::vector<Address> damaged = etcd_.damaged_members();
    for (const Address& member : options_.etcd_members) {
      metrics.push_back({"tickgrid_coordinator_etcd_member_damaged", "1 for a member that it has found damaged.",
                         double(std::ranges::count(damaged, member)), fmt::format("member=\"{}\"", member)});
    }
    if (leader != nullptr) leader->add_metrics(metrics);
    return metrics;
  }

 private:
  void receive(Instant now, Received received) {
    // In a large cluster a heartbeat comes directly only for a moment.
    if (!is_heartbeat(received.message) || !is_large_cluster(detector_, options_)) keep_warm(now, received.from);
    if (const auto* request = std::get_if<PageRequest>(&received.message)) return serve(received.from, *request);
    const auto* batch = std::get_if<HeartbeatBatch>(&received.message);
    if (batch == nullptr) return dispatch(now, std::move(received), {}, {});
    downlink_.note_batch(now, received.from);
    for (const HeartbeatBatch::Item& item : batch->items) {
      if (std::optional<Message> message = unwrap(item.message))
        dispatch(now, {item.from, *std::move(message)}, received.from, item.age);
    }
  }

  void dispatch(Instant now, Received received, const Address& aggregator, Duration age) {
    auto* leader = std::get_if<Leader>(&role_);
    if (!note_sign_of_life(received, age)) return;
    if (is_heartbeat(received.message)) {
      downlink_.note_heartbeat(now, received.from, aggregator);
      if (leader != nullptr) downlink_.offer_aggregator(now, received.from);
    }
    if (leader != nullptr) return leader->handle(now, std::move(received));
    if (std::holds_alternative<AskEnding>(received.message))
      return downlink_.send(received.from, Ending{.kind = Ending::Kind::undecided});
    if (auto* written = std::get_if<HeadWritten>(&received.message))
      return std::get<Standby>(role_).handle(now, std::move(*written));
    if (const auto* gateway = std::get_if<GatewayHeartbeat>(&received.message)) {
      report_obstacle(received.from);
      if (gateway->term == Term{} && !options_.machines.empty()) report_absent(received.from, gateway->incarnation);
    }
  }

  /// A cluster that lacks machines may get no leader until they come. No leader's update has term 0.
  void report_absent(const Address& address, Incarnation gateway) {
    effects_.send(address, Lane::control,
                  LogUpdate{.gateway = gateway, .status = {.awaited_machines = unheard_machines(options_, detector_)}});
  }

  /// Links are dialled by their sender. A new leader has no time for handshakes, so a standby keeps a link to each
  /// process that talks to it.
  void keep_warm(Instant now, const Address& peer) {
    if (now >= ping_again_at_) {
      pinged_.clear();
      ping_again_at_ = now + kLinkIdleTimeout / 3;
    }
    if (pinged_.insert(peer).second) effects_.send(peer, Lane::control, Ping{});
  }

  /// Pages never change, so a standby serves them too.
  void serve(const Address& worker, const PageRequest& request) {
    if (!scenario_.kernel->imported) return;
    for (const PageNumber number : request.numbers) {
      effects_.send(worker, Lane::tick, PageReply{number, scenario_.kernel->imported->packed(number)});
    }
  }

  /// Without a leader, nobody else can tell the operator why the run has halted.
  void report_obstacle(const Address& gateway) {
    const std::string& obstacle =
        std::get<Standby>(role_).refuses_to_begin() ? options_.refusal_to_begin : etcd_.obstacle();
    if (obstacle.empty()) return;
    effects_.send(gateway, Lane::control, CannotLead{obstacle, etcd_.damaged_members()});
  }

  /// Returns false for a message that should be ignored.
  bool note_sign_of_life(const Received& received, Duration age) {
    if (const auto* worker = std::get_if<WorkerHeartbeat>(&received.message)) return detector_.hear(*worker, age);
    if (const auto* report = std::get_if<Report>(&received.message)) detector_.hear(*report);
    if (const auto* store = std::get_if<StoreHeartbeat>(&received.message)) return detector_.hear(*store, age);
    if (const auto* gateway = std::get_if<GatewayHeartbeat>(&received.message)) detector_.hear(received.from, *gateway);
    if (const auto* question = std::get_if<AskEnding>(&received.message)) detector_.hear(received.from, *question);
    return true;
  }

  void settle(Instant now, const TransactionResult& result) {
    if (auto* leader = std::get_if<Leader>(&role_)) {
      if (leader->handle(now, result)) return;
      effects_.warn("deposed", "a later term has begun");
      patience_.note_deposition(now);
      role_.emplace<Standby>(options_, scenario_.fingerprint, detector_, etcd_, effects_, patience_, led_);
    } else if (std::optional<StoredLog> log = std::get<Standby>(role_).handle(now, result)) {
      effects_.info("leading",
                    fmt::format("term {}, from entry {}", raw(log->term()), raw(log->state().position().index)));
      detector_.belong_to(log->run());
      led_ = log->term();
      patience_.note_lead(now);
      // The leader reports etcd's damaged members. Looking for them can wait until the first ticks are sealed.
      // Copies of a large log could fill its link for so long that it would be deposed.
      if (log->head().log_bytes <= kMostQuorumReadBytes)
        check_etcd_at_ = now + takeover_timing(options_.replicas, options_.period).lookahead;
      LeaderContext context{options_, scenario_, detector_, etcd_, downlink_, effects_, std::move(*log)};
      context.wall_clock = wall_clock_;
      role_.emplace<Leader>(std::move(context), follower_, now);
    }
  }

  Scenario scenario_;
  CoordinatorOptions options_;
  FailureDetector detector_;
  EtcdQuorum etcd_;
  std::optional<Term> led_;
  TakeoverPatience patience_;
  Downlink downlink_{options_, detector_, effects_};
  ModelFollower follower_{scenario_.kernel, effects_};
  std::variant<Standby, Leader> role_;
  Instant check_etcd_at_ = kNever;
  /// It is read in either role, so that a new leader knows what the clocks have shown before its term.
  WallClock wall_clock_;
  Instant read_clock_at_ = Instant::min();
  std::set<Address> pinged_;
  Instant ping_again_at_ = Instant::min();
};

}  // namespace

std::unique_ptr<StateMachine> make_coordinator(const Scenario& scenario, CoordinatorOptions options) {
  return std::make_unique<Coordinator>(scenario, std::move(options));
}

}  // namespace tickgrid::protocol
