#pragma once

#include "host/host.hpp"

namespace tickgrid::host {

/// Asks the leader whether the run is over, as a Host does, for a machine on which no role may be left to ask.
class EndingWatcher {
 public:
  /// `options.on_ending` is called on another thread. Throws a UserError if it cannot listen.
  explicit EndingWatcher(const HostOptions& options);
  ~EndingWatcher();

 private:
  class Running;
  std::unique_ptr<Running> running_;
};

}  // namespace tickgrid::host
