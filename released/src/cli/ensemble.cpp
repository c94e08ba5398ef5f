// tickgrid ensemble: one fire many times over, with other winds, moistures and seeds, in this process.
#include <fmt/format.h>

#include <atomic>
#include <future>
#include <sstream>

#include "base/toml.hpp"
#include "cli/run_sources.hpp"
#include "data/ensemble_cells.hpp"
#include "data/progress.hpp"
#include "data/start.hpp"
#include "http/views.hpp"
#include "os/resources.hpp"
#include "tickgrid/extras.hpp"
#include "tickgrid/random.hpp"

namespace tickgrid::cli {
namespace {

struct Member {
  u32 seed = 0;
  double wind_factor = 1;
  double wind_turn_deg = 0;
  double moisture_factor = 1;
  double area_ha = 0;
};

/// The middles of `count` equal parts of -1 to 1, in a random order.
std::vector<double> strata(u32 count, Random& random) {
  std::vector<double> middles;
  for (u32 n = 0; n < count; ++n) {
    middles.push_back(double(2 * n + 1) / count - 1);
    std::swap(middles.back(), middles[random.bits() % middles.size()]);
  }
  return middles;
}

/// A Latin hypercube, so that even a few members cover each range evenly.
std::vector<Member> draw_members(const EnsembleArguments& arguments) {
  Random random(arguments.seed, {}, 0);
  const std::vector<double> winds = strata(arguments.members, random);
  const std::vector<double> turns = strata(arguments.members, random);
  const std::vector<double> moistures = strata(arguments.members, random);
  std::vector<Member> members(arguments.members);
  for (u32 n = 0; n < arguments.members; ++n) {
    members[n] = {.seed = u32(random.bits()),
                  .wind_factor = 1 + winds[n] * arguments.wind_percent / 100,
                  .wind_turn_deg = turns[n] * arguments.wind_degrees,
                  .moisture_factor = 1 + moistures[n] * arguments.moisture_percent / 100};
  }
  return members;
}

/// The scenario with that member's table `variation`. It reads no file again.
Scenario varied(const Scenario& scenario, const Member& member, Tick from, Tick ticks, scenario::Models models) {
  toml::table root = toml::parse(scenario.text);
  const toml::table variation{{"from_tick", from},
                              {"seed", i64{member.seed}},
                              {"wind_factor", member.wind_factor},
                              {"wind_turn_deg", member.wind_turn_deg},
                              {"moisture_factor", member.moisture_factor}};
  if (!root[scenario.model].as_table()->insert("variation", variation).second)
    throw UserError("the scenario has a `variation` already; take that out, since each member gets its own");
  std::ostringstream text;
  text << root;
  const std::string source = fmt::format("the member with {:.2f} times the wind and {:.2f} times the moisture",
                                         member.wind_factor, member.moisture_factor);
  return grid::read_scenario(
      source, text.str(), models, [&](const std::string& path) { return scenario.files.at(path); },
      [&](const Import&, const std::string&) { return scenario.kernel->imported->files(); }, {}, Acceptance::offered,
      ticks);
}

/// Calls work(n) for each n below `count`, on that many threads. After a failure it begins no more.
void in_parallel(u32 count, u32 threads, const std::function<void(u32)>& work) {
  std::atomic<u32> next = 0;
  const auto take_turns = [&] {
    try {
      for (u32 n = next++; n < count; n = next++) work(n);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> running(threads);
  for (std::future<void>& thread : running) thread = std::async(std::launch::async, take_turns);
  for (std::future<void>& thread : running) thread.get();
}

std::string table_of(std::span<const Member> members) {
  std::string table = "seed,wind_factor,wind_turn_deg,moisture_factor,area_ha\n";
  for (const auto& [seed, wind_factor, wind_turn_deg, moisture_factor, area_ha] : members)
    table += fmt::format("{},{},{},{},{:.2f}\n", seed, wind_factor, wind_turn_deg, moisture_factor, area_ha);
  return table;
}

}  // namespace

int run(const EnsembleArguments& arguments, scenario::Models models) {
  prepare_for_background_work();
  const data::Start start = data::Start::read(arguments.start, {}, arguments.ticks, models);
  const auto beginning = start.offered.value_or(cluster::OfferedBeginning{}).beginning;
  const Tick first = beginning.checkpoint ? beginning.checkpoint->tick + 1 : 0;
  const Tick ticks = cluster::ticks_to_run(start.scenario, arguments.ticks);
  if (first == ticks)
    throw UserError(fmt::format("the snapshot is of tick {}, which is the last; raise `ticks` or --ticks", first - 1));

  data::EnsembleCells cells(start.scenario);
  std::vector<Member> members = draw_members(arguments);
  const u32 cores = arguments.threads.value_or(os::usable_cores());
  const u32 at_once = std::min(cores, arguments.members);
  // The model may refuse a member's weather, which must not take until that member's turn.
  in_parallel(arguments.members, at_once, [&](u32 n) {
    const std::unique_ptr<Kernel> model = varied(start.scenario, members[n], first, ticks, models).kernel->clone();
    for (const protocol::Input& input : beginning.founding.planned_inputs)
      grid::add_input(*model, input.json, input.tick, input.tick < first ? Acceptance::accepted : Acceptance::offered);
    if (const Varying* const varying = extras_of(*model).varying) varying->check_variation();
  });
  os::create_output_folder(arguments.out);
  cells.require_no_export_in(arguments.out);

  data::Progress progress(fmt::format("running {} members", arguments.members), arguments.members * (ticks - first));
  in_parallel(arguments.members, at_once, [&](u32 n) {
    data::Replay member(varied(start.scenario, members[n], first, ticks, models), beginning.founding.planned_inputs,
                        cores / at_once);
    if (beginning.checkpoint) member.load(*start.snapshot, *beginning.checkpoint);
    for (; member.tick() + 1 < ticks; progress.add(1)) member.step();
    members[n].area_ha = cells.add(member);
  });

  const Description description = start.scenario.kernel->describe();
  cells.write(http::model_json(start.scenario, description, {.last_tick = ticks - 1}), ticks - 1, table_of(members),
              arguments.out);
  std::ranges::sort(members, {}, &Member::area_ha);
  fmt::print("wrote tick {} of {} members to {}; they burn from {:.0f} to {:.0f} ha\n", ticks - 1, members.size(),
             arguments.out.string(), members.front().area_ha, members.back().area_ha);
  return 0;
}

}  // namespace tickgrid::cli
