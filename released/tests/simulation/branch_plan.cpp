#include "branch_plan.hpp"

#include "grid/shard_stepper.hpp"
#include "protocol/worker/packed_chunk.hpp"

namespace tickgrid::sim {
namespace {

/// Steps the scenario through the tick, and gives the plan the chunks of the manifest that it returns.
Manifest take_snapshot(Plan& plan, std::span<const Input> inputs, Tick last, u64 chunk_bytes) {
  const std::shared_ptr<Kernel> model = plan.scenario.kernel->clone();
  for (const Input& input : inputs) grid::add_input(*model, input.json, input.tick);
  const auto shard = grid::Shard::create(model->schema(), 1);
  const auto stepper = grid::ShardStepper::create(shard);
  Manifest manifest{.tick = last};
  for (Tick tick = 0; tick <= last; ++tick) manifest.summary = step_and_wait(*stepper, {tick, model}).outcome.summary;

  const auto snapshot = shard->snapshot({grid::kAllKeys}, chunk_bytes);
  std::vector<Bytes> chunks;
  for (u32 part = 0; part < snapshot->chunk_count(); ++part) {
    const PackedChunk packed = pack_chunk(*snapshot, part, MemoryBudget(1024 * MiB, 1));
    manifest.chunks.push_back(
        {{{.part = part}, packed.contents.batches.size(), packed.hash}, packed.contents.range, packed.load});
    chunks.push_back(packed.contents.batches);
  }
  plan.run.read_first_chunk = [chunks = std::move(chunks)](const ChunkRef& ref) { return chunks.at(ref.name.part); };
  return manifest;
}

}  // namespace

void make_branch(Random& random, Plan& plan) {
  std::vector<Input> inputs;
  for (int left = random.pick({0, 2, 6, 20}); left > 0; --left) {
    if (auto json = draw_input(random, plan))
      inputs.push_back({.tick = random.between(Tick{0}, plan.run.ticks + 2), .json = *std::move(json)});
  }
  Beginning beginning{{.planned_inputs = plan_inputs(std::move(inputs))}};
  if (!random.one_in(4)) {
    const Tick tick = random.between(Tick{0}, plan.run.ticks / 2);
    beginning.founding.origin = {RunId{1}, tick};
    beginning.checkpoint =
        take_snapshot(plan, beginning.founding.planned_inputs, tick, random.pick({128 * KiB, kUsualChunkBytes}));
  }
  plan.run.beginning = std::make_shared<const Beginning>(std::move(beginning));
  plan.run.keep_every = random.pick<Tick>({0, 5, 20});
  plan.run.keep_bytes = random.pick({1 * MiB, 8 * MiB});
  plan.copies_checkpoints = true;
}

void branch_from(Plan& plan, Tick tick) {
  Beginning beginning{.checkpoint = take_snapshot(plan, {}, tick, kUsualChunkBytes)};
  beginning.founding.origin = {RunId{1}, tick};
  plan.run.beginning = std::make_shared<const Beginning>(std::move(beginning));
}

}  // namespace tickgrid::sim
