#pragma once

#include <sys/types.h>

#include <functional>

#include "os/unique_fd.hpp"

namespace tickgrid::os {

/// Has a copy of this process do something once this object has ended, even if this process and its group are killed.
/// It must be made before any thread is started.
class ExitAction {
 public:
  /// `act` sees our memory as it is now, and none of our descriptors. Throws a std::system_error.
  explicit ExitAction(const std::function<void()>& act);

  void revoke();

 private:
  pid_t pid_ = 0;
  /// The copy waits for this end of a pipe to be closed.
  UniqueFd lifeline_;
};

}  // namespace tickgrid::os
