#pragma once

#include "partition/forecast/load.hpp"

namespace tickgrid::protocol {

/// Cuts RebuildOrder::windows, so that the members of a crew get the load in proportion to their `strengths`.
///
/// A chunk is fetched whole by each member that needs any of it, so most windows end where one of the `chunks` does.
/// Those and the `pieces` are each ascending and disjoint.
std::vector<grid::TileKey> cut_windows(std::span<const double> strengths, std::span<const partition::RangeLoad> pieces,
                                       std::span<const grid::Range> chunks);

/// Like cut_windows(), unless that gives some member a larger share of the bytes than its `most_shares`. They are then
/// divided in proportion to those, which must add up to 1 or more.
std::vector<grid::TileKey> cut_windows_to_fit(std::span<const double> strengths, std::span<const double> most_shares,
                                              std::span<const partition::RangeLoad> pieces,
                                              std::span<const grid::Range> chunks);

}  // namespace tickgrid::protocol
