#include "grid/check.hpp"

#include <fmt/format.h>

#include <cmath>
#include <mutex>
#include <ranges>
#include <set>

#include "grid/field_type.hpp"
#include "grid/shard_stepper.hpp"

namespace tickgrid::grid {
namespace {

/// The results of one step of a tile, besides its cells.
struct Output {
  Totals totals = {};
  u64 cell_messages = 0;  ///< an order-independent hash
  bool sleeps = false;

  friend bool operator==(const Output&, const Output&) = default;
};

struct Outputs {
  std::mutex mutex;  ///< held while a thread adds one
  std::map<TileKey, Output> by_tile;
};

using TileIndex = std::map<TileKey, const TileRecord*>;

constexpr int kTileCells = kTileSide * kTileSide;

constexpr std::string_view kHaloAdvice =
    ", so the model reads beyond the halo. Rows and columns run from -1 to 64, and the corners need "
    "Neighbourhood::eight";

std::span<const std::byte> value_at(const std::byte* cells, const FieldLayout& field, int cell) {
  return {cells + field.offset + cell * field.value_bytes, field.value_bytes};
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

/// Wraps a model, to check the tile and record its Output after each step.
class CheckedKernel final : public Kernel {
 public:
  CheckedKernel(std::unique_ptr<Kernel> model, Outputs& outputs, BeyondHalo beyond_halo)
      : model_(std::move(model)), outputs_(outputs), beyond_halo_(beyond_halo) {
    imported = model_->imported;
  }

  const Schema& schema() const override { return model_->schema(); }
  Description describe() const override { return model_->describe(); }
  std::unique_ptr<Kernel> clone() const override {
    return std::make_unique<CheckedKernel>(model_->clone(), outputs_, beyond_halo_);
  }
  std::optional<ActivationSite> add_input(const Settings& input, Tick tick) override {
    return model_->add_input(input, tick);
  }
  bool activates(Square square, Tick tick) override { return model_->activates(square, tick); }
  bool habitable(Square square, Tick tick) override { return model_->habitable(square, tick); }
  std::vector<PageNumber> pages(Square square) const override { return model_->pages(square); }

  void step(TileStep& step) override {
    step.beyond_halo = beyond_halo_;
    model_->step(step);
    refuse_nans(step);
    refuse_leftovers(step);
    refuse_false_blanks(step);
    Output output{.totals = step.totals, .sleeps = step.sleeps};
    const std::size_t words = 2 + schema().message_words;
    for (std::size_t at = 0; at < step.sent_words; at += words) {
      output.cell_messages += hash_bytes(std::as_bytes(std::span(step.sent_messages).subspan(at, words)));
    }
    const std::lock_guard lock(outputs_.mutex);
    outputs_.by_tile[key_of(step.origin)] = output;
  }

 private:
  /// A NaN is almost always a mistake in the model's arithmetic, and its bits may differ between instruction sets.
  void refuse_nans(const TileStep& step) const {
    for (const FieldLayout& field : schema().fields) {
      if (field.number != Number::floating) continue;
      visit_type(field, [&]<class T>(T) {
        for (int cell = 0; cell < kTileCells; ++cell) {
          if (std::isnan(read_value<T>(value_at(step.cells, field, cell).data()))) {
            throw Violation(fmt::format("{} has `{}` = NaN; look for 0 / 0 or the square root of a negative number",
                                        name_cell(step.origin, cell), field.name));
          }
        }
      });
    }
  }

  void refuse_leftovers(const TileStep& step) const {
    const auto inspect = [&](int cell) {
      for (const FieldLayout& field : schema().fields) {
        const auto value = value_at(step.cells, field, cell);
        if (std::ranges::count(value, std::byte{0}) == std::ssize(value)) continue;
        throw Violation(fmt::format("{} is not active, but its `{}` is {}; leave zero in every field of such a cell",
                                    name_cell(step.origin, cell), field.name, value_text(value, field)));
      }
    };
    for (int r = 0; r < kTileSide; ++r) for_each_column(~(*step.active)[r], [&](int c) { inspect(r * kTileSide + c); });
  }

  void refuse_false_blanks(const TileStep& step) const {
    const std::span blank = std::span(step.cells, schema().cells_bytes).last(step.blank_after);
    if (std::ranges::count(blank, std::byte{0}) == std::ssize(blank)) return;
    throw Violation(fmt::format("the tile at {} calls planes blank with leave_blank_from(), but they are not all zero",
                                name_cell(step.origin, 0)));
  }

  std::unique_ptr<Kernel> model_;
  Outputs& outputs_;
  BeyondHalo beyond_halo_;
};

/// Assigns runs of consecutive tiles to the shards in turn.
class RoundRobin {
 public:
  /// The length of the runs changes in every tick, so that each tile keeps changing its owner and its place in the
  /// order.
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

/// Describes the first cell that differs, if any does. Either tile may be null.
std::optional<std::string> compare_cells(const Schema& schema, Point origin, const TileRecord* baseline,
                                         const TileRecord* other) {
  for (int cell = 0; cell < kTileCells; ++cell) {
    const bool active = baseline != nullptr && is_active(baseline->active, cell);
    if (active != (other != nullptr && is_active(other->active, cell))) {
      return fmt::format("{} is {}active, but {}active", name_cell(origin, cell), active ? "" : "in",
                         active ? "in" : "");
    }
    if (!active) continue;
    for (const FieldLayout& field : schema.fields) {
      const auto one = value_at(baseline->cells(), field, cell);
      const auto another = value_at(other->cells(), field, cell);
      if (std::ranges::equal(one, another)) continue;
      return fmt::format("{} has `{}` = {}, but {}", name_cell(origin, cell), field.name, value_text(one, field),
                         value_text(another, field));
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_outputs(Point origin, const Output& baseline, const Output& other) {
  if (baseline == other) return std::nullopt;
  const char* what = baseline.cell_messages != other.cell_messages ? "sends other messages"
                     : baseline.totals != other.totals             ? "adds other amounts to the totals"
                                                                   : "differs in whether it sleeps";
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

  Run(Variant variant, u32 shards, Memory memory, BeyondHalo beyond_halo)
      : variant_(std::move(variant)),
        memory_(memory),
        model_(std::make_shared<CheckedKernel>(variant_.model->clone(), outputs_, beyond_halo)) {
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
      if (buffer.tile_bytes == 0) shard.accept_messages(buffer.batches);
    }
    tiles_.clear();
    for (const Worker& worker : workers_) {
      worker.shard->tiles().for_each(kAllKeys, [&](const TileRecord& tile) { tiles_[tile.key] = &tile; });
    }
  }

  /// The first difference, in the order of keys. Tiles that neither side has stepped are unchanged, and are skipped.
  std::optional<std::string> compare(const Run& other) const {
    std::set<TileKey> stepped;
    for (const Run* run : {this, &other}) {
      for (const TileKey key : std::views::keys(run->outputs_.by_tile)) stepped.insert(key);
    }
    for (const TileKey key : stepped) {
      const TileRecord* ours = value_or_default(tiles_, key);
      const TileRecord* theirs = value_or_default(other.tiles_, key);
      const bool alike = ours != nullptr && theirs != nullptr && ours->digest == theirs->digest;
      auto difference = alike ? std::nullopt : compare_cells(variant_.model->schema(), origin_of(key), ours, theirs);
      if (!difference) {
        difference = compare_outputs(origin_of(key), value_or_default(outputs_.by_tile, key),
                                     value_or_default(other.outputs_.by_tile, key));
      }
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
  const auto add = [&](Variant variant, u32 shards, Run::Memory memory, BeyondHalo beyond_halo = BeyondHalo::zeros) {
    runs_.push_back(std::make_unique<Run>(std::move(variant), shards, memory, beyond_halo));
  };
  add({"on one worker", model}, 1, Run::Memory::kept);
  add({"on 5 workers that trade tiles in every tick", model}, 5, Run::Memory::kept);
  add({"on a new worker for every tick, as after a crash", model}, 1, Run::Memory::lost);
  for (const Variant& variant : variants) add(variant, 1, Run::Memory::kept);
  // This comes last, so that it is blamed only for a difference that no other configuration shows.
  add({"with noise in the memory beyond the halo", model}, 1, Run::Memory::kept, BeyondHalo::noise);
}

Check::~Check() = default;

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
    if (const auto difference = runs_[0]->compare(*run))
      return fmt::format("tick {}: {}{}", tick, *difference, run == runs_.back() ? kHaloAdvice : "");
  }
  return std::nullopt;
}

}  // namespace tickgrid::grid
