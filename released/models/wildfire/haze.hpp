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
  /// So many cells side by side are painted at once.
  static constexpr int kRun = 16;
  static constexpr int kRuns = kTileSide / kRun;
  using Run = std::array<float, kRun>;

  /// How the nodes lie along x or y.
  struct Axis {
    float first_cell_at = 0;   ///< in nodes from the first
    std::uint8_t spacing = 0;  ///< in cells
    std::uint8_t is_smooth = 0;
    std::uint8_t nodes = 0;
    std::uint8_t cells = 0;  ///< that are in the landscape

    /// How many nodes of a Blend have any weight.
    int nodes_blended() const { return is_smooth != 0 ? 3 : 2; }
    Blend blend(int cell) const {
      const float at = first_cell_at + float(cell) * (1 / float(spacing));
      // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative
      const int node = int(is_smooth != 0 ? at + 0.5F : at);
      const float past = at - float(node);
      return is_smooth != 0 ? Blend::smooth(node, past) : Blend{node, {1 - past, past, 0}};
    }
    friend bool operator==(const Axis&, const Axis&) = default;
  };

  /// What some nodes in a row have of each cell of a run.
  struct Weights {
    int first = 0;
    int end = 0;
    std::array<Run, kRun / kLeastSpacing + 3> of_node = {};
  };

  /// What the nodes have of the selected cells. In one tick, all tiles but those at the landscape's edge can share one.
  struct Brush {
    Axis across;
    Axis down;
    std::array<Blend, kTileSide> rows = {};
    std::array<Weights, kRuns> runs = {};
    std::array<std::uint64_t, kMostNodes> rows_from = {};  ///< the rows of cells, by their first row of nodes

    void fit(const Haze& haze, Selection cells) {
      across = haze.across;
      down = haze.down;
      rows_from = {};
      for_each_column(cells.rows, [&](int r) {
        rows[r] = down.blend(r);
        rows_from[rows[r].first] |= std::uint64_t{1} << r;
      });
      for_each_run(cells, [&](int run) { runs[run] = haze.weights_from(run * kRun); });
    }
  };

  Axis across;
  Axis down;
  std::span<const float> ug_m3;  ///< row by row; zero where it is too thin to show, and empty if all of it is

  bool covers_every_cell() const {
    return !ug_m3.empty() && across.cells == kTileSide && down.cells == kTileSide &&
           std::ranges::count(ug_m3, 0.0F) == 0;
  }

  /// Marks the runs whose nodes all show smoke. Returns cells that include every run of which only some do.
  Selection mark_covered(const Brush& brush, Mask& covered) const {
    if (across.cells < kTileSide || down.cells < kTileSide) return {};
    std::array<std::uint32_t, kMostNodes + 2> shown{};
    for (int row = 0; row < down.nodes; ++row) {
      for (int node = 0; node < across.nodes; ++node)
        shown[row] |= std::uint32_t{ug_m3[row * across.nodes + node] > 0} << node;
    }
    Selection in_doubt{0, 0};
    for (int row = 0; row < down.nodes && brush.rows_from[row] != 0; ++row) {
      const std::uint32_t last = shown[row + down.nodes_blended() - 1];
      std::uint64_t full = 0;
      std::uint64_t touched = 0;
      for_each_run({}, [&](int run) {
        const std::uint32_t nodes = (1U << brush.runs[run].end) - (1U << brush.runs[run].first);
        const std::uint64_t columns = std::uint64_t{UINT16_MAX} << run * kRun;
        full |= columns * int{(shown[row] & shown[row + 1] & last & nodes) == nodes};
        touched |= columns * int{((shown[row] | shown[row + 1] | last) & nodes) != 0};
      });
      if (full != 0) for_each_column(brush.rows_from[row], [&](int r) { covered[r] |= full; });
      if (full != touched) in_doubt = {in_doubt.rows | brush.rows_from[row], in_doubt.columns | (full ^ touched)};
    }
    return in_doubt;
  }

  /// Calls use(row, first_column, run) for each run that has a selected cell. A cell shows the whole part of its value.
  /// The brush must fit, unless there is no smoke. Inline, so that it is compiled for each instruction set.
  void paint(const Brush& brush, Selection cells, auto&& use) const {
    const int rows = ug_m3.empty() ? 0 : down.cells;
    alignas(sizeof(Run)) std::array<std::array<Run, kRuns>, kMostNodes + 1> lines;
    int lines_done = 0;
    for_each_column(cells.rows, [&](int r) {
      if (r >= rows) return for_each_run(cells, [&](int run) { use(r, run * kRun, Run{}); });
      const Blend& blend = brush.rows[r];
      for (lines_done = std::max(lines_done, blend.first); lines_done < blend.first + 3; ++lines_done) {
        const int row = std::min(lines_done, down.nodes - 1);
        for_each_run(cells, [&](int run) { lines[lines_done][run] = blended(row, brush.runs[run]); });
      }
      const auto* near = &lines[blend.first];
      for_each_run(cells, [&](int run) {
        const auto& [north, middle, south] = blend.weights;
        Run values;
#pragma GCC unroll 4
        for (int c = 0; c < kRun; ++c)
          values[c] = near[0][run][c] * north + near[1][run][c] * middle + near[2][run][c] * south + 0.5F;
        use(r, run * kRun, values);
      });
    });
  }

 private:
  static void for_each_run(Selection cells, auto&& visit) {
#pragma GCC unroll 4
    for (int run = 0; run < kRuns; ++run) {
      if (std::uint16_t(cells.columns >> run * kRun) != 0) visit(run);
    }
  }

  Weights weights_from(int west) const {
    Weights along{across.blend(west).first,
                  std::min<int>(across.blend(west + kRun - 1).first + across.nodes_blended(), across.nodes)};
    for (int c = 0; c < std::min(kRun, across.cells - west); ++c) {
      const Blend blend = across.blend(west + c);
      for (int n = 0; n < 3; ++n) along.of_node[blend.first - along.first + n][c] = blend.weights[n];
    }
    return along;
  }

  Run blended(int row, const Weights& along) const {
    Run line{};
    for (int node = along.first; node < along.end; ++node) {
      const float value = ug_m3[row * across.nodes + node];
#pragma GCC unroll 4
      for (int c = 0; c < kRun; ++c) line[c] += value * along.of_node[node - along.first][c];
    }
    return line;
  }
};

}  // namespace tickgrid::models::fire
