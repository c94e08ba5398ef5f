// The seam between a model's types and the runtime, which sees only bytes. Models need nothing from this file:
// model.hpp derives a Kernel from a model's declarations.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/geometry.hpp"
#include "tickgrid/pages.hpp"
#include "tickgrid/schema.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {

enum class Number : std::uint8_t { unsigned_integer, signed_integer, floating };

struct FieldLayout {
  std::string name;
  std::string unit;
  Number number = Number::unsigned_integer;
  std::size_t value_bytes = 0;
  std::size_t offset = 0;  ///< of its plane, in a tile's cells
  Visibility visibility = Visibility::own;
  /// Empty unless it is derived, or computed. Then its offset is the end of the cells, and it gets those as `memo`.
  std::function<void(std::span<const std::byte> memo, Selection cells, std::byte* plane)> paint = {};
};

struct Schema {
  std::vector<FieldLayout> fields;
  std::vector<Total> totals;
  std::size_t cells_bytes = 0;
  Neighbourhood neighbourhood = Neighbourhood::four;
  std::size_t message_words = 0;  ///< 32-bit words in a far message; 0 if the model has none
  std::uint32_t reach = 0;        ///< how far one flies, in cells along each axis
  /// The optional functions that the model does not have.
  std::vector<std::string_view> absent_hooks = {};
  TileSize tile_size = TileSize::fixed;
};

/// Where a neighbouring tile lies. Opposite directions differ in their lowest bit.
enum class Direction : std::uint8_t { west, east, north, south, north_west, south_east, north_east, south_west };
inline constexpr std::size_t kDirections = 8;

/// The near messages from one neighbouring tile: 64 along a side, or one from a corner.
struct HaloStrip {
  std::uint64_t active = 0;
  /// For each near field in turn, its values. Never null: zeros where nothing was sent.
  const std::byte* values = nullptr;
};

/// What a model finds if it reads further than the rim of a near field. Only `tickgrid check` spends time on that.
enum class BeyondRim : std::uint8_t { anything, zeros, noise };

/// All that goes into and comes out of one step of one tile.
struct TileStep {
  Tick tick = 0;
  Point origin;
  Mask* active = nullptr;
  std::byte* cells = nullptr;
  std::array<HaloStrip, kDirections> strips;
  /// For each far message: a word with its cell in the low 12 bits, then its payload.
  std::span<const std::uint32_t> received_messages;
  /// For each far message: x, y, then its payload. The first `sent_words` are in use.
  std::vector<std::uint32_t> sent_messages;
  std::size_t sent_words = 0;
  std::array<std::uint64_t, kMaxTotals> totals = {};
  bool sleeps = false;
  /// So many bytes at the end of the model's Cells are known to be zero: before the step, and after it.
  std::size_t blank_before = 0;
  std::size_t blank_after = 0;
  bool planes_are_unchanged = false;
  std::span<const std::byte> memo_before;
  /// The first `kept_bytes` are the next memo.
  std::vector<std::byte> memo_after;
  std::size_t kept_bytes = 0;
  double coming_cost = 1;  ///< as a multiple of this step's
  /// The cells of the tile that will be stepped next, or of this one.
  const std::byte* next_cells = nullptr;
  const Pages* pages = nullptr;
  BeyondRim beyond_rim = BeyondRim::anything;
};

/// When and where a live input makes cells appear.
struct IgnitionSite {
  Tick tick = 0;
  Bounds bounds;
  /// If the input lets them spread, and the model knows how far: about the most tiles that they will take at once, and
  /// a tick by which they will have done so.
  std::uint64_t most_tiles = 0;
  Tick grown_by = 0;
};

/// How much of a worker's memory is set aside for the model's form of a live input, once for all the model's copies.
constexpr std::size_t model_bytes_for_input(std::size_t json_bytes) { return 768 + 6 * json_bytes; }

namespace grid {
class PagedFile;
}  // namespace grid

/// One thread uses a kernel at a time, except that any number may call its const functions at once. Its clones are
/// independent of it and of each other.
class Kernel {
 public:
  virtual ~Kernel() = default;

  virtual const Schema& schema() const = 0;
  virtual Description describe() const = 0;
  virtual std::unique_ptr<Kernel> clone() const = 0;
  virtual std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) = 0;
  virtual bool ignites(Square square, Tick tick) = 0;
  virtual bool habitable(Square square, Tick tick) = 0;
  virtual std::vector<PageNumber> pages(Square square) const = 0;
  virtual void step(TileStep& step) = 0;

  /// What the model imported, if anything. Clones share it.
  std::shared_ptr<const grid::PagedFile> imported;
};

/// A model that a program offers, under the name that scenarios use.
struct ModelEntry {
  std::string_view name;
  std::unique_ptr<Kernel> (*create)(const Setup&) = nullptr;
};

}  // namespace tickgrid
