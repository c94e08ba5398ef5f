#include "grid/window.hpp"

#include <gtest/gtest.h>

#include <random>

#include "grid/packed_rows.hpp"

#include "grid/tiles.hpp"

namespace tickgrid::grid {
namespace {

Bytes capture_backwards(WindowCapture& capture, RowForm form) {
  for (std::size_t block = 0; block < capture.blocks(); ++block) capture.count(block);
  Bytes captured = capture.allocate(form);
  for (std::size_t block = capture.blocks(); block-- > 0;) capture.copy(block);
  return captured;
}

void activate_in(Tiles& tiles, const Schema& schema, i64 x, i64 y, std::span<const std::byte> values) {
  const TileKey key = key_of({u32(x), u32(y)});
  Tiles::Writer& writer = tiles.writer(0);
  Tiles::Block* block = tiles.find(block_of(key));
  TileRecord* known = block != nullptr ? block->tiles[key % kBlockTiles] : nullptr;
  TileRecord& tile = known != nullptr ? *known : writer.make(key);
  tile.active[y % kTileSide] |= u64{1} << x % kTileSide;
  tile.active_cells = count(tile.active);
  const std::size_t cell = y % kTileSide * kTileSide + x % kTileSide;
  for (const FieldLayout& field : schema.fields) {
    std::memcpy(tile.cells() + field.offset + cell * field.value_bytes, values.data(), field.value_bytes);
    values = values.subspan(field.value_bytes);
  }
  writer.check_in(tile, block);
  tiles.commit();
}

/// Cells with one 16-bit field, scattered over the corner where four blocks meet, and a few far away.
class Windows : public testing::Test {
 protected:
  using Value = std::uint16_t;
  /// By y, then x.
  using Cells = std::map<std::pair<i64, i64>, Value>;

  Windows() {
    for (int i = 0; i < 5000; ++i) activate(between(300, 800), between(300, 800));
    for (int i = 0; i < 50; ++i) activate(between(0, kMapSide - 1), between(0, kMapSide - 1));
    activate(kMapSide - 1, kMapSide - 1);
  }

  i64 between(i64 least, i64 most) { return std::uniform_int_distribution(least, most)(random); }

  void activate(i64 x, i64 y) {
    const Value value = cells[{y, x}] = between(0, 65535);
    activate_in(tiles, schema, x, y, std::as_bytes(std::span(&value, 1)));
  }

  Cells expected_in(const Window& window) const {
    Cells patches;
    for (const auto& [place, value] : cells) {
      const auto [y, x] = place;
      if (!window.box.overlaps({x, y, 1})) continue;
      const std::pair corner(y - (y - window.box.y) % window.step, x - (x - window.box.x) % window.step);
      if (window.reduce == Reduce::max || corner == place) patches[corner] = std::max(patches[corner], value);
    }
    return patches;
  }

  void check(const Window& window) const {
    WindowCapture capture(tiles, schema, window);
    const Bytes captured = capture_backwards(capture, RowForm::plain);
    const u64 counted = capture.rows();
    EXPECT_EQ(captured.size(), counted * row_bytes(schema));
    const Bytes rows = join_rows({&captured, 1}, schema, window);
    std::vector<Cells::value_type> found;
    for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += row_bytes(schema)) {
      const auto point = read_value<Point>(row);
      found.push_back({{point.y, point.x}, read_value<Value>(row + sizeof point)});
    }
    const Cells expected = expected_in(window);
    EXPECT_TRUE(std::ranges::equal(found, expected));
    if (window.reduce == Reduce::sample) {
      EXPECT_EQ(counted, expected.size());
    }
    const Bytes packed = capture_backwards(capture, RowForm::packed);
    EXPECT_LE(packed.size(), captured.size());
    EXPECT_EQ(count_rows(packed.span(), row_bytes(schema)), counted);
    EXPECT_TRUE(join_rows({&packed, 1}, schema, window).text() == rows.text());
  }

  static Schema one_field() {
    Schema schema;
    schema.fields.push_back({.name = "value", .number = Number::unsigned_integer, .value_bytes = sizeof(Value)});
    schema.cells_bytes = sizeof(Plane<Value>);
    return schema;
  }

  std::mt19937_64 random{1};
  Schema schema = one_field();
  Tiles tiles{schema, 1};
  Cells cells;
};

TEST_F(Windows, CountsAndRowsAgreeWithTheCells) {
  for (int i = 0; i < 400; ++i) {
    check({{between(-50, 700), between(-50, 700), between(1, 700), between(1, 700)},
           std::array{1, 2, 3, 7, 64, 100, 513}.at(i % 7),
           i % 2 == 0 ? Reduce::sample : Reduce::max});
  }
}

TEST_F(Windows, FullRowsAgreeWithTheCellsAsRaggedOnesDo) {
  for (i64 y = 440; y < 530; ++y) {
    for (i64 x = 430; x < 600; ++x) {
      if (y % 5 != 0 || x != y + 20) activate(x, y);
    }
  }
  for (const i64 step : {1, 2, 16, 17}) {
    check({{400, 400, 250, 150}, step});
    check({{448, 448, 64, 64}, step});
    check({{449, 450, 126, 70}, step});
  }
}

TEST_F(Windows, SolidLandAndItsEdgesAgreeWithTheCells) {
  for (i64 y = 300; y < 800; ++y) {
    for (i64 x = 300; x < 800; ++x) {
      if (std::hypot(x - 550, y - 550) < 240) activate(x, y);
    }
  }
  for (int i = 0; i < 60; ++i)
    check({{between(300, 550), between(300, 550), between(1, 250), between(1, 250)},
           std::array{1, 2, 7, 16, 65}.at(i % 5)});
}

TEST_F(Windows, AWindowMayBeAsLargeAsTheMapOrReachBeyondIt) {
  check({{0, 0, kMapSide, kMapSide}});
  check({{kMapSide - 9, kMapSide - 9, kMapSide, kMapSide}});
  check({{0, 0, kMapSide, kMapSide}, kMapSide / 128, Reduce::max});
}

/// An index with an entry for each line or column of these patches would take gigabytes.
TEST_F(Windows, MaximaTakeNoMemoryForEmptyPatches) {
  check({{511, 0, 2, kMapSide}, 2, Reduce::max});
  check({{0, 511, kMapSide, 2}, 2, Reduce::max});
  check({{0, 0, kMapSide, kMapSide}, 2, Reduce::max});
}

TEST(PackedRows, ALongLineKeepsLittleButItsFieldsWhateverTheirSize) {
  constexpr u32 kRows = 70'000;
  const Window window{{kMapSide - 3 * kRows, 5, 3 * kRows, 1}, 3};
  constexpr std::size_t kBlocks = (3 * kRows - 1) / kBlockSide + 1;
  for (const std::vector<std::size_t>& sizes :
       std::vector<std::vector<std::size_t>>{{1}, {2}, {4}, {8}, {8, 4, 1, 8}}) {
    Schema schema;
    for (const std::size_t size : sizes) {
      schema.fields.push_back({.value_bytes = size, .offset = schema.cells_bytes});
      schema.cells_bytes += size * kTileSide * kTileSide;
    }
    const std::size_t field_bytes = row_bytes(schema) - sizeof(Point);
    Tiles tiles(schema, 1);
    Buffer line;
    for (u32 n = 0; n < kRows; ++n) {
      line.append_value(Point{u32(window.box.x) + 3 * n, 5});
      for (std::size_t byte = 0; byte < field_bytes; ++byte) line.append_value(u8(n + 7 * byte));
      activate_in(tiles, schema, window.box.x + i64{3} * n, 5, line.span().last(field_bytes));
    }
    const Bytes rows = line.share();
    WindowCapture capture(tiles, schema, window);
    const Bytes packed = capture_backwards(capture, RowForm::packed);
    EXPECT_EQ(packed.size(), kRows * field_bytes + 10 * kBlocks);
    EXPECT_TRUE(join_rows({&packed, 1}, schema, window).text() == rows.text());
    for (const std::size_t cut : {std::size_t{5}, std::size_t{9}, packed.size() - 1})
      EXPECT_EQ(count_rows(packed.span().first(cut), row_bytes(schema)), std::nullopt);
  }
}

}  // namespace
}  // namespace tickgrid::grid
