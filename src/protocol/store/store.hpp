#pragma once

#include <functional>
#include <memory>

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

struct StoreOptions {
  StoreLocation self;
  Incarnation incarnation{};
  std::vector<Address> coordinators;
  /// The files that were in its folder when it started, which the host has synced.
  std::vector<std::string> files;
  /// A memory that outlives this process, and that no disk brings back. It holds the last entry that the store has
  /// claimed to witness, or 0 if its disk may have been old even then.
  LogIndex remembered{};
  std::function<void(LogIndex)> remember = [](LogIndex) {};
  /// Called before it exits, if that is because the run no longer needs it.
  std::function<void()> on_dismissal = [] {};
  /// If set, it asks the coordinators this every second. See Effects::ending.
  std::function<std::optional<AskEnding>()> ending_question;
  /// Its folder was copied, as from a backup, since it last witnessed anything.
  bool is_copy = false;
  /// As in WorkerOptions.
  std::function<Duration(Instant)> wall_time;
};

std::unique_ptr<StateMachine> make_store(StoreOptions options);

}  // namespace tickgrid::protocol
