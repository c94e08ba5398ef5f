#include "data/tick_reader.hpp"

#include <boost/json.hpp>

#include "data/progress.hpp"
#include "http/formats/record_json.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"
#include "protocol/worker/packed_chunk.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::data {
namespace {

bool agrees_with(const Replay& replay, const Scenario& scenario, std::string_view record) {
  const boost::json::value published = boost::json::parse(record);
  const boost::json::value computed =
      boost::json::parse(http::summary_json(scenario.kernel->schema(), replay.tick(), replay.summary()));
  return std::ranges::all_of(computed.as_object(),
                             [&](const auto& member) { return published.at(member.key()) == member.value(); });
}

/// A branch has no records from before its first tick, and does not know which build computed those ticks. So this
/// checks that a replay from tick 0 leads to what the branch does have.
bool leads_to_branch(RunSource& source, std::span<const protocol::Input> inputs, Tick first_tick) {
  Replay replay(source.scenario(), inputs, os::usable_cores());
  if (const std::string record = source.records(first_tick, first_tick); !record.empty()) {
    replay.step_through(first_tick);
    return agrees_with(replay, source.scenario(), record);
  }
  const std::optional<protocol::Manifest> saved = source.excerpt(protocol::kAnyTick).checkpoint;
  if (!saved) return false;
  replay.step_through(saved->tick);
  return replay.summary() == saved->summary;
}

}  // namespace

TickReader::TickReader(RunSource& source, std::optional<Tick> tick)
    : source_(source),
      excerpt_(source.excerpt(tick.value_or(protocol::kAnyTick))),
      tick_(excerpt_.checkpoint ? excerpt_.checkpoint->tick : kNoTick) {
  if (!tick || *tick == tick_) return;
  if (*tick > excerpt_.highest_tick) {
    throw UserError(
        fmt::format("--tick: the run is known to have published only {} ticks, counted from 0; ask for one of those",
                    excerpt_.highest_tick + 1));
  }
  tick_ = *tick;
  replay();
}

void TickReader::go_on_to(Tick tick) {
  if (tick <= tick_) return;
  if (!replay_) load();
  Progress progress(fmt::format("catching up with tick {}", tick), tick - tick_);
  for (; tick_ < tick; progress.add(1)) replay_->step_through(++tick_, &source_);
}

void TickReader::load() {
  // Tiles take at least their stored size, and their messages and the next tick's need room as well.
  const u64 bytes = excerpt_.checkpoint ? excerpt_.checkpoint->decompressed_bytes() : 0;
  if (bytes > os::process_memory_bytes() / 2) {
    throw UserError(
        fmt::format("--tick: a replay must hold the whole grid, and {} MiB are too much for this machine; ask for tick "
                    "{}, which needs none, and start a cluster --from that",
                    bytes / MiB, excerpt_.checkpoint->tick));
  }
  replay_.emplace(source_.scenario(), excerpt_.inputs, os::usable_cores());
  if (excerpt_.checkpoint) replay_->load(source_, *excerpt_.checkpoint);
}

void TickReader::replay() {
  const std::string record = source_.records(tick_, tick_);
  if (const auto& origin = excerpt_.origin; origin && tick_ <= origin->tick && record.empty() &&
                                            !leads_to_branch(source_, excerpt_.inputs, origin->tick + 1)) {
    throw UserError(
        fmt::format("tick {} is from before this run branched, and a replay by this build does not lead to the branch; "
                    "use the run and the build that computed it",
                    tick_));
  }
  load();
  const auto is_this_builds = [&](Tick tick) {
    return std::ranges::count(builds_of_tick(excerpt_.builds, tick), os::build_id()) > 0;
  };
  const Tick first = excerpt_.checkpoint ? excerpt_.checkpoint->tick + 1 : 0;
  for (Tick tick = tick_; record.empty() && tick >= first; --tick) {
    if (!is_this_builds(tick))
      throw UserError(fmt::format(
          "another build computed tick {}, and there is no record to check a replay by; use that build", tick));
  }
  replay_->step_through(tick_);
  if (record.empty()) return;
  if (!agrees_with(*replay_, source_.scenario(), record)) {
    throw UserError(
        fmt::format("this build computes tick {} differently from what the run published; use the run's own build. "
                    "After a forced upgrade, a replay needs a checkpoint that was kept since",
                    tick_));
  }
  // Two models may agree in a few steps, though they would have come to another checkpoint.
  if (!is_this_builds(tick_) && !excerpt_.checkpoint)
    excerpt_.builds.push_back({os::build_id(), tick_ + 1, protocol::Build::Basis::verified});
}

void TickReader::read(u32 threads, const Take& take, const Has& has) {
  const JobRunner runner = threads > 1 ? runtime::blocking_pool(threads) : JobRunner{};
  if (replay_) return pack(runner, take);
  if (!excerpt_.checkpoint) return;
  Progress progress(fmt::format("reading tick {}", tick_), excerpt_.checkpoint->bytes());
  const auto copy = [&](const JobThread&, std::size_t number) {
    const protocol::CheckpointChunk& chunk = excerpt_.checkpoint->chunks[number];
    if (chunk.ref.size > 0 && !has(chunk.ref)) take(chunk, source_.chunk(chunk.ref));
    progress.add(chunk.ref.size);
  };
  runner.run({"read_chunks", {parallel_stage(excerpt_.checkpoint->chunks.size(), copy)}});
}

void TickReader::pack(const JobRunner& runner, const Take& take) {
  const std::shared_ptr<grid::Snapshot> grid = replay_->shard().snapshot({grid::kAllKeys}, protocol::kUsualChunkBytes);
  const protocol::MemoryBudget budget(os::process_memory_bytes(), 1);
  protocol::Manifest manifest{.tick = tick_, .summary = replay_->summary()};
  manifest.is_unchecked = excerpt_.checkpoint && excerpt_.checkpoint->is_unchecked;
  manifest.chunks.resize(grid->chunk_count());
  Progress progress(fmt::format("packing tick {}", tick_), manifest.chunks.size());
  const auto pack_one = [&](const JobThread&, std::size_t number) {
    const protocol::PackedChunk packed = protocol::pack_chunk(*grid, u32(number), budget);
    manifest.chunks[number] = packed.listing;
    if (!packed.bytes.empty()) take(packed.listing, packed.bytes);
    progress.add(1);
  };
  runner.run({"pack_chunks", {parallel_stage(manifest.chunks.size(), pack_one)}});
  excerpt_.checkpoint = std::move(manifest);
}

void retry_if_checkpoint_goes(const std::function<void()>& attempt) {
  constexpr int kMostRepeats = 4;
  for (int repeat = 0; repeat < kMostRepeats; ++repeat) {
    try {
      return attempt();
    } catch (const CheckpointGone& gone) {
      fmt::print(stderr, "tickgrid: {}; beginning again with another checkpoint\n", gone.what());
    }
  }
  attempt();
}

}  // namespace tickgrid::data
