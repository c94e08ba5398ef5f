// The model code that a leader runs as jobs: vetting inputs, and looking ahead for activations.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bundled.hpp"
#include "grid/model/activation.hpp"
#include "grid/model/activation_trial.hpp"
#include "grid/step/shard_stepper.hpp"
#include "grid/tiles/tiles.hpp"
#include "protocol/coordinator/commands/vetting.hpp"
#include "protocol/memory/inputs.hpp"
#include "tickgrid/model.hpp"

namespace tickgrid::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Outcome = CommandReply::Outcome;

constexpr u64 kAmpleBytes = 1024 * MiB;
constexpr Tick kLastTick = 999'999;

std::shared_ptr<const Kernel> hotspot(u32 ember_rate = 0, u32 ember_reach = 0) {
  const std::string text =
      fmt::format("model = 'hotspot'\nseed = 1\nticks = 1000000\nhotspot = {{ ember_rate = {}, ember_reach = {} }}",
                  ember_rate, ember_reach);
  return grid::read_scenario("test", text, models::bundled(), {}).kernel;
}

/// A spot on the corner of four tiles, which it activates `delay` ticks later.
Input four_tiles(int place, Tick delay = 0) {
  return {10, "key", fmt::format(R"({{"spot":{{"rounds":1,"keys":[[{},{},640,9,0]]}}}})", delay, 640 * (place + 1))};
}

/// With four in each block.
InputBudget room_for_tiles(u64 tiles) {
  const u64 bytes = tiles * (grid::tile_bytes(hotspot()->schema()) + grid::Tiles::kTileWeight) +
                    tiles / 4 * grid::Tiles::kBlockWeight;
  return {.log_bytes = MiB,
          .most_input_memory_bytes = kAmpleBytes,
          .capacity_bytes = kAmpleBytes,
          .free_bytes = bytes,
          .workers = 2};
}

std::vector<Outcome> outcomes(const VettedBatch& batch) {
  std::vector<Outcome> all;
  for (const auto& refusal : batch.refusals) all.push_back(refusal ? refusal->outcome : Outcome::done);
  return all;
}

TEST(Vetting, EachActivationTakesFromWhatThoseBeforeItLeaveHoweverLateItIs) {
  const std::array inputs{four_tiles(0, 500'000), four_tiles(1), four_tiles(2, 7), four_tiles(1),
                          four_tiles(3, kLastTick)};
  const VettedBatch batch = vet(*hotspot(), inputs, room_for_tiles(11), kLastTick);
  // The fourth activates no tile that the second does not, and the fifth comes after the run's end.
  EXPECT_THAT(outcomes(batch),
              ElementsAre(Outcome::done, Outcome::done, Outcome::invalid, Outcome::done, Outcome::invalid));
  ASSERT_EQ(batch.reservations.size(), 2);
  EXPECT_EQ(batch.reservations[0].tick, 500'010);
  EXPECT_EQ(batch.reservations[0].bytes, room_for_tiles(4).free_bytes);
  EXPECT_EQ(batch.activations.at(10).count, 4);
  EXPECT_EQ(batch.activations.at(17).count, 0) << "a refused input has stayed in the model";
}

TEST(Vetting, LargeForecastsLeaveTheEndOfTheLogToOtherInputs) {
  constexpr const char* kScenario = R"(model = "wildfire"
seed = 1
ticks = 100
[wildfire]
tick_s = 10
landscape = { generate = "uniform", fuel = 102, side_m = 3000 }
weather = { wind_m_s = 0, wind_from_deg = 0, m1_pct = 4, m10_pct = 5, m100_pct = 6, mherb_pct = 30, mwoody_pct = 60 })";
  const auto fire = grid::read_scenario("test", kScenario, models::bundled(), {}).kernel;
  const std::string forecast = R"({"kind":"forecast","bands":[{"wind_m_s":3,"wind_from_deg":0}]})";
  const std::string padding(5000, ' ');
  const std::array inputs{Input{10, "a", forecast + padding}, Input{10, "b", forecast + padding},
                          Input{10, "c", forecast}, Input{10, "d", R"({"kind":"lift_wind"})" + padding}};
  InputBudget room = room_for_tiles(1000);
  room.log_bytes = 3 * MiB + 8000;
  EXPECT_THAT(outcomes(vet(*fire, inputs, room, 99)),
              ElementsAre(Outcome::done, Outcome::conflict, Outcome::done, Outcome::done));
}

/// An input lights the first tile, which keeps a memo as large as it says. The step fails on a second.
struct Hoard {
  static constexpr std::string_view name = "hoard";
  struct Cells {
    Plane<u32> unused;
  };
  static constexpr std::tuple fields{Field{"unused", &Cells::unused}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr TileSize tile_size = TileSize::varying;
  static constexpr std::array totals{Total{"nothing"}};
  static constexpr std::array omits{Optional::habitable, Optional::pages, Optional::describe};

  explicit Hoard(const Setup& /*setup*/) {}
  bool ignites(Square square, Tick tick) const { return inputs > 0 && tick == 10 && square.x == 0 && square.y == 0; }
  void add_input(const Settings& input, Tick tick) {
    if (std::exchange(latest, tick) > tick) throw UserError("the ticks must rise");
    if (memo_bytes > 0) throw UserError("there is a hoard already");
    memo_bytes = std::size_t(input["mib"].number(0, 64)) * MiB;
    inputs += tick <= 11 ? 1 : 0;
  }
  void step(Tile<Hoard>& tile) const {
    if (inputs > 1) throw std::runtime_error("two hoards in one tile");
    tile.active()[0] = 1;
    tile.keep<u8>(std::vector<u8>(memo_bytes));
  }

  u64 inputs = 0;
  Tick latest = 0;
  std::size_t memo_bytes = 0;
};

std::shared_ptr<const Kernel> hoard() {
  return grid::read_scenario("test", "model = 'hoard'\nseed = 1\nticks = 99\n[hoard]", std::array{model<Hoard>()}, {})
      .kernel;
}

TEST(Vetting, ATrialHasTheEarlierInputsOfItsTick) {
  const InputBudget room = room_for_tiles(100);
  const std::vector inputs(2, Input{10, "key", R"({"mib":0})"});
  EXPECT_THAT(outcomes(vet(*hoard(), inputs, room, kLastTick)), ElementsAre(Outcome::done, Outcome::invalid));
}

TEST(Vetting, ALiveInputComesBeforeThoseThatArePlannedForLater) {
  const std::array planned{Input{50, "planned", R"({"mib":0})"}};
  const std::array inputs{Input{10, "a", R"({"mib":1})"}, Input{10, "b", R"({"mib":0})"}};
  const VettedBatch batch = vet(*hoard(), inputs, room_for_tiles(1000), kLastTick, {}, {}, planned);
  ASSERT_THAT(outcomes(batch), ElementsAre(Outcome::invalid, Outcome::done));
  EXPECT_THAT(batch.refusals[0]->detail, HasSubstr("planned for tick 50"));
}

TEST(Vetting, ATrialHasTheInputsThatArePlannedForItsTicks) {
  const std::array planned{Input{11, "planned", R"({"mib":0})"}};
  const std::array inputs{Input{10, "a", R"({"mib":0})"}};
  EXPECT_THAT(outcomes(vet(*hoard(), inputs, room_for_tiles(1000), kLastTick, {}, {}, planned)),
              ElementsAre(Outcome::invalid));
}

TEST(Vetting, AMemoMustFitInTheFreeRoomAndInOneWorker) {
  const auto outcome_with = [](u64 free_bytes, u64 workers) {
    InputBudget room = room_for_tiles(0);
    room.free_bytes = free_bytes;
    room.workers = workers;
    return outcomes(vet(*hoard(), std::array{Input{10, "key", R"({"mib":4})"}}, room, kLastTick))[0];
  };
  EXPECT_EQ(outcome_with(10 * MiB, 2), Outcome::done);
  EXPECT_EQ(outcome_with(3 * MiB, 2), Outcome::invalid);
  EXPECT_EQ(outcome_with(10 * MiB, kAmpleBytes / (3 * MiB)), Outcome::invalid);
}

constexpr u32 kEveryCell = 65536;

Input disc(u32 radius) {
  return {10, "key", fmt::format(R"({{"spot":{{"rounds":1,"keys":[[0,64000,64000,{},0]]}}}})", radius)};
}

TEST(Vetting, TilesInBlocksOfTheirOwnNeedMoreRoom) {
  // The first lies on the corner of four blocks.
  const std::array inputs{disc(9), four_tiles(0)};
  EXPECT_THAT(outcomes(vet(*hotspot(), inputs, room_for_tiles(4), kLastTick)),
              ElementsAre(Outcome::invalid, Outcome::done));
}

TEST(Vetting, AnIgnitionBeyondTheEndOfThisLaunchNeedsRoomToo) {
  const std::array inputs{four_tiles(0, 500), four_tiles(1, 500)};
  EXPECT_THAT(outcomes(vet(*hotspot(), inputs, room_for_tiles(5), 100)), ElementsAre(Outcome::done, Outcome::invalid));
}

TEST(Vetting, AnInputIsWeighedAtItsLargest) {
  const auto spot = [](std::string_view later_key) {
    return Input{10, "key", fmt::format(R"({{"spot":{{"rounds":1,"keys":[[0,5000000,5000000,5,0],{}]}}}})", later_key)};
  };
  InputBudget room = room_for_tiles(100);
  room.growth_bytes = room_for_tiles(1600).free_bytes;
  const std::array inputs{
      spot("[1,5000000,5000000,1000000,0]"),           // a vast disc
      spot("[1,5000000,5000000,100000,99999]"),        // few cells in many tiles
      spot("[900000,5000000,5000000,100000,100000]"),  // a vast ring that has gone out by its last key
      spot("[2000000000,5000000,5000000,1000000,0]"),  // vast only in a run with more ticks
      spot("[50,5000000,5000000,1000,0]"),             // about 830 tiles
      spot("[50,5000000,5000000,1000,0]")};
  const VettedBatch batch = vet(*hotspot(), inputs, room, kLastTick);
  EXPECT_THAT(outcomes(batch), ElementsAre(Outcome::invalid, Outcome::invalid, Outcome::invalid, Outcome::invalid,
                                           Outcome::done, Outcome::invalid));
  ASSERT_FALSE(batch.reservations.empty());
  EXPECT_NEAR(double(batch.reservations.back().growth_bytes) / double(grid::tile_bytes(hotspot()->schema())), 830, 20);
}

TEST(Vetting, AnActivationNeedsRoomForTheMessagesThatItSendsAtOnce) {
  // The disc has about 830 tiles. An ember from every cell is nearly as many bytes as those.
  const std::array inputs{disc(1000)};
  EXPECT_THAT(outcomes(vet(*hotspot(), inputs, room_for_tiles(900), kLastTick)), ElementsAre(Outcome::done));
  const VettedBatch refused = vet(*hotspot(kEveryCell), inputs, room_for_tiles(2500), kLastTick);
  ASSERT_THAT(outcomes(refused), ElementsAre(Outcome::invalid));
  EXPECT_THAT(refused.refusals[0].value_or(CommandReply{}).detail, HasSubstr("messages"));

  const VettedBatch taken = vet(*hotspot(kEveryCell), inputs, room_for_tiles(5000), kLastTick);
  ASSERT_EQ(taken.reservations.size(), 2);
  EXPECT_EQ(taken.reservations[0].tick + 1, taken.reservations[1].tick) << "the tiles count twice in their first tick";
  EXPECT_GT(taken.reservations[0].bytes + taken.reservations[1].bytes, room_for_tiles(2500).free_bytes);
}

TEST(Vetting, AnIgnitionNeedsRoomForEmbersThatScatterOnlyInItsSecondTick) {
  // In its first tick, all of a hotspot's embers fly the same way.
  const auto outcome = [](u32 ember_reach) {
    return outcomes(vet(*hotspot(6000, ember_reach), std::array{disc(1000)}, room_for_tiles(2000), kLastTick));
  };
  EXPECT_THAT(outcome(100), ElementsAre(Outcome::done));
  EXPECT_THAT(outcome(30'000), ElementsAre(Outcome::invalid));
}

TEST(Vetting, MoreCellsInTilesThatActivateAnywayNeedRoomForTheirMessages) {
  // Both discs lie in the same four tiles, and the third adds no cell to the second.
  const std::array inputs{disc(2), disc(60), disc(60)};
  EXPECT_THAT(outcomes(vet(*hotspot(kEveryCell), inputs, room_for_tiles(5), kLastTick)),
              ElementsAre(Outcome::done, Outcome::invalid, Outcome::invalid));
  EXPECT_EQ(vet(*hotspot(kEveryCell), inputs, room_for_tiles(100), kLastTick).reservations.size(), 2);
}

TEST(Vetting, ASampleOfTheTilesGivesNearlyTheMessagesOfAll) {
  const std::shared_ptr<Kernel> model = hotspot(kEveryCell)->clone();
  grid::add_input(*model, disc(2000).json, 10);
  const auto stepper = grid::ShardStepper::create(grid::Shard::create(model->schema(), 1));
  const double sent_bytes = double(grid::step_and_wait(*stepper, {.tick = 10, .model = model}).outcome.sent_bytes);
  const u64 estimate =
      grid::estimate_load(*model, 10, 10, grid::activating_tiles(*model, 10, {&grid::kAllKeys, 1})).sent_bytes;
  EXPECT_NEAR(double(estimate), sent_bytes, 0.05 * sent_bytes);
}

TEST(Vetting, AnInputNeedsRoomInTheLogAndInEveryWorker) {
  const std::array inputs{four_tiles(0), four_tiles(0)};
  const auto second_refusal = [&](const InputBudget& room) {
    const VettedBatch batch = vet(*hotspot(), inputs, room, kLastTick);
    EXPECT_THAT(outcomes(batch), ElementsAre(Outcome::done, Outcome::conflict));
    return batch.refusals[1].value_or(CommandReply{}).detail;
  };
  InputBudget short_log = room_for_tiles(4);
  short_log.log_bytes = 2 * logged_bytes(inputs[0]) - 1;
  EXPECT_THAT(second_refusal(short_log), HasSubstr("input log is full"));

  InputBudget small_worker = room_for_tiles(4);
  small_worker.most_input_memory_bytes = 2 * input_memory_bytes(inputs[0]) - 1;
  EXPECT_THAT(second_refusal(small_worker), HasSubstr("--worker-memory"));

  // The second would take memory that the first one's tiles will need.
  InputBudget promised = room_for_tiles(4);
  promised.input_memory_bytes = kInputBytesInHeadroom - input_memory_bytes(inputs[0]);
  EXPECT_THAT(second_refusal(promised), HasSubstr("--worker-memory"));
}

/// One tile activates in every tick. It counts how often it is asked.
struct Spring {
  static constexpr std::string_view name = "spring";
  struct Cells {
    Plane<u8> water;
  };
  static constexpr std::tuple fields{Field{"water", &Cells::water}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::pages, Optional::describe};
  static inline int questions = 0;

  explicit Spring(const Setup& /*setup*/) {}
  static void add_input(const Settings& /*input*/, Tick /*tick*/) {}
  static bool ignites(Square square, Tick /*tick*/) { return ++questions > 0 && square.x == 0 && square.y == 0; }
  static void step(Tile<Spring>& /*tile*/) {}
};

TEST(Vetting, ItsCostDoesNotDependOnTheLengthOfTheRun) {
  const std::array models{model<Spring>()};
  const Scenario scenario =
      grid::read_scenario("test", "model = 'spring'\nseed = 1\nticks = 9\nspring = {}", models, {});
  const auto questions_for = [&](Tick last_tick) {
    Spring::questions = 0;
    const VettedBatch batch = vet(*scenario.kernel, std::array{Input{10, "key", "{}"}}, room_for_tiles(0), last_tick);
    EXPECT_THAT(outcomes(batch), ElementsAre(Outcome::done)) << "the input is blamed for the scenario's tile";
    return Spring::questions;
  };
  EXPECT_EQ(questions_for(kLastTick), questions_for(1000));
}

/// An input ignites a rectangle of so many tiles. It counts how often it is asked.
struct Flood {
  static constexpr std::string_view name = "flood";
  struct Cells {
    Plane<u8> water;
  };
  static constexpr std::tuple fields{Field{"water", &Cells::water}};
  static constexpr Neighbourhood neighbourhood = Neighbourhood::four;
  static constexpr std::array totals{Total{"cells"}};
  static constexpr std::array omits{Optional::habitable, Optional::pages, Optional::describe};
  static inline u64 questions = 0;

  explicit Flood(const Setup& /*setup*/) {}
  IgnitionSite add_input(const Settings& input, Tick tick) {
    width = kTileSide * input["across"].integer(1, kMapSide / kTileSide);
    height = kTileSide * input["down"].integer(1, kMapSide / kTileSide);
    return {tick, Bounds::of({0, 0, kMapSide})};
  }
  bool ignites(Square square, Tick tick) const {
    return ++questions > 0 && tick == 10 && square.x < width && square.y < height;
  }
  static void step(Tile<Flood>& /*tile*/) {}

  i64 width = 0;
  i64 height = 0;
};

TEST(Vetting, AnInputThatIsFarTooLargeIsRefusedWithoutCountingAllThatWouldFit) {
  constexpr u64 kTilesWithRoom = 250'000;
  const std::array models{model<Flood>()};
  const Scenario scenario = grid::read_scenario("test", "model = 'flood'\nseed = 1\nticks = 9\nflood = {}", models, {});
  InputBudget room = room_for_tiles(0);
  room.free_bytes = kTilesWithRoom * (grid::tile_bytes(scenario.kernel->schema()) + grid::Tiles::kTileWeight);
  const auto outcome_of = [&](u64 across, u64 down) {
    Flood::questions = 0;
    const Input input{10, "key", fmt::format(R"({{"across":{},"down":{}}})", across, down)};
    return outcomes(vet(*scenario.kernel, std::array{input}, room, kLastTick)).at(0);
  };
  for (const auto& [across, down] : {std::pair{5000, 5000}, std::pair{9'000'000, 1}}) {
    EXPECT_EQ(outcome_of(across, down), Outcome::invalid);
    EXPECT_LT(Flood::questions, kTilesWithRoom / 5) << across;
  }
  EXPECT_EQ(outcome_of(510, 510), Outcome::invalid);
  EXPECT_EQ(outcome_of(490, 490), Outcome::done);
  EXPECT_EQ(outcome_of(200'000, 1), Outcome::done);
}

TEST(ActivationLookahead, AJobThatBeganBeforeAnInputSaysNothingOfTheTicksFromThatInputOn) {
  Effects effects;
  ActivationLookahead lookahead(effects, 20, kLastTick);
  const auto finish_job = [&] {
    const JobRequest request = std::exchange(effects.jobs, {}).at(0);
    JobOutput output{request.id, run_inline(request.job).at(0)};
    lookahead.handle(output);
    lookahead.handle(JobDone{request.id});
  };
  EXPECT_FALSE(lookahead.at(5, hotspot(), kAmpleBytes));
  EXPECT_EQ(lookahead.awaited(), 5);

  const std::shared_ptr<Kernel> newer = hotspot()->clone();
  grid::add_input(*newer, four_tiles(0, 3).json, 10);
  lookahead.revise(find_activations(*newer, 10, 1, kAmpleBytes));
  finish_job();
  EXPECT_THAT(lookahead.at(9, newer, kAmpleBytes), testing::Pointee(testing::Field(&ActivatedTiles::count, 0)));
  EXPECT_FALSE(lookahead.at(13, newer, kAmpleBytes));
  finish_job();
  EXPECT_THAT(lookahead.at(13, newer, kAmpleBytes), testing::Pointee(testing::Field(&ActivatedTiles::count, 4)));
}

TEST(Burst, SharesItsSandboxesAndGetsTheSameAnswers) {
  std::vector<Input> inputs;
  for (int place = 0; place < 20; ++place) inputs.push_back(four_tiles(place));
  int sandboxes = 0;
  const Sandbox counted = [&](const std::function<void()>& work, std::span<std::byte>) {
    ++sandboxes;
    work();
  };
  const auto answers = [&](const Sandbox& sandbox) {
    return outcomes(vet(*hotspot(), inputs, room_for_tiles(50), kLastTick, sandbox));
  };
  EXPECT_EQ(answers(counted), answers({}));
  EXPECT_EQ(sandboxes, 2);
  inputs[3].json = "{}";
  EXPECT_EQ(answers(counted), answers({}));
}

}  // namespace
}  // namespace tickgrid::protocol
