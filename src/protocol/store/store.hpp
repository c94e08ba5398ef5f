#pragma once

#include <memory>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

struct StoreOptions {
  StoreLocation self;
  Incarnation incarnation{};
  std::vector<Address> coordinators;
  /// The files that were in its folder when it started, which the host has synced.
  std::vector<std::string> files;
};

std::unique_ptr<StateMachine> make_store(StoreOptions options);

}  // namespace tickgrid::protocol
