// For fault tests: TICKGRID_STRIKE="EVENT[:NTH]:kill|stop" has a process send itself SIGKILL or SIGSTOP at an exact
// step of the protocol. That is the NTH time (by default the first) that its state machine logs EVENT, at any level.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid::os {

struct Failpoint {
  std::string event;
  u64 nth = 1;
  int signal = 0;
};

/// Throws a UserError.
Failpoint parse_failpoint(std::string_view text);

/// A strike gains a fault at a moment that no outside signal could hit; that was not measured. It is off unless the
/// variable is set, since it kills the process. Set it only in tests (journal/audit.md has the fault suite).
std::optional<Failpoint> failpoint_from_environment();

}  // namespace tickgrid::os
