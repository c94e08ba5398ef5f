#pragma once

#include <vector>

#include "protocol/ids.hpp"

namespace tickgrid::protocol {

struct GatewayOptions {
  Incarnation incarnation{};
  std::vector<Address> coordinators;
  /// Archives are read from a store on this machine, if there is one.
  std::string machine;
};

}  // namespace tickgrid::protocol
