// A gateway, with the test playing the parts of its leader, its workers and its clients.
#pragma once

#include <gmock/gmock.h>

#include "protocol/gateway/gateway.hpp"

namespace tickgrid::protocol::gateway {

inline constexpr Incarnation kIncarnation{7};
inline constexpr ShardId kWest{1};
inline constexpr ShardId kEast{2};
inline constexpr WorkerId kWestWorker{1};
inline constexpr WorkerId kEastWorker{2};
/// Half of it is kWest's first tile.
inline constexpr grid::Window kBothOwners{{0, 0, 128, 64}};

inline Restart restart(u64 generation, u64 epoch, Tick first_tick) {
  return {
      Generation{generation},
      Epoch{epoch},
      first_tick,
      partition::Table{{{0, kWest}, {1, kEast}}},
      {{.id = kWestWorker, .address = "west", .shard = kWest}, {.id = kEastWorker, .address = "east", .shard = kEast}}};
}

class Stage : public testing::Test {
 protected:
  explicit Stage(const Schema& schema = {}) : gateway(schema, {kIncarnation, {"leader", "standby"}}) {
    commit({}, {restart(1, 1, 0)});
    commit({}, {Seal{5, kNoTick}});
  }

  void wait(Duration duration) {
    now += duration;
    gateway.advance(now);
    for (Send& send : gateway.take_effects().sends) sent.push_back(std::move(send));
  }

  void hear(Message message) {
    gateway.handle(now, Received{"leader", std::move(message)});
    wait(0ms);
  }

  Entry append(std::vector<MetadataChange> metadata, std::vector<ScheduleChange> schedule) {
    Entry entry{successor(log.position().index), term, log.position().hash, std::move(metadata), std::move(schedule)};
    log.apply(entry);
    return entry;
  }

  void update(std::vector<Entry> entries = {}, std::optional<RunImage> image = {}) {
    hear(LogUpdate{kIncarnation, term, {}, std::move(image), std::move(entries), log.position(), status});
  }

  void commit(std::vector<MetadataChange> metadata, std::vector<ScheduleChange> schedule) {
    update({append(std::move(metadata), std::move(schedule))});
  }

  TickRecord record(Tick tick) const {
    return {.tick = tick, .generation = log.schedule().generation(), .summary = {.digest = u64(tick)}};
  }

  void publish(std::initializer_list<Tick> ticks) {
    for (const Tick tick : ticks) hear(Published{term, record(tick)});
  }

  void ask(Request request) {
    last_request = successor(last_request);
    gateway.ask(now, last_request, std::move(request));
    wait(0ms);
  }

  /// Those sent since the last call.
  template <class Kind>
  std::vector<Kind> take_sent() {
    std::vector<Kind> found;
    std::erase_if(sent, [&](const Send& send) {
      const Kind* message = std::get_if<Kind>(&send.message);
      if (message) found.push_back(*message);
      return message != nullptr;
    });
    return found;
  }

  /// Throws unless there is exactly one answer, of this kind.
  template <class Kind>
  Kind take_answer() {
    const Answers answers = gateway.take_answers();
    ensure(answers.size() == 1, "there is not exactly one answer");
    return std::get<Kind>(answers.front().result);
  }

  Instant now{1h};
  Term term{1};
  RunState log;
  Status status{.phase = RunPhase::running, .last_tick = 99, .period = 100ms};
  Gateway gateway;
  std::vector<Send> sent;
  RequestId last_request{};
};

}  // namespace tickgrid::protocol::gateway
