// Hands one tick's cells to GDAL, which runs in a process of its own.
#pragma once

#include <mutex>

#include "os/python.hpp"
#include "tickgrid/geometry.hpp"

namespace tickgrid::data {

/// No file appears in the folder until finish(). Any number of threads may add to it at once.
class RasterWriter {
 public:
  static constexpr u32 kSquareSide = 256;

  /// `model` is as GET /v1/model gives it. The rows will be those of a window with this `step` from cell (0, 0).
  /// It may also have `tables`, the texts of more files by their names, and `rivals`, the fields whose rasters show
  /// that the folder holds another kind of result. By default those are an ensemble's.
  RasterWriter(std::string_view model, Tick tick, i64 step, const Path& folder);

  /// Rows as in grid/window.hpp, in any order.
  void add(std::string_view rows);
  /// The values of the nth field in an aligned square, row by row, if `step` is 1. A square may come in several parts,
  /// each of which has zeros in place of the others' cells.
  void add_square(u32 field, Point corner, std::string_view values);
  /// Cells along the model's edge, which sampling would miss. They are not written, and may be of a later tick.
  void add_edge(std::string_view rows);
  void finish();

 private:
  void send(std::initializer_list<std::string_view> records);
  void send_record(std::string_view record);

  std::mutex sending_;
  std::exception_ptr failure_;
  std::optional<os::Python> python_;
  /// Closed first, upon which an unfinished program clears away its drafts.
  os::UniqueFd channel_;
};

}  // namespace tickgrid::data
