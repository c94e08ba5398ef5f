#include "protocol/coordinator/commands/vetting.hpp"

#include <fmt/format.h>

#include "grid/activation_trial.hpp"
#include "grid/tiles.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/memory/inputs.hpp"
#include "protocol/memory/margins.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr u64 kCapacityPerSmallInput = 16;

u64 minus(u64 from, u64 taken) { return from - std::min(from, taken); }

/// The balancer cannot plan for where messages will arrive, so their load gets the same margin as after an overflow.
u64 with_margin(u64 message_load_bytes) { return u64(double(message_load_bytes) / kCrowdedFullness); }

/// The tiles at an input's site that activate.
struct SiteTiles {
  std::vector<TileKey> keys;
  /// How many of them would not activate without the input.
  u64 added = 0;
  u64 added_weight = 0;
};

/// The search stops once those that are added weigh more than `most_weight`.
SiteTiles find_site_tiles(Kernel& with, Kernel& without, const IgnitionSite& site, u64 most_weight) {
  SiteTiles tiles;
  grid::TileScale scale;
  grid::descend([&](Range node) {
    const Square square = grid::square_of(node);
    if (tiles.added_weight > most_weight || !site.bounds.overlaps(Bounds::of(square)) ||
        !with.ignites(square, site.tick))
      return false;
    if (node.width() > 1) return true;
    tiles.keys.push_back(node.from);
    if (without.ignites(square, site.tick)) return true;
    ++tiles.added;
    tiles.added_weight += scale.weigh(node.from, grid::tile_bytes(with.schema()));
    return true;
  });
  return tiles;
}

/// How many more bytes of messages the tiles send in a tick with the input than without it.
u64 added_sent_bytes(const Kernel& with, const Kernel& without, Tick first, Tick last, const SiteTiles& tiles) try {
  const u64 before = tiles.added < tiles.keys.size() ? grid::estimate_sent_bytes(without, first, last, tiles.keys) : 0;
  return minus(grid::estimate_sent_bytes(with, first, last, tiles.keys), before);
} catch (const Violation&) {
  // This machine's copy of the imported pages may be damaged, and that is no fault of the input.
  return 0;
}

/// Takes inputs one by one, each from the room that those before it have left.
class Vetting {
 public:
  Vetting(const Kernel& model, InputBudget room, Tick last_tick)
      : model_(model.clone()), room_(room), last_tick_(last_tick) {}

  /// Returns why it is refused, if it is. Throws if the model does.
  std::optional<CommandReply> take(const Input& input) {
    std::unique_ptr<Kernel> trial = model_->clone();
    const std::optional<IgnitionSite> site = grid::add_input(*trial, input.json, input.tick, Acceptance::offered);
    if (input.tick > last_tick_) return conflict("every tick of the run is sealed already");
    InputBudget left = room_;
    if (auto refusal = take_room_for_input(input, left)) return refusal;

    if (site && site->tick <= room_.needed_through) {
      if (auto refusal = take_room_for_activation(*trial, *site, left)) return refusal;
    }
    model_ = std::move(trial);
    room_ = left;
    return std::nullopt;
  }

  std::unique_ptr<Kernel> take_model() { return std::move(model_); }
  const std::vector<Reservation>& reservations() const { return reservations_; }

 private:
  static CommandReply conflict(std::string detail) {
    return {.outcome = Outcome::conflict, .detail = std::move(detail)};
  }

  static CommandReply too_large(const std::string& why) {
    return {.outcome = Outcome::invalid, .detail = why + "; make it smaller, or add workers"};
  }

  static std::optional<CommandReply> take_room_for_input(const Input& input, InputBudget& room) {
    if (logged_bytes(input) > room.log_bytes)
      return conflict(fmt::format("the run's input log is full: it holds {} MiB at most", kMostInputLogBytes / MiB));
    room.log_bytes -= logged_bytes(input);

    const u64 before = room.input_memory_bytes;
    room.input_memory_bytes += input_memory_bytes(input);
    const u64 lost_bytes =
        room.workers * (capacity_lost_to_inputs(room.input_memory_bytes) - capacity_lost_to_inputs(before));
    if (room.input_memory_bytes > room.most_input_memory_bytes || lost_bytes > room.free_bytes) {
      return conflict(
          fmt::format("the workers have no room for it: every worker holds every input, and they would "
                      "take {} KiB in each; add workers, or start them again with more --worker-memory",
                      room.input_memory_bytes / KiB));
    }
    room.free_bytes -= lost_bytes;
    return std::nullopt;
  }

  std::optional<CommandReply> take_room_for_activation(Kernel& trial, const IgnitionSite& site, InputBudget& room) {
    const u64 bytes_each = grid::tile_bytes(model_->schema());
    const SiteTiles tiles = find_site_tiles(trial, *model_, site, room.free_bytes);
    if (tiles.added_weight > room.free_bytes) {
      return too_large(fmt::format("in tick {} it ignites more than the {} cells for which the workers still have room",
                                   site.tick, (tiles.added - 1) * kTileSide * kTileSide));
    }
    // Cells that have only just appeared have heard nothing, so their first messages may be unlike all later ones.
    const Tick tried_through = site.tick < room.needed_through ? site.tick + 1 : site.tick;
    const u64 sent_bytes = added_sent_bytes(trial, *model_, site.tick, tried_through, tiles);
    const u64 for_tiles = tiles.added_weight;
    const u64 for_messages = MemoryBudget::message_load_bytes(for_tiles, sent_bytes, sent_bytes, room.message_share);
    const u64 bytes = for_tiles + with_margin(for_messages);
    if (bytes > room.free_bytes) {
      return too_large(
          fmt::format("the cells that it ignites in tick {} send {} KiB of messages a tick, and with those it "
                      "takes {} KiB of the workers' capacity, of which {} KiB are free",
                      site.tick, sent_bytes / KiB, bytes / KiB, room.free_bytes / KiB));
    }
    const u64 grown_tiles = minus(site.most_tiles, tiles.keys.size());
    if (grown_tiles > room.growth_bytes / bytes_each) {
      return too_large(fmt::format("it grows to about {} tiles, for which even {} times the workers would have no room",
                                   site.most_tiles, kMostGrowthFactor));
    }
    room.free_bytes -= bytes;
    room.growth_bytes -= grown_tiles * bytes_each;
    // The workers count the tiles from their first tick on, but not yet the messages of their second.
    if (for_tiles > 0) reservations_.push_back({site.tick, for_tiles});
    if (for_messages > 0) reservations_.push_back({tried_through, bytes - for_tiles});
    if (grown_tiles > 0) reservations_.push_back({.tick = site.grown_by, .growth_bytes = grown_tiles * bytes_each});
    return std::nullopt;
  }

  std::unique_ptr<Kernel> model_;
  InputBudget room_;
  Tick last_tick_;
  std::vector<Reservation> reservations_;
};

}  // namespace

std::optional<InputBudget> find_input_budget(const LeaderContext& context) {
  const Schedule& schedule = context.schedule();
  // Every worker's tiles are those of this tick or a later one.
  Tick held_tick = schedule.horizon() - 1;
  for (const Member& member : *schedule.newest().roster) {
    const WorkerHeartbeat* heartbeat = context.current_heartbeat(member);
    if (heartbeat == nullptr || heartbeat->phase == WorkerHeartbeat::Phase::loading) return std::nullopt;
    held_tick = std::min(held_tick, heartbeat->whole_tick.value_or(held_tick));
  }

  const InputWeight inputs = context.weight_of_inputs();
  InputBudget room{.log_bytes = minus(kMostInputLogBytes, inputs.log_bytes),
                   .input_memory_bytes = inputs.memory_bytes,
                   .most_input_memory_bytes = UINT64_MAX,
                   .message_share = context.detector.message_share().value_or(kUsualMessageShare),
                   .needed_through = context.scenario.ticks - 1};
  u64 taken_bytes = 0;
  u64 message_bytes = 0;
  Tick stepped_tick = kNoTick;
  std::vector<partition::WorkerCapacity> workers;
  for (const auto& [id, heard] : context.detector.workers()) {
    const WorkerHeartbeat& heartbeat = heard.heartbeat;
    if (!context.can_hold_inputs(heartbeat)) continue;
    const u64 held_bytes = heartbeat.generation == schedule.generation() ? heartbeat.tile_bytes : 0;
    const u64 beside_tiles = most_input_memory(room.input_memory_bytes, minus(heartbeat.capacity_bytes, held_bytes));
    room.most_input_memory_bytes = std::min({room.most_input_memory_bytes, heartbeat.most_input_bytes, beside_tiles});
    room.capacity_bytes += heartbeat.capacity_bytes;
    workers.push_back({.capacity_bytes = heartbeat.capacity_bytes});
    taken_bytes += held_bytes;
    if (held_bytes > 0) stepped_tick = std::max(stepped_tick, heartbeat.activity.stepped);
    if (heartbeat.generation == schedule.generation()) message_bytes += with_margin(heartbeat.message_load_bytes);
  }
  u64 growth_bytes = 0;
  u64 maybe_twice_bytes = 0;
  for (const Reservation& reserved : context.metadata().reservations) {
    if (reserved.tick <= held_tick) continue;
    taken_bytes += reserved.bytes;
    if (reserved.tick <= stepped_tick) maybe_twice_bytes += reserved.bytes;
    growth_bytes += reserved.growth_bytes;
  }
  room.growth_bytes = minus(kMostGrowthFactor * room.capacity_bytes, taken_bytes + growth_bytes);
  room.workers = workers.size();
  const auto free_beside = [&](u64 bytes) { return partition::MemoryFit(double(bytes), workers).free_bytes(); };
  // Heartbeats are of different ticks, above all in a replay, so tiles may count as both held and reserved. A refusal
  // is final, so if that may be what takes most of the room, later heartbeats have to decide.
  if (maybe_twice_bytes > free_beside(taken_bytes)) return std::nullopt;
  // The messages' load is a generous estimate, so it shuts out no input that is small beside the cluster.
  const u64 small_bytes = std::min(free_beside(taken_bytes), room.capacity_bytes / kCapacityPerSmallInput);
  room.free_bytes = std::max(free_beside(taken_bytes + message_bytes), small_bytes);
  return room;
}

VettedBatch vet(const Kernel& model, std::span<const Input> inputs, InputBudget room, Tick last_tick) {
  Vetting vetting(model, room, last_tick);
  VettedBatch batch;
  for (const Input& input : inputs) {
    try {
      batch.refusals.push_back(vetting.take(input));
    } catch (const std::exception& error) {
      batch.refusals.emplace_back(CommandReply{.outcome = Outcome::invalid, .detail = error.what()});
    }
  }
  if (std::ranges::all_of(batch.refusals, &std::optional<CommandReply>::has_value)) return batch;

  std::unique_ptr<Kernel> newest = vetting.take_model();
  const Tick tick = inputs.front().tick;
  batch.activations =
      find_activations(*newest, tick, std::min(LeaderModel::kLookahead, last_tick + 1 - tick), room.capacity_bytes);
  batch.reservations = vetting.reservations();
  batch.model = std::move(newest);
  return batch;
}

}  // namespace tickgrid::protocol
