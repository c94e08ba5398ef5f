#include "data/amendments/amended_run.hpp"

#include <fmt/format.h>

#include "data/start.hpp"
#include "grid/model/weather.hpp"
#include "os/build.hpp"
#include "os/forked_call.hpp"
#include "protocol/coordinator/commands/vetting.hpp"

namespace tickgrid::data {
namespace {

/// A client that has missed more amendments than this takes the run for a stranger.
constexpr std::size_t kMostSuperseded = 64;
/// A cluster's next workers are not known. What does not fit in these is surely a mistake.
constexpr cluster::WorkersNote kAmpleWorkers{.count = 64, .threads = 1, .memory_bytes = 64 * 1024 * MiB};

std::vector<protocol::Superseded> superseded_by(const protocol::Excerpt& run) {
  return run.origin.value_or(protocol::Origin{}).superseded;
}

InputOrder amended_inputs(const Scenario& scenario, const protocol::Excerpt& run, const Amendment& amendment,
                          Acceptance acceptance) {
  const std::vector<protocol::Superseded> earlier = superseded_by(run);
  InputOrder order(run.inputs, earlier.empty() ? std::vector<protocol::Vacancy>{} : earlier.back().vacancies);
  for (const protocol::Input& input : amendment.dropped) {
    if (!order.drop(input))
      throw std::runtime_error(fmt::format("the run no longer has the input of tick {}", input.tick));
  }
  const cluster::StartArguments arguments{.inputs = amendment.name_of_added, .inputs_text = amendment.added};
  add_further_inputs(scenario, arguments, acceptance, kNoTick, {}, order);
  if (acceptance == Acceptance::offered)
    grid::require_weather_to_stand(*scenario.kernel, run.inputs, *scenario.kernel, order.inputs());
  return order;
}

/// Otherwise the ticks before the first change could come out differently too.
void require_one_model(const protocol::Excerpt& excerpt, Tick past) {
  if (!excerpt.builds.empty() && excerpt.builds.back().id != os::build_id()) {
    throw UserError(fmt::format("the run is computed by build {}; amend it with that, or upgrade it first",
                                excerpt.builds.back().id));
  }
  // The last has computed all the later ticks, even if an earlier one began after it.
  const auto forced = std::ranges::find(excerpt.builds.rbegin(), excerpt.builds.rend(), protocol::Build::Basis::forced,
                                        &protocol::Build::basis);
  if (forced != excerpt.builds.rend() && forced->first_tick > past + 1) {
    throw UserError(
        fmt::format("the replay would begin before tick {}, from which the run was forced to go on with another "
                    "model; send the correction as a live input",
                    forced->first_tick));
  }
}

/// Where the new run parts from the old one.
struct Fork {
  Tick first_changed_tick = 0;
  std::optional<protocol::Manifest> checkpoint;

  Tick tick() const { return checkpoint ? checkpoint->tick : kNoTick; }
};

Fork find_fork(RunSource& source, const protocol::Excerpt& run, const InputOrder& order) {
  const std::optional<Tick> first_changed = first_difference(run.inputs, order.inputs());
  if (!first_changed) throw UserError("the amendment changes nothing: the run has just those inputs already");
  Fork fork{*first_changed, *first_changed > 0 ? source.excerpt(*first_changed - 1).checkpoint : std::nullopt};
  require_one_model(run, fork.tick());
  // Clients may hold ticks that an alarm has withdrawn, and the new run's builds will not tell of those after the fork.
  for (const protocol::Build& build : run.builds) {
    if (build.basis == protocol::Build::Basis::recomputed && build.first_tick > fork.tick())
      fork.first_changed_tick = std::min(fork.first_changed_tick, build.first_tick);
  }
  return fork;
}

protocol::Superseded as_superseded(const protocol::Excerpt& run, const Amendment& amendment, const InputOrder& order,
                                   Tick first_changed) {
  const std::vector<protocol::Superseded> earlier = superseded_by(run);
  // It may not have caught up with the one before yet.
  protocol::Superseded own = earlier.empty() ? protocol::Superseded{} : earlier.back();
  if (earlier.empty() && run.origin) own.branched_from = run.origin->tick;
  own.last_tick = std::max({own.last_tick, run.highest_tick, run.last_possible_tick});
  // A snapshot's run may have gone further, and its successor may bind a live input to any later tick.
  const Tick first = std::min(first_changed, own.last_tick + 1);
  // An amended snapshot may be amended again.
  own.first_changed_tick = own.run == run.run ? std::min(first_changed, own.first_changed_tick) : first;
  own.run = run.run;
  own.amendment = amendment.hash;
  own.vacancies = order.vacancies();
  return own;
}

std::vector<protocol::Superseded> followed_by(const protocol::Superseded& own, std::vector<protocol::Superseded> all) {
  if (!all.empty()) all.back().vacancies.clear();
  if (!all.empty() && all.back().run == own.run) all.pop_back();
  if (all.size() == kMostSuperseded) all.erase(all.begin());
  all.push_back(own);
  return all;
}

/// Its UserErrors name the file themselves, unlike a crash.
void in_sandbox(const Amendment& amendment, const std::function<void()>& work) try {
  os::call_in_fork(work, {});
} catch (const std::system_error&) {
  throw;
} catch (const std::runtime_error& error) {
  const bool is_named = std::string_view(error.what()).starts_with(amendment.name_of_added + ':');
  throw UserError(is_named ? error.what() : fmt::format("{}: {}", amendment.name_of_added, error.what()));
}

void try_added_inputs(const Scenario& scenario, const InputOrder& order, const cluster::WorkersNote& workers,
                      const protocol::Manifest& grid) {
  const std::vector<protocol::Input> inputs = order.inputs();
  std::vector<protocol::Input> inherited;
  std::vector<bool> is_new;
  for (const std::optional<std::size_t>& line : order.lines()) {
    if (!line) inherited.push_back(inputs[is_new.size()]);
    is_new.push_back(line.has_value());
  }
  std::vector<RangeLoad> load;
  for (const protocol::CheckpointChunk& chunk : grid.chunks) std::ranges::copy(chunk.load, std::back_inserter(load));
  const protocol::MemoryBudget each(workers.memory_bytes, workers.threads);
  protocol::vet_planned(*scenario.kernel, inputs, is_new,
                        protocol::input_budget_of(each, workers.count, inherited, load));
}

}  // namespace

void vet(RunSource& run, const Amendment& amendment, std::optional<cluster::WorkersNote> workers) {
  const Scenario& scenario = run.scenario();
  const protocol::Excerpt old = run.excerpt(0);
  in_sandbox(amendment, [&] { amended_inputs(scenario, old, amendment, Acceptance::offered); });
  const InputOrder order = amended_inputs(scenario, old, amendment, Acceptance::accepted);
  const Fork fork = find_fork(run, old, order);
  if (amendment.added.empty()) return;
  // The new run grows at least as large as the old one is, unless what made that so is dropped. Only a
  // reader that asks for kAnyTick itself finds the source wanting if the saved tick is not whole.
  const auto grid = amendment.dropped.empty() ? run.excerpt(protocol::kAnyTick - 1).checkpoint : fork.checkpoint;
  in_sandbox(amendment, [&] {
    try_added_inputs(scenario, order, workers.value_or(kAmpleWorkers), grid.value_or(protocol::Manifest{}));
  });
  weigh_added_inputs(scenario, &run, fork.checkpoint, amendment.name_of_added, order);
}

AmendedRun::AmendedRun(RunSource& run, const Amendment& amendment, u64 free_bytes)
    : run_(run), excerpt_(run.excerpt(0)) {
  const InputOrder order = amended_inputs(scenario(), excerpt_, amendment, Acceptance::accepted);
  const Fork fork = find_fork(run, excerpt_, order);
  // The other half is for the new run to save in.
  const u64 needed_bytes = fork.checkpoint ? fork.checkpoint->bytes() : 0;
  inherited_ =
      InheritedPast::of(run, excerpt_.builds, fork.tick(), (free_bytes - std::min(free_bytes, needed_bytes)) / 2);
  protocol::Superseded own = as_superseded(excerpt_, amendment, order, fork.first_changed_tick);
  own.inherited_records = inherited_.records;

  excerpt_.inputs = order.inputs();
  excerpt_.checkpoint = fork.checkpoint;
  excerpt_.origin = {excerpt_.run, fork.tick(), followed_by(own, superseded_by(excerpt_)),
                     last_live_input_tick(excerpt_)};
  excerpt_.inputs = protocol::plan_inputs(std::move(excerpt_.inputs));
  excerpt_.past = inherited_.past;
  // A retry of a dropped input may still be on its way, and must not bring it back.
  for (const protocol::Input& input : amendment.dropped) {
    if (const std::string_view key = protocol::clients_key(input); !key.empty()) {
      excerpt_.refused_inputs.push_back(
          {.hash = protocol::hash_of_input(key, input.json), .reason = "an amendment has taken this input back"});
    }
  }
}

Bytes AmendedRun::chunk(const protocol::ChunkRef& ref) {
  return ref.name.kind == protocol::ChunkName::Kind::archive ? inherited_.archives.at(ref.hash) : run_.chunk(ref);
}

void require_every_input(const RunSource& source) {
  if (const std::vector<std::string> doubts = source.gaps().in_inputs; !doubts.empty())
    throw UserError("nothing is amended, since acknowledged inputs may be missing: " + doubts.front());
}

void require_whole_catalogue(const FolderSource& stores) {
  require_every_input(stores);
  if (const std::vector<std::string> gaps = stores.gaps().other; !gaps.empty())
    throw UserError("nothing is amended, since these stores lack some of the run: " + gaps.front());
}

}  // namespace tickgrid::data
