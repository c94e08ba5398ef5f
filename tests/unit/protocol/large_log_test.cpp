// Whole clusters with a nearly full input log, on links of 100 Mbit/s, in simulated time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "bundled.hpp"
#include "checkers/log.hpp"
#include "cluster.hpp"
#include "protocol/codec.hpp"
#include "protocol/coordinator/context.hpp"
#include "protocol/input_in_parts.hpp"
#include "protocol/timing/clients.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::sim {
namespace {

constexpr double kLinkBytesPerSecond = 12.5e6;
constexpr u32 kWorkers = 4;
/// It has a worker, and no coordinator.
constexpr NodeId kLastNode = kWorkers - 1;

Plan slow_plan() {
  const std::string text =
      "model = 'hotspot'\nseed = 1\nticks = 100000\n[hotspot]\nember_rate = 0\nember_reach = 64\n"
      "[[hotspot.spots]]\nrounds = 1\nkeys = [[0, 1048576, 1048576, 70, 0]]\n";
  return {.scenario = grid::read_scenario("large-log", text, models::bundled(), {}),
          .run = {.expected_workers = kWorkers, .ticks = 100000, .use_all_workers = true},
          .workers = kWorkers,
          .coordinators = 3,
          .etcd_members = 3,
          .network = {.latency = 500us, .node_bytes_per_s = kLinkBytesPerSecond, .timeout = 60s}};
}

u64 delta_bytes(const Message& message) {
  const auto* update = std::get_if<ScheduleUpdate>(&message);
  return update != nullptr ? update->delta.size() : 0;
}

class LargeLog : public testing::Test {
 protected:
  explicit LargeLog(Plan its_plan = slow_plan()) : plan(std::move(its_plan)) {
    // Values travel in base 64.
    world.etcd.bytes_per_s = kLinkBytesPerSecond * 3 / 4;
    world.on_log_event = [this](Process& process, const LogEvent& note) {
      ++log_events[note.event];
      if (note.event == "leading") leader = &process;
    };
    world.on_send = [this](Process&, const Send& send) {
      if (!std::holds_alternative<Published>(send.message)) return;
      ++ticks;
      longest_gap = std::max(longest_gap, now() - std::exchange(last_tick_at, now()));
    };
  }

  Duration now() const { return world.timeline.now(); }
  Post& gateway() { return *cluster.posts_of(Role::gateway).front(); }
  u64 sent_by_leader() const { return leader->endpoint().sent[raw(Lane::control)].bytes; }

  bool within(Duration limit, const std::function<bool()>& holds) {
    return world.timeline.run_until(now() + limit, holds);
  }
  bool goes_on_within(Duration limit) {
    return within(limit, [this, before = ticks] { return ticks > before + 20; });
  }
  bool happens_within(Duration limit, std::string_view event) {
    return within(limit, [this, event, before = log_events[event]] { return log_events[event] > before; });
  }

  /// Standbys have copies of the log too. After this, only etcd has any.
  void kill_coordinators() {
    for (Post* coordinator : cluster.posts_of(Role::coordinator)) coordinator->process.kill();
  }

  /// It ignites nothing.
  void add_input(u64 number, int key_frames = 2000) {
    std::vector<std::string> keys;
    for (int n = 0; n < key_frames; ++n) keys.push_back(fmt::format("[{},1000000,1000000,0,0]", 10'000'000 + n));
    const std::string json = fmt::format(R"({{"spot":{{"rounds":1,"keys":[{}]}}}})", fmt::join(keys, ","));
    Post& post = gateway();
    post.process.post([&](Instant at) {
      post.gateway->ask(at, gateway::RequestId{number}, Command::AddInput{std::to_string(number), json});
    });
    std::vector<gateway::Answer> answers;
    ASSERT_TRUE(within(20s, [&] { return !(answers = post.gateway->take_answers()).empty(); }));
    const auto* refusal = std::get_if<gateway::Refusal>(&answers.front().result);
    ASSERT_EQ(refusal, nullptr) << refusal->detail;
    log_bytes += json.size();
    bound_ticks.push_back(std::get<gateway::Done>(answers.front().result).tick);
  }

  /// One after another.
  void add_inputs(u64 bytes) {
    ASSERT_TRUE(goes_on_within(20s));
    for (u64 n = 1; log_bytes < bytes; ++n) ASSERT_NO_FATAL_FAILURE(add_input(n));
  }

  void fill(u64 bytes = 15 * MiB) {
    ASSERT_NO_FATAL_FAILURE(add_inputs(bytes));
    ASSERT_TRUE(happens_within(120s, "archived"));
    ASSERT_TRUE(goes_on_within(20s));
  }

  const Plan plan;
  World world{1, plan.network, {}};
  Cluster cluster{world, plan};
  std::map<std::string_view, u32> log_events;
  Process* leader = nullptr;
  u64 log_bytes = 0;
  std::vector<Tick> bound_ticks;
  u64 ticks = 0;
  Duration last_tick_at{};
  Duration longest_gap{};
};

TEST_F(LargeLog, ABeatThatWasHeldUpIsNotAnsweredWithTheWholeLog) {
  ASSERT_TRUE(goes_on_within(20s));
  std::optional<WorkerHeartbeat> first;
  WorkerHeartbeat last;
  world.network.should_drop = [&](const Endpoint&, const Send& send) {
    const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message);
    if (heartbeat != nullptr && !first) first = *heartbeat;
    if (heartbeat != nullptr && heartbeat->member.id == first->member.id) last = *heartbeat;
    return false;
  };
  ASSERT_NO_FATAL_FAILURE(fill(2 * MiB));

  const u64 before = sent_by_leader();
  for (const WorkerHeartbeat& heartbeat : {first.value(), last})
    leader->deliver(Received{heartbeat.member.address, heartbeat});
  ASSERT_TRUE(goes_on_within(20s));
  EXPECT_LT(sent_by_leader() - before, log_bytes / 2);
}

TEST_F(LargeLog, ALargeInputIsSentOnceAndItsAnswerAgainAfterABreak) {
  ASSERT_TRUE(goes_on_within(20s));
  int copies = 0;
  bool loses_answers = true;
  world.network.should_drop = [&](const Endpoint&, const Send& send) {
    copies += std::holds_alternative<Command>(send.message);
    return loses_answers && std::holds_alternative<CommandReply>(send.message);
  };
  std::string json = R"({"spot":{"rounds":1,"keys":[[10000000,1000000,1000000,0,0]]}})";
  json.resize(kMaxInputBytes, ' ');
  Post& post = gateway();
  post.process.post([&](Instant at) { post.gateway->ask(at, gateway::RequestId{1}, Command::AddInput{"key", json}); });
  std::vector<gateway::Answer> answers;
  const auto is_answered = [&] { return !(answers = post.gateway->take_answers()).empty(); };
  ASSERT_FALSE(within(3s, is_answered));

  loses_answers = false;
  leader->deliver(LinkBroken{post.process.endpoint().address, Lane::control});
  ASSERT_TRUE(within(1s, is_answered));
  EXPECT_TRUE(std::holds_alternative<gateway::Done>(answers.front().result));
  EXPECT_EQ(copies, 1);
}

TEST_F(LargeLog, AWorkerThatNeedsHalfAMinuteForOneEntryIsNotTakenForDeaf) {
  ASSERT_TRUE(goes_on_within(20s));
  world.network.impair(kLastNode, {.bytes_per_s = 1500});
  ASSERT_NO_FATAL_FAILURE(add_input(1));
  EXPECT_FALSE(happens_within(30s, "generation_over"));
  world.network.impair(kLastNode, {});
  EXPECT_TRUE(goes_on_within(20s));
  EXPECT_EQ(log_events["generation_begun"], 1);
}

TEST_F(LargeLog, AWorkerThatWouldNeedManyMinutesForOneEntryIsDropped) {
  ASSERT_TRUE(goes_on_within(20s));
  world.network.impair(kLastNode, {.bytes_per_s = 1500});
  for (u64 n = 1; n <= 10; ++n) ASSERT_NO_FATAL_FAILURE(add_input(n));
  EXPECT_TRUE(happens_within(50s, "generation_begun"));
  EXPECT_TRUE(goes_on_within(10s));
}

TEST_F(LargeLog, ASlowLinkCarriesEachInputOnce) {
  ASSERT_TRUE(goes_on_within(20s));
  world.network.impair(kLastNode, {.bytes_per_s = 100'000});
  for (u64 n = 1; n <= 10; ++n) ASSERT_NO_FATAL_FAILURE(add_input(n));
  ASSERT_TRUE(goes_on_within(60s));
  ASSERT_TRUE(goes_on_within(60s));
  const Traffic& received = cluster.posts_of(Role::worker).back()->process.endpoint().received[raw(Lane::control)];
  EXPECT_LT(received.bytes, 1.5 * double(log_bytes));
}

TEST_F(LargeLog, ANewLeaderSendsALargeEntryOnlyOnce) {
  ASSERT_TRUE(goes_on_within(20s));
  const Address stalled = cluster.posts_of(Role::worker).back()->process.endpoint().address;
  std::map<Address, int> copies;
  world.network.should_drop = [&](const Endpoint& from, const Send& send) {
    const bool is_lost = send.to == stalled && delta_bytes(send.message) > 32 * KiB;
    copies[from.address] += is_lost;
    return is_lost;
  };
  ASSERT_NO_FATAL_FAILURE(add_input(1));
  for (Post* coordinator : cluster.posts_of(Role::coordinator)) coordinator->retired = true;
  leader->kill();
  copies.clear();
  ASSERT_TRUE(happens_within(4s, "leading"));
  EXPECT_FALSE(happens_within(3s, "leading"));
  EXPECT_EQ(copies[leader->endpoint().address], 1);
}

TEST_F(LargeLog, EachLargeInputOfABurstHasATickOfItsOwnAndSmallOnesShareIt) {
  ASSERT_NO_FATAL_FAILURE(add_inputs(1 * MiB));
  EXPECT_EQ(std::ranges::adjacent_find(bound_ticks), bound_ticks.end());
  const Tick last = bound_ticks.back();
  ASSERT_NO_FATAL_FAILURE(add_input(1000, 1));
  EXPECT_EQ(bound_ticks.back(), last);
}

class LargeLogOnSharedLinks : public LargeLog {
 protected:
  static Plan with_three_workers_each(Plan base) {
    base.workers_per_node = 3;
    base.workers = base.run.expected_workers = 3 * kWorkers;
    return base;
  }

  LargeLogOnSharedLinks() : LargeLog(with_three_workers_each(slow_plan())) {}
};

TEST_F(LargeLogOnSharedLinks, ABurstIsTakenNoFasterThanTheSlowestLinkCarriesIt) {
  ASSERT_TRUE(goes_on_within(20s));
  world.network.impair(kLastNode, {.bytes_per_s = 500e3});
  std::string json = R"({"spot":{"rounds":1,"keys":[[10000000,1000000,1000000,0,0]]}})";
  json.resize(kMaxInputBytes, ' ');
  constexpr u64 kInputs = 200;
  Post& post = gateway();
  for (u64 n = 1; n <= kInputs; ++n) {
    post.process.post([&, n](Instant at) {
      post.gateway->ask(at, gateway::RequestId{n}, Command::AddInput{std::to_string(n), json});
    });
    within(20ms, [] { return false; });
  }
  for (int save = 0; save < 20 && log_events["input_bound"] < kInputs; ++save)
    ASSERT_TRUE(happens_within(30s, "saved"));
  EXPECT_EQ(log_events["input_bound"], kInputs);
  EXPECT_TRUE(happens_within(30s, "saved"));
  EXPECT_TRUE(goes_on_within(30s));
  EXPECT_EQ(log_events["generation_begun"], 1);
}

/// The last worker is a spare, which gets its updates in answer to its heartbeats.
class AggregatedLargeLog : public LargeLog {
 protected:
  static Plan with_aggregators(Plan base) {
    base.run.most_direct_senders = 1;
    base.run.use_all_workers = false;
    base.run.always_used_workers = 2;
    return base;
  }

  AggregatedLargeLog() : LargeLog(with_aggregators(slow_plan())) {}
};

TEST_F(AggregatedLargeLog, NoUpdateTakesAnAggregatorWhileALargeOneIsUnderWay) {
  ASSERT_TRUE(goes_on_within(20s));
  const Address spare = cluster.posts_of(Role::worker).back()->process.endpoint().address;
  int large = 0;
  int wrapped_before = 0;
  int wrapped_after = 0;
  world.network.should_drop = [&](const Endpoint&, const Send& send) {
    if (const auto* reply = std::get_if<BatchReply>(&send.message)) {
      for (const BatchReply::Item& item : reply->items)
        (large == 0 ? wrapped_before : wrapped_after) +=
            item.to == spare && delta_bytes(unwrap(item.message).value()) > 0;
    }
    large += send.to == spare && delta_bytes(send.message) > 32 * KiB;
    return large > 0 && send.to == spare && delta_bytes(send.message) > 0;
  };
  ASSERT_TRUE(goes_on_within(20s));
  ASSERT_NO_FATAL_FAILURE(add_input(1));
  for (int round = 0; round < 2; ++round) ASSERT_TRUE(goes_on_within(20s));
  EXPECT_GT(wrapped_before, 0);
  EXPECT_EQ(large, 1);
  EXPECT_EQ(wrapped_after, 0);
}

TEST_F(LargeLog, ArchivingItDelaysNoTickAndRepeatsNoPart) {
  ASSERT_NO_FATAL_FAILURE(fill());
  longest_gap = {};
  const u64 before = world.etcd.carried_bytes;
  ASSERT_TRUE(happens_within(120s, "archived"));
  ASSERT_TRUE(goes_on_within(20s));
  EXPECT_LT(in_ms(longest_gap), 200);
  EXPECT_LT(world.etcd.carried_bytes - before, 3 * log_bytes);
  EXPECT_EQ(log_events["leading"], 1);
}

TEST_F(LargeLog, EachStandbyReadsItOnceAndOneLeads) {
  ASSERT_NO_FATAL_FAILURE(fill());
  const u64 before = world.etcd.carried_bytes;
  leader->kill();
  ASSERT_TRUE(happens_within(4s, "leading"));
  ASSERT_TRUE(goes_on_within(5s));
  EXPECT_LT(world.etcd.carried_bytes - before, 4 * log_bytes);
  EXPECT_EQ(log_events["leading"], 2);
}

TEST_F(LargeLog, AStandbyThatFollowsItTakesOverWithoutReadingItAgain) {
  ASSERT_NO_FATAL_FAILURE(fill(3 * MiB));
  ASSERT_TRUE(goes_on_within(5s));
  const u64 before = world.etcd.carried_bytes;
  leader->pause(1h);
  ASSERT_TRUE(happens_within(kFastTakeover.longest_takeover(), "sealed"));
  ASSERT_TRUE(goes_on_within(5s));
  EXPECT_LT(world.etcd.carried_bytes - before, log_bytes / 4);
  EXPECT_EQ(log_events["leading"], 2);
}

TEST_F(LargeLog, CoordinatorsThatStartTogetherReadItOnceEach) {
  ASSERT_NO_FATAL_FAILURE(fill());
  const u64 before = world.etcd.carried_bytes;
  kill_coordinators();
  ASSERT_TRUE(happens_within(10s, "leading"));
  ASSERT_TRUE(goes_on_within(5s));
  EXPECT_LT(world.etcd.carried_bytes - before, 4 * log_bytes);
  EXPECT_EQ(log_events["leading"], 2);
}

TEST_F(LargeLog, ItIsPiecedTogetherIfEachMemberHasLostSomething) {
  ASSERT_NO_FATAL_FAILURE(fill(3 * MiB));
  kill_coordinators();
  world.etcd.members[0].contents.lower_bound("base/")->second[9] ^= 1;
  std::prev(world.etcd.members[1].contents.end(), 5)->second[9] ^= 1;
  world.etcd.members[2].away = true;
  EXPECT_TRUE(goes_on_within(15s));
}

TEST_F(LargeLog, NobodyLeadsUntilSomeMemberHasItSound) {
  ASSERT_NO_FATAL_FAILURE(fill(3 * MiB));
  kill_coordinators();
  for (Etcd::Member& member : world.etcd.members) member.contents.lower_bound("base/")->second[9] ^= 1;
  EXPECT_FALSE(happens_within(20s, "leading"));
  EXPECT_GT(log_events["etcd_unreadable"], 0);
  world.etcd.members[1].contents.lower_bound("base/")->second[9] ^= 1;
  EXPECT_TRUE(goes_on_within(15s));
}

TEST_F(LargeLog, ALeaderMayDieWhileItWritesTheBase) {
  ASSERT_NO_FATAL_FAILURE(fill(3 * MiB));
  u32 parts = 0;
  world.etcd.on_commit = [&](const Endpoint&, const Transaction& transaction) {
    parts += transaction.puts.front().first.starts_with("base/") ? 1 : 0;
  };
  ASSERT_TRUE(within(120s, [&] { return parts == 3; }));
  leader->kill();
  ASSERT_TRUE(happens_within(120s, "archived"));
  ASSERT_TRUE(goes_on_within(5s));
  leader->kill();
  EXPECT_TRUE(goes_on_within(10s));
  EXPECT_EQ(log_events["etcd_member_damaged"], 0);
}

TEST_F(LargeLog, RestartedWorkersAreSentItOnceEach) {
  ASSERT_NO_FATAL_FAILURE(fill());
  const u64 before = sent_by_leader();
  for (Post* worker : cluster.posts_of(Role::worker)) worker->process.kill();
  EXPECT_TRUE(goes_on_within(15s));
  EXPECT_LT(sent_by_leader() - before, (kWorkers + 1) * log_bytes);
}

TEST_F(LargeLog, AWorkerIsNotSentWhatIsMeantForItsPredecessor) {
  LogChecker log;
  std::optional<WorkerHeartbeat> successor;
  bool has_restarted = false;
  int images = 0;
  world.network.should_drop = [&](const Endpoint&, const Send& send) {
    if (has_restarted) {
      images += send.to == successor->member.address && delta_bytes(send.message) > log_bytes / 2;
    } else if (const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message)) {
      if (raw(heartbeat->member.id) == kLastNode) successor = *heartbeat;
    }
    return false;
  };
  // The leader hears of the new process while it waits for etcd to confirm a restart that names the old one.
  world.etcd.on_commit = [&](const Endpoint&, const Transaction& transaction) {
    const std::optional<Entry> entry = log.commit(transaction);
    if (!entry || log_bytes == 0 || has_restarted || protocol::find_change<Restart>(entry->schedule) == nullptr) return;
    has_restarted = true;
    successor->member.incarnation = Incarnation{raw(successor->member.incarnation) + 1};
    successor->position = {};
    successor->missed_update = true;
    leader->deliver(Received{successor->member.address, *successor});
  };
  ASSERT_NO_FATAL_FAILURE(fill(2 * MiB));
  for (const u32 worker : {0, 1, 2}) cluster.posts_of(Role::worker).at(worker)->process.kill();
  ASSERT_TRUE(within(15s, [&] { return has_restarted; }));
  ASSERT_TRUE(happens_within(1s, "generation_begun"));
  world.timeline.run_until(now() + 10ms, [] { return false; });
  ++successor->sequence;
  leader->deliver(Received{successor->member.address, *successor});
  world.timeline.run_until(now() + 10ms, [] { return false; });
  EXPECT_EQ(images, 1);
}

TEST_F(LargeLog, ARestartedGatewayIsSentItOnceAndAgainAfterABreak) {
  ASSERT_NO_FATAL_FAILURE(fill());
  const u64 before = sent_by_leader();
  gateway().process.kill();
  ASSERT_TRUE(within(5s, [&] { return sent_by_leader() > before + log_bytes / 2; }));
  world.network.break_links(leader->endpoint(), 1);
  EXPECT_TRUE(within(10s, [&] { return gateway().gateway->overview().tick != kNoTick; }));
  EXPECT_LT(sent_by_leader() - before, 3 * log_bytes);
}

TEST_F(LargeLog, AnArchiveIsNotBegunAgainWhileItMakesProgress) {
  std::set<ChunkName> archives;
  world.on_send = [&, others = world.on_send](Process& process, const Send& send) {
    others(process, send);
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part != nullptr && &process == leader && archives.insert(part->name).second)
      world.network.impair(leader->node(), {.bytes_per_s = 200e3});
  };
  ASSERT_NO_FATAL_FAILURE(add_inputs(2 * MiB));
  const Duration began = now();
  EXPECT_TRUE(happens_within(120s, "archived"));
  EXPECT_EQ(archives.size(), 1);
  EXPECT_GT(now() - began, 12s) << "the upload is meant to take longer than the leader's patience";
}

class InputInParts : public LargeLog {
 protected:
  void SetUp() override {
    world.network.should_drop = [this](const Endpoint&, const Send& send) {
      const auto* command = std::get_if<Command>(&send.message);
      const auto* input = command != nullptr ? input_in_parts(command->action) : nullptr;
      return input != nullptr && !withholds_parts(*input) && ++whole_copies <= lost_copies;
    };
    ASSERT_TRUE(goes_on_within(20s));
  }

  /// Neither it nor its parts ignite anything.
  static Command::AddInput input_of(std::size_t parts, std::string key = "key") {
    const std::string json = R"({"spot":{"rounds":1,"keys":[[10000000,1000000,1000000,0,0]]}})";
    return {std::move(key), json, std::vector(parts, json + std::string(60'000, ' ')), 1};
  }

  void send(const Command::AddInput& input) {
    gateway().process.post(
        [this, input](Instant at) { gateway().gateway->ask(at, gateway::RequestId{++requests}, input); });
  }

  /// Nothing if it is accepted.
  std::optional<gateway::Refusal::Kind> next_answer() {
    ensure(within(200s,
                  [&] {
                    std::ranges::move(gateway().gateway->take_answers(), std::back_inserter(answers));
                    return !answers.empty();
                  }),
           "no answer comes");
    const gateway::Result result = std::move(answers.front().result);
    answers.pop_front();
    const auto* refusal = std::get_if<gateway::Refusal>(&result);
    return refusal != nullptr ? std::optional(refusal->kind) : std::nullopt;
  }

  std::size_t logged() { return gateway().gateway->count_inputs(); }

  u64 requests = 0;
  std::deque<gateway::Answer> answers;
  int whole_copies = 0;
  int lost_copies = 0;
};

TEST_F(InputInParts, IsFinishedThoughItsGatewayDies) {
  send(input_of(40));
  ASSERT_TRUE(happens_within(20s, "input_bound"));
  ASSERT_LT(log_events["input_bound"], 40);
  gateway().process.kill();
  EXPECT_TRUE(within(60s, [&] { return log_events["input_bound"] == 41; }));
}

class InputInPartsAtAStop : public InputInParts {
 protected:
  /// The stop's save takes far less time than the parts that are left.
  void stop_among_the_parts() {
    world.on_send = [this](Process&, const Send& send) {
      const auto* update = std::get_if<LogUpdate>(&send.message);
      if (update != nullptr && update->status.ending.kind == Ending::Kind::stopped && !bound_at_the_end)
        bound_at_the_end = log_events["input_bound"];
    };
    send(input_of(120));
    ASSERT_TRUE(happens_within(20s, "input_bound"));
    gateway().process.post([this](Instant at) { gateway().gateway->ask(at, gateway::RequestId{99}, Intent::stop); });
    ASSERT_TRUE(happens_within(20s, "saved"));
    ASSERT_LT(log_events["input_bound"], 120);
  }

  std::optional<int> bound_at_the_end;
};

TEST_F(InputInPartsAtAStop, IsFinishedFirst) {
  ASSERT_NO_FATAL_FAILURE(stop_among_the_parts());
  ASSERT_TRUE(within(60s, [&] { return bound_at_the_end.has_value(); }));
  EXPECT_EQ(bound_at_the_end, 121);
}

TEST_F(InputInPartsAtAStop, IsNotWaitedForOnceTheWorkersAreLost) {
  ASSERT_NO_FATAL_FAILURE(stop_among_the_parts());
  for (Post* worker : cluster.posts_of(Role::worker)) worker->process.kill();
  ASSERT_TRUE(within(60s, [&] { return bound_at_the_end.has_value(); }));
  EXPECT_FALSE(happens_within(20s, "input_bound"));
}

TEST_F(InputInParts, IsFinishedByTheNextLeaderWithEachPartOnce) {
  send(input_of(40, ""));
  ASSERT_TRUE(within(20s, [&] { return log_events["input_bound"] >= 20; }));
  ASSERT_LT(log_events["input_bound"], 40);
  leader->kill();
  EXPECT_EQ(next_answer(), std::nullopt);
  EXPECT_EQ(logged(), 41);
  EXPECT_LT(log_events["input_bound"], 60) << "some parts were meant to outlive the leader";
}

TEST_F(InputInParts, LeavesNothingIfItIsRefusedAfterALostAttempt) {
  Command::AddInput bad = input_of(10);
  bad.json = R"({"spot":1})";
  lost_copies = 1;
  for (const auto kind : {gateway::Refusal::Kind::unavailable, gateway::Refusal::Kind::invalid}) {
    send(bad);
    EXPECT_EQ(next_answer(), kind);
  }
  EXPECT_EQ(logged(), 0);

  send(bad);
  EXPECT_EQ(next_answer(), gateway::Refusal::Kind::invalid);
  EXPECT_EQ(whole_copies, 2);
  send(input_of(10));
  EXPECT_EQ(next_answer(), std::nullopt) << "another body is another input, though its key and its parts are the same";
}

TEST_F(InputInParts, LeavesNothingIfAnotherTakesItsRoom) {
  for (const char* key : {"one", "other"}) send(input_of(150, key));
  EXPECT_TRUE(within(200s, [&] { return log_events["input_refused"] == 1 && logged() >= 151; }));
  ASSERT_TRUE(goes_on_within(20s));
  EXPECT_EQ(logged(), 151);
}

TEST_F(InputInParts, CrossesASlowLinkOnceThoughItIsRetried) {
  world.network.impair(gateway().process.node(), {.bytes_per_s = 100'000});
  int attempts = 0;
  do {
    send(input_of(20));
  } while (next_answer() && ++attempts < 20);
  EXPECT_GT(attempts, 0);
  EXPECT_EQ(logged(), 21);
  EXPECT_EQ(log_events["leading"], 1);
  EXPECT_EQ(whole_copies, 1);
}

TEST_F(InputInParts, IsWaitedForWhileItsPartsKeepComing) {
  const Duration began = now();
  world.network.impair(kLastNode, {.bytes_per_s = 100'000});
  send(input_of(60, ""));
  EXPECT_EQ(next_answer(), std::nullopt);
  EXPECT_GT(now() - began, 2 * kRememberCommandFor);
  EXPECT_EQ(whole_copies, 1);
}

}  // namespace
}  // namespace tickgrid::sim
