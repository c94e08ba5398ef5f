#include "simulation.hpp"

#include "checkers/promise.hpp"
#include "protocol/store/files.hpp"
#include "protocol/tick_clock.hpp"
#include "protocol/witness_quorum.hpp"

namespace tickgrid::sim {
namespace {

constexpr Duration kLookEvery = 500ms;
/// Without faults, this long with no new tick means that the run is stuck. A scrub finds damage within about 30 s.
constexpr Duration kTimeout = 60s;
constexpr Duration kLongestCalm = 600s;

std::vector<StoreLocation> witnesses_in(const RunMetadata& metadata) {
  std::vector<StoreLocation> witnesses;
  std::ranges::copy_if(metadata.stores, std::back_inserter(witnesses), &StoreLocation::is_lasting);
  return witnesses;
}

/// Faults have told every store to leave, and the leader has let the whole cluster go. Each `node` would now exit, but
/// there is none here.
bool is_let_go(Cluster& cluster) {
  const gateway::Gateway* gateway = cluster.posts_of(Role::gateway).front()->gateway;
  return std::ranges::all_of(cluster.posts_of(Role::store), &Post::leaving) && gateway != nullptr &&
         gateway->overview().status.ending.leavers == Ending::Leavers::everybody;
}

}  // namespace

Simulation::Simulation(Plan plan, u64 seed, Timeline::Detail detail)
    : plan_(std::move(plan)),
      world_(seed, plan_.network, detail),
      cluster_(world_, plan_),
      checker_(world_, cluster_, plan_),
      injector_(world_, cluster_, checker_, plan_) {
  // Values travel in base 64.
  if (plan_.large_inputs) world_.etcd.bytes_per_s = plan_.network.node_bytes_per_s * 3 / 4;
  for (Post* post : cluster_.posts_of(Role::gateway)) clients_.emplace_back(world_, cluster_, checker_, plan_, *post);
  world_.on_log_event = [this](Process& process, const LogEvent& logged) {
    ++events_[logged.event];
    checker_.see_log_event(process, logged);
    injector_.see_log_event(process, logged);
  };
  world_.timeline.trace("plan", "{}\n{}", describe(plan_), plan_.scenario.text);
}

void Simulation::run() {
  Timeline& timeline = world_.timeline;
  const auto pass = [&](Duration time) { timeline.run_until(timeline.now() + time, [] { return false; }); };
  const auto count_of = [&](std::string_view event) { return events_.contains(event) ? events_.at(event) : 0; };
  pass(plan_.fault_period - timeline.now());
  timeline.trace("plan", "the fault period is over");
  cluster_.slowest_restart = 200ms;
  for (Client& client : clients_) client.wind_down();

  Duration progressed_at = timeline.now() + FaultInjector::kLongestFault;
  for (std::string owed = outstanding(); !owed.empty() && !checker_.alarmed(); owed = outstanding()) {
    demand(timeline.now() - rest_in(plan_.run.period) <
               std::min(progressed_at + kTimeout, plan_.fault_period + kLongestCalm),
           "progress", "{}", owed);
    if (is_halted_for_memory()) {
      ++events_["halted_for_memory"];
      cluster_.add_worker(true);
    }
    if (timeline.now() > progressed_at + kTimeout / 2 && is_halted_for_lost_stores()) {
      ++events_["halted_for_lost_stores"];
      cluster_.replace_lost_stores();
      progressed_at = timeline.now();
    }
    if (timeline.now() > progressed_at + kTimeout / 2 && is_let_go(cluster_)) {
      ++events_["launched_again"];
      for (Post& post : cluster_.posts()) post.process.kill();
      progressed_at = timeline.now();
    }
    if (timeline.now() > progressed_at + kTimeout / 2 && needs_operators_word()) {
      ++events_["halted_for_a_word"];
      clients_.front().trust_log();
      progressed_at = timeline.now();
    }
    injector_.etcd_rot().scrub_if_damaged();
    const Tick before = checker_.state().schedule().recorded();
    const u64 repairs_before = count_of("chunk_repaired");
    pass(kLookEvery);
    // Once nothing else is owed, a store whose link is slow for good may need minutes to fetch its copies.
    const bool is_repairing = world_.network.has_impaired_node() && owed == checker_.copies().missing_copy() &&
                              count_of("chunk_repaired") > repairs_before;
    if (checker_.state().schedule().recorded() > before || is_repairing)
      progressed_at = std::max(progressed_at, timeline.now());
  }
  if (checker_.log() == nullptr) {
    // A run that had finished has nothing else to do, but may not have a coordinator yet that could notice the lost
    // entries.
    timeline.run_until(progressed_at + kTimeout, [this] { return checker_.alarmed(); });
    pass(FaultInjector::kLongestFault);
    ++events_[checker_.alarmed() ? "halted_for_log_loss" : "outlived_log_loss"];
  }
  checker_.conclude();
}

std::string Simulation::outstanding() {
  const RunState& state = checker_.state();
  if (state.saved_tick() != plan_.run.ticks - 1)
    return fmt::format("the run stays at tick {}, with tick {} saved", state.schedule().recorded(), state.saved_tick());
  for (const Client& client : clients_)
    if (const std::string outstanding_answers = client.outstanding_answers(); !outstanding_answers.empty())
      return "a client " + outstanding_answers;
  if (std::string member = injector_.etcd_rot().unrepaired(); !member.empty()) return member;
  return checker_.copies().missing_copy();
}

bool Simulation::is_halted_for_lost_stores() {
  const std::vector<StoreLocation> known = witnesses_in(checker_.state().metadata());
  const auto is_lost = [&](const StoreLocation& store) { return cluster_.is_retired(store.id); };
  const std::size_t left = known.size() - std::ranges::count_if(known, is_lost);
  const RunMetadata& metadata = checker_.state().metadata();
  const auto is_left = [&](const StoreLocation* store) { return !is_lost(*store); };
  const bool enough_left = left >= assured_quorum(known.size()) &&
                           std::cmp_greater_equal(std::ranges::count_if(metadata.former_witnesses(), is_left),
                                                  metadata.witness_change.quorum);
  // Nobody can know that a lost store did not have the last copy of a saved chunk.
  const bool has_cause = !enough_left || (checker_.checkpoint_destroyed &&
                                          std::ranges::any_of(checker_.state().metadata().stores, is_lost));
  const gateway::Gateway* gateway = cluster_.posts_of(Role::gateway).front()->gateway;
  if (!has_cause || gateway == nullptr) return false;
  using enum HaltReason::Kind;
  const HaltReason::Kind kind = gateway->overview().status.reason.kind;
  return kind == too_few_stores || kind == waiting_for_stores || kind == chunk_lost;
}

/// The stores cannot confirm the log if half are empty once another has lost power, or if one is gone and too many of
/// the rest have.
bool Simulation::needs_operators_word() {
  const std::vector<StoreLocation> known = witnesses_in(checker_.state().metadata());
  std::size_t left = 0;
  std::size_t rebooted = 0;
  std::size_t witnesses = 0;
  for (const StoreLocation& store : known) {
    if (cluster_.is_retired(store.id)) continue;
    ++left;
    rebooted += checker_.is_current(store.id) ? 0 : 1;
    const Drive::Files& files = cluster_.drive_of(store.id).durable();
    const auto witness = files.find(std::string(kWitnessFile));
    witnesses += witness != files.end() && parse_witness_file(witness->second.span()) ? 1 : 0;
  }
  const bool may_have_forgotten = 2 * (left - std::min(rebooted, (known.size() - 1) / 2)) < known.size();
  const std::size_t empty = left - witnesses;
  const bool may_hide_one =
      empty > 0 && rebooted > empty && witnesses - 1 + assured_quorum(known.size()) <= known.size();
  const bool has_cause = 2 * witnesses < known.size() || may_hide_one || (may_have_forgotten && left < known.size());
  const gateway::Gateway* gateway = cluster_.posts_of(Role::gateway).front()->gateway;
  return has_cause && gateway != nullptr &&
         gateway->overview().status.reason.text.find("trust-log") != std::string::npos;
}

bool Simulation::is_halted_for_memory() {
  const Post& post = *cluster_.posts_of(Role::gateway).front();
  if (plan_.scarce_memory_bytes == 0 || post.gateway == nullptr) return false;
  const Status status = post.gateway->overview().status;
  const bool stands = status.phase == RunPhase::halted || status.phase == RunPhase::finished;
  return stands && status.reason.kind == HaltReason::Kind::out_of_memory;
}

}  // namespace tickgrid::sim
