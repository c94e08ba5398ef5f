// The smoke that a tile shows. It is kept as the nodes of air around the tile, and painted when somebody reads it.
#pragma once

#include <algorithm>
#include <span>

#include "tickgrid/schema.hpp"

namespace tickgrid::models::fire {

/// What three nodes in a line have of one place.
struct Blend {
  int first;
  std::array<float, 3> weights;

  /// A quadratic B-spline, which is as wide wherever the place lies. It is `past` the nearest node, by a half at most.
  static Blend smooth(int nearest, float past) {
    return {nearest - 1, {(0.5F - past) * (0.5F - past) / 2, 0.75F - past * past, (0.5F + past) * (0.5F + past) / 2}};
  }
};

struct Haze {
  static constexpr int kLeastSpacing = 4;
  /// Along each side.
  static constexpr int kMostNodes = kTileSide / kLeastSpacing + 4;
  using Row = std::array<std::uint16_t, kTileSide>;

  /// How the nodes lie along x or y.
  struct Axis {
    float first_cell_at = 0;   ///< in nodes from the first
    std::uint8_t spacing = 0;  ///< in cells
    std::uint8_t is_smooth = 0;
    std::uint8_t nodes = 0;
    std::uint8_t cells = 0;  ///< that are in the landscape

    Blend blend(int cell) const {
      const float at = first_cell_at + float(cell) * (1 / float(spacing));
      // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative
      const int node = int(is_smooth != 0 ? at + 0.5F : at);
      const float past = at - float(node);
      return is_smooth != 0 ? Blend::smooth(node, past) : Blend{node, {1 - past, past, 0}};
    }
  };

  Axis across;
  Axis down;
  std::span<const float> ug_m3;  ///< row by row; zero where it is too thin to show, and empty if all of it is

  bool covers_every_cell() const {
    return !ug_m3.empty() && across.cells == kTileSide && down.cells == kTileSide &&
           std::ranges::count(ug_m3, 0.0F) == 0;
  }

  /// Calls use(row, values) for each selected row. Inline, so that it is compiled for each instruction set.
  void paint(Selection cells, auto&& use) const {
    const int west = std::countr_zero(cells.columns);
    const int east = ug_m3.empty() ? 0 : std::min<int>(kTileSide - std::countl_zero(cells.columns), across.cells);
    std::array<Blend, kTileSide> blends;
    for (int c = west; c < east; ++c) blends[c] = across.blend(c);
    std::array<Line, kMostNodes + 1> lines;
    int lines_done = 0;
    for_each_column(cells.rows, [&](int r) {
      Row values{};
      if (west < east && r < down.cells) {
        const auto [first, weights] = down.blend(r);
        for (lines_done = std::max(lines_done, first); lines_done < first + 3; ++lines_done)
          blend_along(std::min(lines_done, down.nodes - 1), std::span(blends).first(east), west, lines[lines_done]);
        const Line* near = &lines[first];
        for (int c = west; c < east; ++c) {
          const float blended = near[0][c] * weights[0] + near[1][c] * weights[1] + near[2][c] * weights[2];
          // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and lround would not be vectorised
          values[c] = std::uint16_t(std::int32_t(blended + 0.5F));
        }
      }
      use(r, values);
    });
  }

 private:
  using Line = std::array<float, kTileSide>;

  void blend_along(int row, std::span<const Blend> blends, std::size_t west, Line& line) const {
    std::array<float, kMostNodes + 1> nodes{};
    std::ranges::copy(ug_m3.subspan(std::size_t(row) * across.nodes, across.nodes), nodes.begin());
    for (std::size_t c = west; c < blends.size(); ++c) {
      const auto& [first, weights] = blends[c];
      line[c] = nodes[first] * weights[0] + nodes[first + 1] * weights[1] + nodes[first + 2] * weights[2];
    }
  }
};

}  // namespace tickgrid::models::fire
