#include "grid/model/check.hpp"

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <mutex>
#include <ranges>
#include <set>

#include "grid/step/shard_stepper.hpp"
#include "tickgrid/waking.hpp"

namespace tickgrid::grid {
namespace {

/// What one step of a tile gave out, besides its cells.
struct Output {
  Totals totals = {};
  u64 cell_messages = 0;  ///< an order-free hash
  u64 memo = 0;           ///< a hash
  bool sleeps = false;

  friend bool operator==(const Output&, const Output&) = default;
};

struct Outputs {
  std::mutex mutex;  ///< held while a thread adds one
  std::map<TileKey, Output> by_tile;
};

using TileIndex = std::map<TileKey, const TileRecord*>;

constexpr int kTileCells = kTileSide * kTileSide;

std::span<const std::byte> value_at(const std::byte* plane, const FieldLayout& field, int cell) {
  return {plane + cell * field.value_bytes, field.value_bytes};
}

bool is_active(const Mask& mask, int cell) { return (mask[cell / kTileSide] >> cell % kTileSide & 1) != 0; }

std::string name_cell(Point origin, int cell) {
  return fmt::format("cell ({}, {})", origin.x + cell % kTileSide, origin.y + cell / kTileSide);
}

std::string value_text(std::span<const std::byte> value, const FieldLayout& field) {
  if (field.number == Number::floating) {
    return value.size() == sizeof(float) ? fmt::to_string(read_value<float>(value.data()))
                                         : fmt::to_string(read_value<double>(value.data()));
  }
  u64 bits = 0;
  std::memcpy(&bits, value.data(), value.size());
  const std::size_t spare_bits = 64 - 8 * value.size();
  return field.number == Number::signed_integer ? fmt::to_string(i64(bits << spare_bits) >> spare_bits)
                                                : fmt::to_string(bits);
}

bool is_nan(std::span<const std::byte> value) {
  return value.size() == sizeof(float) ? std::isnan(read_value<float>(value.data()))
                                       : std::isnan(read_value<double>(value.data()));
}

/// The pages that a worker is sure to have while it steps a tile: those that the model names for the tile's block.
class NamedPages final : public Pages {
 public:
  NamedPages(const Kernel& model, const TileStep& step)
      : all_(step.pages), named_(model.pages(square_of(whole_block(block_of(key_of(step.origin)))))) {}

  std::span<const std::byte> page(PageNumber number) const override {
    if (std::ranges::find(named_, number) == named_.end()) {
      throw Violation(fmt::format("the model read page {}, which its pages() did not name", number));
    }
    return all_->page(number);
  }

 private:
  const Pages* all_;
  std::vector<PageNumber> named_;
};

/// A model that answers for each tick as it would have before it was given the inputs of later ticks.
class Learning final : public Kernel, public Waking {
 public:
  explicit Learning(const std::shared_ptr<const Kernel>& model) : Learning(Stages{{0, model}}) {}

  const Schema& schema() const override { return latest().schema(); }
  Description describe() const override { return latest().describe(); }
  std::unique_ptr<Kernel> clone() const override { return std::unique_ptr<Kernel>(new Learning(stages_)); }
  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) override {
    std::unique_ptr<Kernel> next = latest().clone();
    const std::optional<IgnitionSite> site = next->add_input(input, tick);
    // Inputs are learnt in the order of the log, so one that is out of turn brings forward those before it.
    stages_.erase(stages_.lower_bound(tick), stages_.end());
    stages_[tick] = std::move(next);
    copied_from_ = nullptr;
    return site;
  }
  bool ignites(Square square, Tick tick) override { return in(tick).ignites(square, tick); }
  bool wakes_all(Tick tick) override { return wakes_all_tiles(in(tick), tick); }
  bool habitable(Square square, Tick tick) override { return in(tick).habitable(square, tick); }
  std::vector<PageNumber> pages(Square square) const override { return latest().pages(square); }
  void step(TileStep& step) override { in(step.tick).step(step); }

 private:
  using Stages = std::map<Tick, std::shared_ptr<const Kernel>>;  ///< by their first ticks

  explicit Learning(Stages stages) : stages_(std::move(stages)) { imported = latest().imported; }

  const Kernel& latest() const { return *stages_.rbegin()->second; }
  Kernel& in(Tick tick) {
    const Kernel* stage = std::prev(stages_.upper_bound(tick))->second.get();
    if (std::exchange(copied_from_, stage) != stage) copy_ = stage->clone();
    return *copy_;
  }

  Stages stages_;
  const Kernel* copied_from_ = nullptr;
  std::unique_ptr<Kernel> copy_;
};

/// A model that is looked at after each step.
class CheckedKernel final : public Kernel, public Waking {
 public:
  CheckedKernel(std::unique_ptr<Kernel> model, Outputs& outputs, BeyondRim beyond_rim)
      : model_(std::move(model)), outputs_(outputs), beyond_rim_(beyond_rim) {
    imported = model_->imported;
  }

  const Schema& schema() const override { return model_->schema(); }
  Description describe() const override { return model_->describe(); }
  std::unique_ptr<Kernel> clone() const override {
    return std::make_unique<CheckedKernel>(model_->clone(), outputs_, beyond_rim_);
  }
  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) override {
    return model_->add_input(input, tick);
  }
  bool ignites(Square square, Tick tick) override { return model_->ignites(square, tick); }
  bool wakes_all(Tick tick) override { return wakes_all_tiles(*model_, tick); }
  bool habitable(Square square, Tick tick) override {
    if (model_->habitable(square, tick)) return true;
    if (square.side > kTileSide) refuse_habitable_tiles(square, tick);
    return false;
  }
  std::vector<PageNumber> pages(Square square) const override { return model_->pages(square); }

  void step(TileStep& step) override {
    const NamedPages named(*model_, step);
    const Pages* all = std::exchange(step.pages, &named);
    step.beyond_rim = beyond_rim_;
    const std::span planes(step.cells, schema().cells_bytes);
    const u64 planes_before = hash_bytes(planes);
    // All its messages must still be there afterwards.
    std::function<void()> make_room = std::exchange(step.make_room_to_send, [] {});
    model_->step(step);
    step.make_room_to_send = std::move(make_room);
    step.pages = all;
    const std::span memo = std::span(step.memo_after).first(step.kept_bytes);
    inspect_fields(step, memo);
    refuse_false_blanks(step);
    if (step.planes_are_unchanged && hash_bytes(planes) != planes_before)
      throw Violation(fmt::format("the tile at {} calls planes unchanged that are not", name_cell(step.origin, 0)));
    Output output{.totals = step.totals, .memo = hash_bytes(memo), .sleeps = step.sleeps};
    const std::size_t words = 2 + schema().message_words;
    for (std::size_t at = 0; at < step.sent_words; at += words) {
      output.cell_messages += hash_bytes(std::as_bytes(std::span(step.sent_messages).subspan(at, words)));
    }
    const std::lock_guard lock(outputs_.mutex);
    outputs_.by_tile[key_of(step.origin)] = output;
  }

 private:
  /// A worker asks about a whole block only if it owns all of it, so the answer must be that for each of its tiles.
  void refuse_habitable_tiles(Square barren, Tick tick) {
    for (i64 y = barren.y; y < barren.y + barren.side; y += kTileSide) {
      for (i64 x = barren.x; x < barren.x + barren.side; x += kTileSide) {
        if (!model_->habitable({x, y, kTileSide}, tick)) continue;
        throw Violation(
            fmt::format("habitable() is true of the tile at cell ({}, {}), but not of a square around it", x, y));
      }
    }
  }

  void inspect_fields(const TileStep& step, std::span<const std::byte> memo) const {
    PlaneRoom room;
    for (const FieldLayout& field : schema().fields) {
      const bool is_painted = field.paint && !memo.empty();
      const bool is_computed = field.offset == schema().cells_bytes;
      if (is_computed && (!is_painted || step.blank_after > 0)) continue;
      if (is_painted) field.paint(is_computed ? std::span(step.cells, field.offset) : memo, {}, room.bytes.data());
      const std::byte* plane = is_painted ? room.bytes.data() : step.cells + field.offset;
      if (field.number == Number::floating) refuse_nans(step, field, plane);
      refuse_leftovers(step, field, plane);
    }
  }

  /// The bits of a NaN depend on the order of operands, which may differ between instruction sets.
  static void refuse_nans(const TileStep& step, const FieldLayout& field, const std::byte* plane) {
    for (int cell = 0; cell < kTileCells; ++cell) {
      if (!is_nan(value_at(plane, field, cell))) continue;
      throw Violation(fmt::format("{} has `{}` = NaN; look for 0 / 0 or the square root of a negative number",
                                  name_cell(step.origin, cell), field.name));
    }
  }

  static void refuse_leftovers(const TileStep& step, const FieldLayout& field, const std::byte* plane) {
    const auto inspect = [&](int cell) {
      const auto value = value_at(plane, field, cell);
      if (std::ranges::count(value, std::byte{0}) == std::ssize(value)) return;
      throw Violation(fmt::format("{} is not active, but its `{}` is {}; leave zero in every field of such a cell",
                                  name_cell(step.origin, cell), field.name, value_text(value, field)));
    };
    for (int r = 0; r < kTileSide; ++r) for_each_column(~(*step.active)[r], [&](int c) { inspect(r * kTileSide + c); });
  }

  void refuse_false_blanks(const TileStep& step) const {
    const std::span blank = std::span(step.cells, schema().cells_bytes).last(step.blank_after);
    if (std::ranges::count(blank, std::byte{0}) == std::ssize(blank)) return;
    throw Violation(fmt::format("the tile at {} calls planes blank that are not", name_cell(step.origin, 0)));
  }

  std::unique_ptr<Kernel> model_;
  Outputs& outputs_;
  BeyondRim beyond_rim_;
};

/// Deals runs of tiles out to the shards in turn.
class RoundRobin {
 public:
  /// Each tick has runs of another length, so that every tile keeps meeting other owners and other orders.
  RoundRobin(const TileIndex& tiles, u32 shards, Tick tick) : shards_(shards) {
    std::size_t seen = 0;
    for (const TileKey key : std::views::keys(tiles)) {
      if (shards > 1 && key > 0 && seen++ % (1 + tick % 7) == 0) ends_.push_back(key);
    }
    ends_.push_back(kEndKey);
  }

  Route route(TileKey key) const {
    const auto end = std::ranges::upper_bound(ends_, key);
    return {u32(end - ends_.begin()) % shards_, *end};
  }

  Ranges ranges_of(u32 shard) const {
    Ranges ranges;
    for (std::size_t i = shard; i < ends_.size(); i += shards_) ranges.push_back({i == 0 ? 0 : ends_[i - 1], ends_[i]});
    return ranges;
  }

 private:
  u32 shards_;
  std::vector<TileKey> ends_;
};

/// Either tile may be missing. Nothing if their cells are alike.
std::optional<std::string> compare_cells(const Schema& schema, Point origin, const TileRecord* baseline,
                                         const TileRecord* other) {
  std::deque<PlaneRoom> rooms;
  std::vector<std::array<const std::byte*, 2>> planes;
  for (const FieldLayout& field : schema.fields) {
    if (baseline == nullptr || other == nullptr) break;
    planes.push_back({plane_of(*baseline, schema, field, {}, rooms.emplace_back()),
                      plane_of(*other, schema, field, {}, rooms.emplace_back())});
  }
  for (int cell = 0; cell < kTileCells; ++cell) {
    const bool active = baseline != nullptr && is_active(baseline->active, cell);
    if (active != (other != nullptr && is_active(other->active, cell))) {
      return fmt::format("{} is {}active, but {}active", name_cell(origin, cell), active ? "" : "in",
                         active ? "in" : "");
    }
    if (!active) continue;
    for (std::size_t n = 0; n < planes.size(); ++n) {
      const FieldLayout& field = schema.fields[n];
      const auto one = value_at(planes[n][0], field, cell);
      const auto another = value_at(planes[n][1], field, cell);
      if (std::ranges::equal(one, another)) continue;
      return fmt::format("{} has `{}` = {}, but {}", name_cell(origin, cell), field.name, value_text(one, field),
                         value_text(another, field));
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_outputs(Point origin, const Output& baseline, const Output& other) {
  if (baseline == other) return std::nullopt;
  const char* what = baseline.cell_messages != other.cell_messages ? "sends other far messages"
                     : baseline.totals != other.totals             ? "adds other totals"
                     : baseline.memo != other.memo                 ? "keeps another memo"
                                                                   : "decides otherwise about sleeping";
  return fmt::format("the tile at {} {}", name_cell(origin, 0), what);
}

template <class Value>
Value value_or_default(const std::map<TileKey, Value>& map, TileKey key) {
  const auto found = map.find(key);
  return found != map.end() ? found->second : Value{};
}

}  // namespace

class Check::Run {
 public:
  enum class Memory : u8 { kept, lost };

  Run(Variant variant, u32 shards, Memory memory, BeyondRim beyond_rim)
      : variant_(std::move(variant)),
        memory_(memory),
        model_(std::make_shared<CheckedKernel>(variant_.model->clone(), outputs_, beyond_rim)) {
    const RoundRobin first({}, shards, 0);
    for (u32 i = 0; i < shards; ++i) workers_.push_back(new_worker(first.ranges_of(i)));
  }

  const std::string& how() const { return variant_.how; }

  void step(Tick tick) {
    outputs_.by_tile.clear();
    if (memory_ == Memory::lost) std::ranges::for_each(workers_, [&](Worker& worker) { reload(worker); });
    const RoundRobin owners(tiles_, u32(workers_.size()), tick);
    std::vector<SendBuffer> sent;
    for (auto i = u32(workers_.size()); i-- > 0;) {
      Worker& worker = workers_[i];
      const TickPlan plan{
          tick, model_, worker.owned, owners.ranges_of(i), [&](TileKey key) { return owners.route(key); }, i};
      std::ranges::move(step_and_wait(*worker.stepper, plan, variant_.runner).sent, std::back_inserter(sent));
      worker.owned = plan.owned_next;
    }
    if (tick % 2 == 0) std::ranges::reverse(sent);
    for (const SendBuffer& buffer : sent) {
      Shard& shard = *workers_[buffer.destination].shard;
      if (buffer.tile_bytes > 0) run_inline(shard.adopt_tiles({buffer.batches}));
      if (buffer.tile_bytes == 0) shard.accept_messages(buffer.weighed());
    }
    tiles_.clear();
    for (const Worker& worker : workers_) {
      worker.shard->tiles().for_each(kAllKeys, [&](const TileRecord& tile) { tiles_[tile.key] = &tile; });
    }
  }

  /// The first difference, in the order of keys. A tile that neither way has stepped is as it was, and so the same.
  std::optional<std::string> compare(const Run& other) const {
    std::set<TileKey> stepped;
    for (const Run* run : {this, &other}) {
      for (const TileKey key : std::views::keys(run->outputs_.by_tile)) stepped.insert(key);
    }
    for (const TileKey key : stepped) {
      const TileRecord* ours = value_or_default(tiles_, key);
      const TileRecord* theirs = value_or_default(other.tiles_, key);
      const bool alike = ours != nullptr && theirs != nullptr ? ours->digest == theirs->digest : ours == theirs;
      auto difference = alike ? std::nullopt : compare_cells(variant_.model->schema(), origin_of(key), ours, theirs);
      if (!difference) {
        difference = compare_outputs(origin_of(key), value_or_default(outputs_.by_tile, key),
                                     value_or_default(other.outputs_.by_tile, key));
      }
      if (!difference && !alike)
        difference = fmt::format("the tile at {} has another digest", name_cell(origin_of(key), 0));
      if (difference) return fmt::format("{} {}", *difference, other.how());
    }
    return std::nullopt;
  }

 private:
  struct Worker {
    std::shared_ptr<Shard> shard;
    std::shared_ptr<ShardStepper> stepper;
    Ranges owned;
  };

  Worker new_worker(Ranges owned) const {
    const auto shard = Shard::create(model_->schema(), variant_.runner.threads);
    return {shard, ShardStepper::create(shard), std::move(owned)};
  }

  void reload(Worker& worker) const {
    Worker fresh = new_worker(worker.owned);
    run_inline(fresh.shard->load({copy_range(*worker.shard).batches}, fresh.owned));
    std::swap(worker, fresh);
  }

  Variant variant_;
  Memory memory_;
  Outputs outputs_;
  std::shared_ptr<const Kernel> model_;
  std::vector<Worker> workers_;
  TileIndex tiles_;
};

Check::Check(const std::shared_ptr<const Kernel>& model, const std::vector<Variant>& variants) {
  const auto add = [&](Variant variant, u32 shards, Run::Memory memory, BeyondRim beyond_rim = BeyondRim::zeros) {
    runs_.push_back(std::make_unique<Run>(std::move(variant), shards, memory, beyond_rim));
  };
  add({"on one worker", model}, 1, Run::Memory::kept);
  add({"on 5 workers that trade tiles in every tick", model}, 5, Run::Memory::kept);
  add({"on a new worker for every tick, as after a crash", model}, 1, Run::Memory::lost);
  for (const Variant& variant : variants) add(variant, 1, Run::Memory::kept);
  add({"with noise beyond the rim of before()", model}, 1, Run::Memory::kept, BeyondRim::noise);
}

Check::~Check() = default;

std::unique_ptr<Kernel> Check::learning_at_each_tick(const std::shared_ptr<const Kernel>& model) {
  return std::make_unique<Learning>(model);
}

std::vector<std::string> Check::configurations() const {
  std::vector<std::string> names;
  for (const auto& run : runs_ | std::views::drop(1)) names.push_back(run->how());
  return names;
}

std::optional<std::string> Check::step() {
  const Tick tick = next_tick_++;
  for (const auto& run : runs_) {
    try {
      run->step(tick);
    } catch (const std::exception& error) {
      return fmt::format("tick {}, {}: {}", tick, run->how(), error.what());
    }
    if (run == runs_[0]) continue;
    if (const auto difference = runs_[0]->compare(*run)) return fmt::format("tick {}: {}", tick, *difference);
  }
  return std::nullopt;
}

}  // namespace tickgrid::grid
