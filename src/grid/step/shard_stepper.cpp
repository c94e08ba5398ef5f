#include "grid/step/shard_stepper.hpp"

#include <set>

#include "grid/model/activation.hpp"
#include "tickgrid/waking.hpp"

namespace tickgrid::grid {
namespace {

/// The slots at which a block's tasks start. The first task also takes any slots before it.
TileSet task_starts(const BlockWork& work) {
  const TileSet tiles = ((work.tiles != nullptr ? work.tiles->present : 0) | work.activating) & work.slots;
  return tiles != 0 ? tiles : 1;
}

}  // namespace

void ShardStepper::TaskList::add(const BlockWork& work) {
  const std::size_t first = size();
  for_each_column(task_starts(work), [&](int slot) { first_slots_.push_back(u8(slot)); });
  first_slots_[first] = 0;
  ends_.push_back(size());
  blocks_.push_back(work);
}

std::pair<const BlockWork&, TileSet> ShardStepper::TaskList::at(std::size_t task, bool backwards) const {
  const std::size_t index = std::ranges::upper_bound(ends_, task) - ends_.begin();
  if (backwards) task = (index > 0 ? ends_[index - 1] : 0) + (ends_[index] - 1 - task);
  const auto slots_from = [&](std::size_t one) { return one < ends_[index] ? ~TileSet{0} << first_slots_[one] : 0; };
  const BlockWork& work = blocks_[index];
  return {work, slots_from(task) & ~slots_from(task + 1) & work.slots};
}

std::shared_ptr<ShardStepper> ShardStepper::create(std::shared_ptr<Shard> shard, Stopwatch stopwatch) {
  return std::shared_ptr<ShardStepper>(new ShardStepper(std::move(shard), std::move(stopwatch)));
}

ShardStepper::ShardStepper(std::shared_ptr<Shard> shard, Stopwatch stopwatch)
    : shard_(std::move(shard)), stopwatch_(std::move(stopwatch)), pool_(shard_->threads()) {
  for (u32 thread = 0; thread < shard_->threads(); ++thread)
    steppers_.emplace_back(shard_->format(), shard_->tiles_, pool_, thread, stopwatch_, timer_);
}

Job ShardStepper::begin(TickPlan plan, std::shared_ptr<const PageSet> pages) {
  ensure(!tick_, "a tick begins before the last one has ended");
  TickContext& tick = tick_.emplace();
  backwards_ = plan.tick % 2 != 0;
  tick.plan = std::move(plan);
  tick.pages = std::move(pages);
  tick.messages = &messages_.emplace(std::exchange(shard_->inbox_, {shard_->format_}), shard_->threads());
  std::vector<Stage> stages = MessageIndex::stages(messages_);
  stages.push_back(serial_stage([this](const JobThread& thread) {
    shard_->tiles_.recycle_versions();
    list_work(steppers_[thread.index].model_for(tick_->plan));
  }));
  return make_job(std::move(stages));
}

Job ShardStepper::resume(std::shared_ptr<const PageSet> pages) {
  tick_.value().pages = std::move(pages);
  return make_job({serial_stage([this](const JobThread&) { schedule(std::exchange(lacking_pages_, {})); })});
}

Job ShardStepper::make_job(std::vector<Stage> planning) {
  const auto start = [self = shared_from_this()](const JobThread&) { self->began_ = self->stopwatch_(); };
  const auto finish_and_plan = [this](const JobThread& thread) {
    finish(thread);
    return lacking_pages_.empty() ? plan_clean_up() : 0;
  };
  const auto end = [this](const JobThread&) {
    if (!lacking_pages_.empty()) return;
    shard_->tiles_.commit();
    shard_->tiles_.trim_recycled(false);
    tick_.reset();
  };
  Job job{"step", {serial_stage(start)}};
  job.wants_all_threads = true;
  std::ranges::move(planning, std::back_inserter(job.stages));
  job.stages.insert(job.stages.end(),
                    {stage_for(shipping_),
                     stage_for(staying_),
                     sending_stage(),
                     {finish_and_plan, [this](const JobThread& thread, std::size_t task) { clean_up(thread, task); }},
                     serial_stage(end)});
  return job;
}

Stage ShardStepper::stage_for(const TaskList& tasks) {
  return {.prepare = [&tasks](const JobThread&) { return tasks.size(); },
          .run =
              [this, &tasks](const JobThread& thread, std::size_t task) {
                const auto [work, slots] = tasks.at(task, backwards_);
                steppers_[thread.index].step(*tick_, work, slots, thread);
              },
          .flush = [this](const JobThread& thread) { steppers_[thread.index].flush(thread); },
          .resume = [this](const JobThread& thread) { steppers_[thread.index].resume(); },
          .backwards = backwards_};
}

Stage ShardStepper::sending_stage() {
  return {.prepare =
              [this](const JobThread&) {
                std::vector<Packet> packets;
                for (TileStepper& stepper : steppers_)
                  std::ranges::move(stepper.take_unsent(), std::back_inserter(packets));
                unsent_ = pool_.drain(std::move(packets));
                return unsent_.size();
              },
          .run = [this](const JobThread& thread,
                        std::size_t task) { steppers_[thread.index].send_bundle(*tick_, std::move(unsent_[task])); },
          .flush = [this](const JobThread& thread) { steppers_[thread.index].flush(thread); }};
}

/// Merges three lists that are in key order: the tiles that activate, the blocks with messages, and those with tiles.
void ShardStepper::list_work(Kernel& model) {
  const TickPlan& plan = tick_->plan;
  const std::vector<TileKey> activating = activating_tiles(model, plan.tick, plan.owned);
  const bool wakes_all = wakes_all_tiles(model, plan.tick);
  const std::vector<TileKey> addressed = messages_->blocks();
  Tiles::Index& held = shard_->tiles_.blocks();
  auto next_activating = activating.begin();
  auto next_addressed = addressed.begin();
  auto next_held = held.begin();
  const auto next_block = [&] {
    return std::min({next_activating != activating.end() ? block_of(*next_activating) : kEndKey,
                     next_addressed != addressed.end() ? *next_addressed : kEndKey,
                     next_held != held.end() ? next_held->first : kEndKey});
  };

  std::vector<BlockWork> blocks;
  for (TileKey block = next_block(); block != kEndKey; block = next_block()) {
    BlockWork work{block};
    for (; next_activating != activating.end() && block_of(*next_activating) == block; ++next_activating)
      work.activating |= bit_of(*next_activating);
    const bool has_messages = next_addressed != addressed.end() && *next_addressed == block;
    if (has_messages) ++next_addressed;
    TileSet busy = work.activating;
    if (next_held != held.end() && next_held->first == block) {
      work.tiles = &(next_held++)->second;
      ensure((work.tiles->present & ~tiles_within(block, plan.owned)) == 0, kWrongOwner);
      if (wakes_all) work.activating |= work.tiles->present;
      busy |= work.activating | work.tiles->awake | (work.tiles->present & ~tiles_within(block, plan.owned_next));
    }
    if (busy == 0 && !has_messages) continue;
    blocks.push_back(work);
    outcome_.blocks.push_back(block);
  }
  schedule(blocks);
}

void ShardStepper::schedule(std::span<const BlockWork> blocks) {
  const TickPlan& plan = tick_->plan;
  shipping_ = staying_ = {};
  for (const BlockWork& work : blocks) {
    const bool ships = (tiles_within(work.block, plan.owned) & ~tiles_within(work.block, plan.owned_next)) != 0;
    (ships ? shipping_ : staying_).add(work);
  }
}

void ShardStepper::finish(const JobThread& thread) {
  for (TileStepper& stepper : steppers_) collect(stepper.take_results());
  outcome_.elapsed += stopwatch_() - began_;
  if (!lacking_pages_.empty()) return thread.emit(pages_needed(steppers_[thread.index].model_for(tick_->plan)));

  shard_->tiles_.commit();
  timer_.end_tick(times_, double(outcome_.elapsed.count()) * double(steppers_.size()));
  outcome_.summary += shard_->tiles().sum();
  outcome_.overflowed = tick_->overflowed;
  outcome_.tile_bytes = shard_->tiles().bytes() + outcome_.moved_bytes;
  outcome_.sent_bytes = tick_->sent_bytes;
  outcome_.local_bytes = shard_->inbox_.weight();
  outcome_.index_bytes = messages_->index_bytes();
  outcome_.stepping = Duration(i64(std::exchange(times_, {}).step_ns));
  outcome_.speed = timer_.speed();
  outcome_.overhead_ns = timer_.overhead_ns();
  thread.emit(std::exchange(outcome_, {}));
}

void ShardStepper::collect(TileStepper::Results results) {
  outcome_.summary += results.summary;
  outcome_.made.insert(outcome_.made.end(), results.made.begin(), results.made.end());
  outcome_.cross_worker += results.cross_worker;
  outcome_.moved_bytes += results.moved_bytes;
  std::ranges::move(results.local_messages, std::back_inserter(shard_->inbox_.sorted));
  lacking_pages_.insert(lacking_pages_.end(), results.lacking_pages.begin(), results.lacking_pages.end());
  outcome_.preempted += results.preempted;
  times_ += results.times;
}

/// This also joins the tasks of each block that lacks pages into one entry.
PagesNeeded ShardStepper::pages_needed(const Kernel& model) {
  std::ranges::sort(lacking_pages_, {}, &BlockWork::block);
  PagesNeeded needed;
  for (const BlockWork& part : std::exchange(lacking_pages_, {})) {
    if (!lacking_pages_.empty() && lacking_pages_.back().block == part.block) {
      lacking_pages_.back().slots |= part.slots;
      continue;
    }
    lacking_pages_.push_back(part);
    std::ranges::copy(model.pages(square_of(whole_block(part.block))), std::back_inserter(needed.numbers));
    if (lacking_pages_.size() == 1) needed.required = needed.numbers.size();
  }
  return needed;
}

std::size_t ShardStepper::plan_clean_up() {
  // Waking other threads to share this would take longer than it does.
  messages_.reset();
  relocating_ = shard_->tiles_.begin_compaction();
  return relocating_.size();
}

void ShardStepper::clean_up(const JobThread& thread, std::size_t task) {
  shard_->tiles_.writer(thread.index).relocate(*relocating_[task]);
}

SteppedTick step_and_wait(ShardStepper& stepper, TickPlan plan, const JobRunner& runner) {
  std::vector<std::any> outputs = runner.run(stepper.begin(std::move(plan)));
  SteppedTick stepped{std::any_cast<TickOutcome>(std::move(outputs.back()))};
  for (std::any& output : outputs) {
    if (auto* progress = std::any_cast<StepProgress>(&output))
      std::ranges::move(progress->buffers, std::back_inserter(stepped.sent));
  }
  return stepped;
}

std::vector<PageNumber> pages_around(const Kernel& model, std::span<const TileKey> blocks) {
  std::vector<PageNumber> numbers;
  std::set<TileKey> seen;
  const auto add = [&](i64 x, i64 y) {
    if (std::min(x, y) < 0 || std::max(x, y) >= kMapSide) return;
    const TileKey block = block_of(key_of({u32(x), u32(y)}));
    if (seen.insert(block).second)
      std::ranges::copy(model.pages(square_of(whole_block(block))), back_inserter(numbers));
  };
  for (const i64 distance : {i64{0}, i64{kBlockSide}}) {
    for (const TileKey block : blocks) {
      const Point origin = origin_of(block);
      for (const i64 dy : {-distance, i64{0}, distance}) {
        for (const i64 dx : {-distance, i64{0}, distance}) add(origin.x + dx, origin.y + dy);
      }
    }
  }
  return numbers;
}

}  // namespace tickgrid::grid
