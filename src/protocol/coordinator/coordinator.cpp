// The coordinator: a standby or the leader, and in either case a keeper of the roll.
#include <fmt/format.h>

#include "protocol/coordinator/leader.hpp"
#include "protocol/coordinator/standby.hpp"

namespace tickgrid {
namespace {

class Coordinator final : public Machine {
 public:
  Coordinator(Scenario scenario, CoordinatorOptions options)
      : scenario_(std::move(scenario)),
        options_(std::move(options)),
        etcd_(options_.etcd_members, effects_),
        role_(std::in_place_type<Standby>, options_, scenario_.fingerprint, roll_, etcd_, effects_) {}

  void handle(Instant now, Event event) override {
    roll_.pass_time(now);
    auto* leader = std::get_if<Leader>(&role_);
    std::visit(Overloaded{
                   [&](Received& received) {
                     if (const auto* request = std::get_if<PageRequest>(&received.message))
                       return serve(received.from, *request);
                     if (leader == nullptr && std::holds_alternative<GatewayBeat>(received.message))
                       report_obstacle(received.from);
                     if (call_roll(received) && leader != nullptr) leader->handle(now, std::move(received));
                   },
                   [&](LinkBroken& broken) {
                     if (leader != nullptr) leader->handle(now, broken);
                   },
                   [&](TransactionResult& answer) {
                     if (const auto result = etcd_.handle(std::move(answer))) settle(now, *result);
                   },
                   [&](JobOutput& output) {
                     if (leader != nullptr) leader->handle(now, output);
                   },
                   [&](JobDone& done) {
                     if (leader != nullptr) leader->handle(now, done);
                   },
                   [&](Terminate&) { effects_.exit = true; },
                   [](auto&) {},
               },
               event);
  }

  Instant advance(Instant now) override {
    roll_.pass_time(now);
    if (const auto result = etcd_.advance(now)) settle(now, *result);
    const Instant next = std::visit([&](auto& role) { return role.advance(now); }, role_);
    // The roll takes a long gap between calls for a freeze.
    return std::min({now + kBeatEvery, next, etcd_.next_call()});
  }

  std::vector<Reading> readings() const override {
    const auto* leader = std::get_if<Leader>(&role_);
    std::vector<Reading> readings{
        {"tickgrid_coordinator_leads", "1 for the leader, 0 for a standby.", leader != nullptr ? 1.0 : 0.0},
        {"tickgrid_coordinator_workers_heard", "Workers that it takes to be alive.", double(roll_.workers().size())},
        {"tickgrid_coordinator_stores_heard", "Stores that it takes to be alive.", double(roll_.stores().size())}};
    const std::vector<Address> damaged = etcd_.damaged_members();
    for (const Address& member : options_.etcd_members) {
      readings.push_back({"tickgrid_coordinator_etcd_member_damaged", "1 for a member that it has found damaged.",
                          double(std::ranges::count(damaged, member)), fmt::format("member=\"{}\"", member)});
    }
    if (leader != nullptr) leader->add_readings(readings);
    return readings;
  }

 private:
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
  bool call_roll(const Received& received) {
    if (const auto* worker = std::get_if<WorkerBeat>(&received.message)) return roll_.hear(*worker);
    if (const auto* report = std::get_if<Report>(&received.message)) roll_.hear(*report);
    if (const auto* store = std::get_if<StoreBeat>(&received.message)) return roll_.hear(*store);
    if (const auto* gateway = std::get_if<GatewayBeat>(&received.message)) roll_.hear(received.from, *gateway);
    return true;
  }

  void settle(Instant now, const TransactionResult& result) {
    if (auto* leader = std::get_if<Leader>(&role_)) {
      if (leader->handle(now, result)) return;
      effects_.warn("deposed", "a later term has begun");
      role_.emplace<Standby>(options_, scenario_.fingerprint, roll_, etcd_, effects_, led_);
    } else if (std::optional<StoredLog> log = std::get<Standby>(role_).handle(now, result)) {
      effects_.info("leading",
                    fmt::format("term {}, from entry {}", raw(log->term()), raw(log->state().position().index)));
      roll_.belong_to(log->run());
      led_ = log->term();
      role_.emplace<Leader>(LeaderContext{options_, scenario_, roll_, etcd_, effects_, std::move(*log)}, now);
    }
  }

  Scenario scenario_;
  CoordinatorOptions options_;
  Roll roll_;
  EtcdQuorum etcd_;
  std::optional<Term> led_;
  std::variant<Standby, Leader> role_;
};

}  // namespace

std::unique_ptr<Machine> make_coordinator(const Scenario& scenario, CoordinatorOptions options) {
  return std::make_unique<Coordinator>(scenario, std::move(options));
}

}  // namespace tickgrid
