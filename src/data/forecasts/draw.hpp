// What a user asks of an ensemble's members.
#pragma once

#include <string>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid::data {

struct Draw {
  u32 members = 0;
  u32 seed = 1;
  /// How far a member may differ from the forecast, either way.
  double wind_percent = 20;
  double wind_degrees = 20;
  double moisture_percent = 20;
  /// Each is KEY=LEAST:MOST, with a key of the model's table.
  std::vector<std::string> ranges = {};
};

/// One of `count` shares of the members. Parts I/2N and (I+N)/2N are together part I/N.
struct Part {
  u32 index = 0;
  u32 count = 1;

  /// Reads I/N. Throws a UserError.
  static Part parse(std::string_view text);
};

}  // namespace tickgrid::data
