#include "protocol/coordinator/commands/vetting.hpp"

#include <fmt/format.h>

#include <deque>

#include "grid/model/activation_trial.hpp"
#include "grid/model/judge_input.hpp"
#include "grid/model/weather.hpp"
#include "grid/pages/paged_file.hpp"
#include "grid/tiles/tiles.hpp"
#include "protocol/coordinator/commands/site_tiles.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/input_in_parts.hpp"
#include "protocol/memory/inputs.hpp"
#include "protocol/memory/margins.hpp"

namespace tickgrid::protocol {
namespace {

using Outcome = CommandReply::Outcome;

constexpr u64 kCapacityPerSmallInput = 16;
constexpr u64 kSampledRoomPerSmallInput = 8;
/// A few tiles with their messages.
constexpr u64 kTinyInputBytes = 512 * KiB;
/// No input ever leaves the log, so a feed of gridded weather would otherwise shut out all else.
constexpr u64 kLogBytesKeptFromForecasts = 3 * MiB;
constexpr u64 kSmallForecastBytes = 4 * KiB;

u64 minus(u64 from, u64 taken) { return from - std::min(from, taken); }

/// The balancer cannot plan for where messages will arrive, so their load gets the same margin as after an overflow.
u64 with_margin(u64 message_load_bytes) { return u64(double(message_load_bytes) / kCrowdedFullness); }

/// How much more the tiles send and hold with the input than without it.
grid::TrialLoad added_load(const Kernel& with, const Kernel& without, Tick first, Tick last,
                           const SiteTiles& tiles) try {
  const grid::TrialLoad before =
      tiles.added < tiles.keys.size() ? grid::estimate_load(without, first, last, tiles.keys) : grid::TrialLoad{};
  const grid::TrialLoad after = grid::estimate_load(with, first, last, tiles.keys);
  return {minus(after.sent_bytes, before.sent_bytes), minus(after.memo_bytes, before.memo_bytes)};
} catch (const grid::DamagedPage&) {
  // This machine's copy of the imported pages may be damaged, and that is no fault of the input.
  return {};
}

std::unique_ptr<Kernel> with_later(const Kernel& model, std::span<const Input> later) {
  std::unique_ptr<Kernel> whole = model.clone();
  for (const Input& planned : later) {
    try {
      grid::add_input(*whole, planned.json, planned.tick);
    } catch (const UserError& error) {
      throw UserError(
          fmt::format("the input that is planned for tick {} would then be refused: {}", planned.tick, error.what()));
    }
  }
  return whole;
}

/// What a trial of an input has found.
struct Ignition {
  IgnitionSite site;
  u64 tiles = 0;
  u64 added_tiles = 0;
  u64 added_weight = 0;
  u64 held_weight = 0;
  grid::TrialLoad load;
};

std::optional<Ignition> try_input(Kernel& model, const Input& input, std::span<const Input> later,
                                  const InputBudget& room, const Enclosures& enclosures) {
  const std::unique_ptr<Kernel> with = model.clone();
  const std::optional<IgnitionSite> site = grid::add_input(*with, input.json, input.tick, Acceptance::offered);
  grid::judge_input(*with, input.json, input.tick);
  const auto survey = [&] { return enclosures.contains(input.key) ? enclosures.at(input.key).survey : Survey{}; };
  // An input that the tick has already is no fault of this one.
  if (const auto doubt = grid::weigh_inputs(*with, input.tick, survey);
      doubt && doubt != grid::weigh_inputs(model, input.tick, survey))
    throw UserError("input: " + *doubt);
  if (!site) return std::nullopt;
  // By a later tick the tiles may be gone, and their room given away.
  const partition::LoadMap* held = site->tick == input.tick ? room.held.get() : nullptr;
  const SiteTiles tiles = find_site_tiles(*with, model, *site, held, room.free_bytes);
  Ignition ignition{*site, tiles.keys.size(), tiles.added, tiles.added_weight, tiles.held_weight};
  if (tiles.added_weight > room.free_bytes) return ignition;
  // Cells that have only just appeared have heard nothing, so their first messages may be unlike all later ones.
  const Tick last = site->tick + 1;
  const std::span due(later.begin(), std::ranges::upper_bound(later, last, {}, &Input::tick));
  ignition.load = added_load(*with_later(*with, due), *with_later(model, due), site->tick, last, tiles);
  return ignition;
}

ActivationsByTick look_ahead(Kernel& model, Tick from, Tick last_tick, const InputBudget& room) {
  return find_activations(model, from, std::min(LeaderModel::kLookahead, last_tick + 1 - from), room.capacity_bytes);
}

/// Throws if the ticks to come would fail with this model.
using Foresight = std::function<void(const Kernel&)>;

/// Takes inputs one by one, each from the room that those before it have left.
class Vetting {
 public:
  Vetting(const Kernel& model, std::span<const Input> later, InputBudget room, Tick last_tick, const Sandbox& sandbox,
          const Enclosures& enclosures, Foresight foresee = {})
      : model_(model.clone()),
        later_(later),
        room_(std::move(room)),
        last_tick_(last_tick),
        sandbox_(sandbox),
        enclosures_(enclosures),
        foresee_(std::move(foresee)) {}

  /// Returns why it is refused, if it is. Throws if the model does.
  std::optional<CommandReply> take(const Input& input) {
    const std::optional<Ignition> ignition = try_safely(input);
    if (input.tick > last_tick_) return conflict("every tick of the run is sealed already");
    if (foresee_) foresee_(*model_with(input));
    InputBudget left = room_;
    if (auto refusal = take_room_for_input(input, left)) return refusal;
    if (left.log_bytes < kLogBytesKeptFromForecasts && is_large_forecast(input)) {
      return conflict(
          fmt::format("the last {} MiB of the run's input log are kept for other inputs; send weather of under {} KiB",
                      kLogBytesKeptFromForecasts / MiB, kSmallForecastBytes / KiB));
    }

    // However late it is, since a later launch may have more ticks.
    if (ignition) {
      if (auto refusal = take_room_for_activation(*ignition, left)) return refusal;
    }
    model_ = model_with(input);
    room_ = left;
    return std::nullopt;
  }

  /// Returns why the input or one of its parts would be refused, and takes none of them.
  std::optional<CommandReply> rehearse(const Input& input, std::span<const std::string> parts) const {
    Vetting rehearsal(*model_, later_, room_, last_tick_, sandbox_, enclosures_);
    for (const std::string& part : parts) {
      if (auto refusal = rehearsal.take({input.tick, input.key, part})) return refusal;
    }
    return rehearsal.take(input);
  }

  /// A sandbox costs far more than a small input's trial. So this tries in one all that are about to be taken, in that
  /// order. If any fails there, each gets its own after all.
  void try_together(std::span<const Input> inputs) {
    std::vector<std::optional<Ignition>> ignitions(inputs.size());
    const auto try_all = [&] {
      const Sandbox none;
      Vetting inside(*model_, later_, room_, last_tick_, none, enclosures_);
      for (std::size_t at = 0; at < inputs.size(); ++at) {
        ignitions[at] = inside.try_safely(inputs[at]);
        inside.tried_ = {ignitions[at]};
        inside.take(inputs[at]);
      }
    };
    try {
      sandbox_(try_all, std::as_writable_bytes(std::span(ignitions)));
    } catch (const std::exception&) {
      return;
    }
    tried_.assign(ignitions.begin(), ignitions.end());
  }

  /// One that an earlier run has taken, and for which the room allows already.
  void inherit(const Input& input) { grid::add_input(*model_, input.json, input.tick); }
  void expect(std::span<const Input> later) { later_ = later; }

  std::unique_ptr<Kernel> take_model() { return std::move(model_); }
  const std::vector<Reservation>& reservations() const { return reservations_; }

 private:
  std::unique_ptr<Kernel> model_with(const Input& input) const {
    std::unique_ptr<Kernel> with = model_->clone();
    grid::add_input(*with, input.json, input.tick, Acceptance::offered);
    return with;
  }

  bool is_large_forecast(const Input& input) const {
    const Forecasting* const model = extras_of(*model_).forecasting;
    return model != nullptr && input.json.size() > kSmallForecastBytes &&
           model->is_forecast(Document::from_json("input", input.json).root());
  }

  std::optional<Ignition> try_safely(const Input& input) {
    std::optional<Ignition> ignition;
    if (!tried_.empty()) {
      ignition = tried_.front();
      tried_.pop_front();
      return ignition;
    }
    if (!sandbox_) return try_input(*model_, input, later_, room_, enclosures_);
    static_assert(std::is_trivially_copyable_v<decltype(ignition)>);
    sandbox_([&] { ignition = try_input(*model_, input, later_, room_, enclosures_); },
             std::as_writable_bytes(std::span(&ignition, 1)));
    return ignition;
  }

  static CommandReply conflict(std::string detail) {
    return {.outcome = Outcome::conflict, .detail = std::move(detail)};
  }

  static CommandReply too_large(const std::string& why) {
    return {.outcome = Outcome::invalid, .detail = why + "; make it smaller, or add workers"};
  }

  static std::optional<CommandReply> take_room_for_input(const Input& input, InputBudget& room) {
    // It frees far more than it takes.
    if (cancelled_place(input.key)) return std::nullopt;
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

  std::optional<CommandReply> take_room_for_activation(const Ignition& ignition, InputBudget& room) {
    const u64 bytes_each = grid::tile_bytes(model_->schema());
    const IgnitionSite& site = ignition.site;
    if (ignition.added_weight > room.free_bytes) {
      return too_large(fmt::format("in tick {} it ignites more than the {} cells for which the workers still have room",
                                   site.tick, (ignition.added_tiles - 1) * kTileSide * kTileSide));
    }
    const Tick tried_through = site.tick + 1;
    const u64 sent_bytes = ignition.load.sent_bytes;
    const u64 memo_bytes = ignition.load.memo_bytes;
    const u64 for_tiles = ignition.added_weight + memo_bytes;
    // A tile cannot be shared among workers.
    if (for_tiles > room.free_bytes ||
        (memo_bytes > 0 && memo_bytes / ignition.tiles * room.workers > room.capacity_bytes)) {
      return CommandReply{
          .outcome = Outcome::invalid,
          .detail = fmt::format("the tiles that it ignites in tick {} keep {} KiB of memos, for which the workers "
                                "have no room; make it smaller, or raise --worker-memory",
                                site.tick, memo_bytes / KiB)};
    }
    const u64 for_messages =
        MemoryBudget::message_load_bytes(for_tiles + ignition.held_weight, sent_bytes, sent_bytes, room.message_share);
    const u64 bytes = for_tiles + with_margin(for_messages);
    if (bytes > room.free_bytes) {
      return too_large(
          fmt::format("the cells that it ignites in tick {} send {} KiB of messages a tick, and with those it "
                      "takes {} KiB of the workers' capacity, of which {} KiB are free",
                      site.tick, sent_bytes / KiB, bytes / KiB, room.free_bytes / KiB));
    }
    const u64 grown_tiles = minus(site.most_tiles, ignition.tiles);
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
  std::span<const Input> later_;
  InputBudget room_;
  Tick last_tick_;
  const Sandbox& sandbox_;
  const Enclosures& enclosures_;
  Foresight foresee_;
  std::deque<std::optional<Ignition>> tried_;
  std::vector<Reservation> reservations_;
};

std::vector<std::optional<CommandReply>> take_all(Vetting& vetting, std::span<const Input> inputs,
                                                  const Enclosures& enclosures) {
  std::vector<std::optional<CommandReply>> refusals;
  for (const Input& input : inputs) {
    const auto enclosed = enclosures.find(input.key);
    const bool has_parts = enclosed != enclosures.end() && !enclosed->second.parts.empty();
    refusals.push_back(refusal_from(
        [&] { return has_parts ? vetting.rehearse(input, enclosed->second.parts) : vetting.take(input); }));
  }
  return refusals;
}

}  // namespace

std::optional<CommandReply> refusal_from(const std::function<std::optional<CommandReply>()>& attempt) try {
  return attempt();
} catch (const std::system_error& error) {
  return CommandReply{.outcome = Outcome::conflict,
                      .detail = fmt::format("the leader cannot try it: {}", error.what())};
} catch (const std::exception& error) {
  return CommandReply{.outcome = Outcome::invalid, .detail = error.what()};
}

std::optional<InputBudget> find_input_budget(const LeaderContext& context, std::span<const RangeLoad> known_load) {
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
                   .message_share = context.detector.message_share().value_or(kUsualMessageShare)};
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
  u64 reserved_bytes = 0;
  u64 maybe_twice_bytes = 0;
  for (const Reservation& reserved : context.metadata().reservations) {
    if (reserved.tick <= held_tick) continue;
    taken_bytes += reserved.bytes;
    reserved_bytes += reserved.bytes;
    if (reserved.tick <= stepped_tick) maybe_twice_bytes += reserved.bytes;
    growth_bytes += reserved.growth_bytes;
  }
  room.growth_bytes = minus(kMostGrowthFactor * room.capacity_bytes, taken_bytes + growth_bytes);
  room.workers = workers.size();
  const auto free_beside = [&](u64 bytes) { return partition::MemoryFit(double(bytes), workers).free_bytes(); };
  // Heartbeats are of different ticks, above all in a replay, so tiles may count as both held and reserved. A refusal
  // is final, so if that may be what takes most of the room, later heartbeats have to decide.
  if (maybe_twice_bytes > free_beside(taken_bytes)) return std::nullopt;
  // The messages' load is a generous estimate, so it shuts out no tiny input, nor one that is small beside the room
  // that the sealer finds. That room is not known until the workers have stepped, and have seen how much they send.
  const bool has_stepped = schedule.recorded() >= schedule.generation_first_tick();
  const u64 sampled_room = has_stepped ? free_beside(partition::total_of(known_load).bytes + reserved_bytes) : 0;
  const u64 small_bytes = std::min({free_beside(taken_bytes), room.capacity_bytes / kCapacityPerSmallInput,
                                    std::max(sampled_room / kSampledRoomPerSmallInput, kTinyInputBytes)});
  room.free_bytes = std::max(free_beside(taken_bytes + message_bytes), small_bytes);
  room.held = std::make_shared<const partition::LoadMap>(known_load);
  return room;
}

VettedBatch vet(const Kernel& model, std::span<const Input> inputs, const InputBudget& room, Tick last_tick,
                const Sandbox& sandbox, const Enclosures& enclosures, std::span<const Input> later) {
  const Foresight foresee = [&](const Kernel& so_far) {
    const auto whole = [&] {
      std::unique_ptr<Kernel> with = with_later(so_far, later);
      grid::require_weather_to_stand(model, later, so_far, later);
      return with;
    };
    if (sandbox)
      sandbox([&] { look_ahead(*whole(), inputs.front().tick, last_tick, room); }, {});
    else
      whole();
  };
  const bool has_parts = std::ranges::any_of(enclosures, [](const auto& one) { return !one.second.parts.empty(); });
  // Looking ahead is costly, so it is tried for each input only once it has failed for them all together.
  for (bool seeks_culprit = false;; seeks_culprit = true) {
    Vetting vetting(model, later, room, last_tick, sandbox, enclosures, seeks_culprit ? foresee : Foresight{});
    if (sandbox && !seeks_culprit && inputs.size() > 1 && !has_parts) vetting.try_together(inputs);
    VettedBatch batch{.refusals = take_all(vetting, inputs, enclosures)};
    if (std::ranges::all_of(batch.refusals, &std::optional<CommandReply>::has_value)) return batch;

    batch.model_so_far = vetting.take_model();
    try {
      if (!seeks_culprit) foresee(*batch.model_so_far);
    } catch (const std::exception&) {
      continue;
    }
    std::unique_ptr<Kernel> newest = with_later(*batch.model_so_far, later);
    batch.activations = look_ahead(*newest, inputs.front().tick, last_tick, room);
    batch.reservations = vetting.reservations();
    batch.model = std::move(newest);
    return batch;
  }
}

InputBudget input_budget_of(MemoryBudget worker, u32 workers, std::span<const Input> inputs,
                            std::span<const RangeLoad> grid) {
  const InputWeight weight = PlannedInputScale().weigh(inputs);
  worker.set_aside_for_inputs(weight.memory_bytes);
  u64 grid_bytes = 0;
  for (const RangeLoad& piece : grid) grid_bytes += piece.bytes;
  const u64 each_bytes = worker.capacity_bytes();
  const std::vector capacities(workers, partition::WorkerCapacity{.capacity_bytes = each_bytes});
  const u64 beside_tiles = most_input_memory(weight.memory_bytes, minus(each_bytes, grid_bytes / workers));
  return {.log_bytes = minus(kMostInputLogBytes, weight.log_bytes),
          .input_memory_bytes = weight.memory_bytes,
          .most_input_memory_bytes = std::min(worker.most_input_bytes(), beside_tiles),
          .capacity_bytes = workers * each_bytes,
          .free_bytes = partition::MemoryFit(double(grid_bytes), capacities).free_bytes(),
          .workers = workers,
          .growth_bytes = minus(kMostGrowthFactor * workers * each_bytes, grid_bytes),
          .held = std::make_shared<const partition::LoadMap>(grid)};
}

void vet_planned(const Kernel& bare, std::span<const Input> inputs, const std::vector<bool>& is_new,
                 const InputBudget& room) {
  // A later launch may have more ticks.
  constexpr Tick kLastTick = std::numeric_limits<std::int32_t>::max();
  const Sandbox none;
  const Enclosures no_enclosures;
  Vetting vetting(bare, {}, room, kLastTick, none, no_enclosures);
  std::optional<Tick> first_new;
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    if (!is_new[n]) {
      vetting.inherit(inputs[n]);
      continue;
    }
    if (!first_new) first_new = inputs[n].tick;
    vetting.expect(inputs.subspan(n + 1));
    if (const auto refusal = take_all(vetting, inputs.subspan(n, 1), no_enclosures).front())
      throw UserError(fmt::format("the input of tick {}: {}", inputs[n].tick, refusal->detail));
  }
  if (first_new) look_ahead(*vetting.take_model(), *first_new, kLastTick, room);
}

}  // namespace tickgrid::protocol
