#pragma once

#include <map>

#include "protocol/machine.hpp"

namespace tickgrid {

/// Workers that cannot reach the stores. Each hands over its tiles, waits as a spare, and is then tried again.
class Sidelines {
 public:
  /// Its wait is twice as long each time.
  void add(const Member& worker);
  /// It has stored a part after all.
  void pardon(WorkerId worker) { waits_.erase(worker); }
  /// A wait runs from when the worker is no longer needed, and ends with its process.
  void review(Instant now, auto&& is_alive, auto&& is_needed) {
    std::erase_if(waits_, [&](const auto& each) { return !is_alive(each.second.worker); });
    for (auto& [id, wait] : waits_) {
      if (wait.until && (*wait.until == kNever || is_needed(wait.worker))) wait.until = now + wait.length;
      if (wait.until <= now) wait.until.reset();
    }
  }

  bool holds(WorkerId worker) const { return waits_.contains(worker) && waits_.at(worker).until; }
  /// For the operator. Empty if it holds nobody.
  std::string describe() const;

 private:
  struct Wait {
    Member worker;
    Duration length{};
    std::optional<Instant> until;
  };

  std::map<WorkerId, Wait> waits_;
};

}  // namespace tickgrid
