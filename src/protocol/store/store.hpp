#pragma once

#include <memory>

#include "protocol/machine.hpp"

namespace tickgrid {

struct StoreOptions {
  StoreLocation self;
  Incarnation incarnation{};
  std::vector<Address> coordinators;
  /// The files that were in its folder when it started, which the host has synced.
  std::vector<std::string> files;
};

std::unique_ptr<Machine> make_store(StoreOptions options);

}  // namespace tickgrid
