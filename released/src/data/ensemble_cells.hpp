// When each member of an ensemble reached each cell, and the rasters that sum that up.
#pragma once

#include <map>

#include "data/raster_writer.hpp"
#include "data/replay.hpp"

namespace tickgrid::data {

/// It takes 8 bytes for each cell that a member has reached.
class EnsembleCells {
 public:
  /// Throws a UserError unless the model has a place, and an outlined layer with the time at which a cell was reached.
  explicit EnsembleCells(const Scenario& scenario);

  /// Returns the hectares that this member has reached. Any number of threads may call it at once.
  double add(Replay& member);

  /// write() would refuse such a folder, but only once every member has run.
  void require_no_export_in(const Path& folder) const;
  /// `model` is as GET /v1/model gives it, and `members` is the text of members.csv.
  void write(std::string_view model, Tick tick, std::string_view members, const Path& folder);

 private:
  struct Arrival {
    u32 cell = 0;  ///< in its square, row by row
    float time_s = 0;

    friend auto operator<=>(const Arrival&, const Arrival&) = default;
  };
  /// By the north and west sides of RasterWriter's squares.
  using Squares = std::map<std::pair<u32, u32>, std::vector<Arrival>>;

  void write_square(RasterWriter& writer, Point corner, std::vector<Arrival>& arrivals) const;

  Schema schema_;
  Georeference place_;
  double earliest_s_ = 0;
  std::size_t offset_in_row_ = sizeof(Point);

  std::mutex mutex_;
  u32 members_ = 0;
  Squares squares_;
};

}  // namespace tickgrid::data
