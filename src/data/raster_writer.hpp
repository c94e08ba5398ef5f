// Hands one tick's cells to GDAL, which runs in a process of its own.
#pragma once

#include "os/python.hpp"
#include "tickgrid/geometry.hpp"

namespace tickgrid::data {

/// No file appears in the folder until finish().
class RasterWriter {
 public:
  /// `model` is as GET /v1/model gives it. The rows will be those of a window with this `step` from cell (0, 0).
  RasterWriter(std::string_view model, Tick tick, i64 step, const Path& folder);

  /// Rows as in grid/window.hpp, in any order.
  void add(std::string_view rows);
  /// Cells along the model's edge, which sampling would miss. They are not written, and may be of a later tick.
  void add_edge(std::string_view rows);
  void finish();

 private:
  void send(std::string_view record);

  std::optional<os::Python> python_;
  /// Closed first, upon which an unfinished program clears away its drafts.
  os::UniqueFd channel_;
};

}  // namespace tickgrid::data
