// The interface through which the runtime uses a model. It sees only bytes, and none of the model's types. A model's
// author needs nothing from this file: model_kernel.hpp derives a Kernel from the model's class.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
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
  std::size_t offset = 0;  ///< where the field's plane starts in a tile's cells, in bytes
  Visibility visibility = Visibility::own;
};

struct Schema {
  std::vector<FieldLayout> fields;
  std::vector<Total> totals;
  std::size_t cells_bytes = 0;
  Neighbourhood neighbourhood = Neighbourhood::four;
  std::size_t message_words = 0;  ///< 32-bit words in a message; 0 if the model sends none
  std::uint32_t reach = 0;        ///< how far a message may travel, in cells along each axis
};

/// Where a neighbouring tile lies. Opposite directions differ in their lowest bit.
enum class Direction : std::uint8_t { west, east, north, south, north_west, south_east, north_east, south_west };
inline constexpr std::size_t kDirections = 8;

/// The part of a tile's halo that comes from one neighbouring tile: 64 cells along a side, or one at a corner.
struct HaloStrip {
  std::uint64_t active = 0;  ///< a bit for each of those cells that is active
  /// The values of each halo field in turn. It is never null, and points to zeros if the neighbour sent nothing.
  const std::byte* values = nullptr;
};

/// What a model finds if it reads a WithHalo out of bounds. `tickgrid check` sets this, and compares the results.
enum class BeyondHalo : std::uint8_t { uninitialised, zeros, noise };

/// The inputs and outputs of one step of one tile.
struct TileStep {
  Tick tick = 0;
  Point origin;
  Mask* active = nullptr;
  std::byte* cells = nullptr;
  std::array<HaloStrip, kDirections> strips;
  BeyondHalo beyond_halo = BeyondHalo::uninitialised;
  /// For each message: a word with its cell in the low 12 bits, then its payload.
  std::span<const std::uint32_t> received_messages;
  /// For each message: x, y, then its payload. Only the first `sent_words` words are in use.
  std::vector<std::uint32_t> sent_messages;
  std::size_t sent_words = 0;
  std::array<std::uint64_t, kMaxTotals> totals = {};
  bool sleeps = false;
  /// How many bytes at the end of the model's Cells are known to be zero, before the step and after it.
  std::size_t blank_before = 0;
  std::size_t blank_after = 0;
  /// The cells to prefetch: those of the tile that will be stepped next, or of this tile if there is none.
  const std::byte* next_cells = nullptr;
  const Pages* pages = nullptr;
};

/// The memory that a worker budgets for what the model stores of a live input. All copies of the model share it.
constexpr std::size_t model_bytes_for_input(std::size_t json_bytes) { return 768 + 6 * json_bytes; }

namespace grid {
class PagedFile;
}  // namespace grid

/// A model as the runtime sees it, with its types erased.
///
/// Only one thread may use a kernel at a time, except that any number may call its const functions at once. Its clones
/// are independent of it and of each other.
class Kernel {
 public:
  virtual ~Kernel() = default;

  virtual const Schema& schema() const = 0;
  virtual Description describe() const = 0;
  virtual std::unique_ptr<Kernel> clone() const = 0;
  virtual std::optional<ActivationSite> add_input(const Settings& input, Tick tick) = 0;
  virtual bool activates(Square square, Tick tick) = 0;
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
