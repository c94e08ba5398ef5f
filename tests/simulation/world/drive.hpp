#pragma once

#include "protocol/state_machine.hpp"
#include "world/random.hpp"
#include "world/timeline.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// A store's folder, with a page cache in front of it. Requests complete in any order.
class Drive {
 public:
  using Files = std::map<std::string, Bytes>;

  enum class Health : u8 { good, full, failing_fsync };

  Drive(Timeline& timeline, Random& random) : timeline_(timeline), random_(random) {}

  void submit(DiskRequest request, std::function<void(DiskResult)> done);

  /// The process died: each request under way has not begun, or has reached the cache, or is done.
  void interrupt();
  void lose_power() { cached_.clear(); }

  /// Syncs the folder and lists it, as the real host does for a new process.
  std::vector<std::string> open();
  /// What would survive a power cut.
  const Files& durable() const { return durable_; }
  /// For faults that rot, wipe or turn back the disk.
  void overwrite(Files files);

  Health health = Health::good;
  /// Reads of chunks fail, and on a dead disk every change too. The files are none the worse for it.
  bool dead = false;
  bool unreadable = false;
  u64 capacity = std::numeric_limits<u64>::max();
  Duration slowest_request = 5ms;
  /// Every request takes this much longer.
  Duration added_delay{};
  /// Called when a file has become durable, and when the store has removed one.
  std::function<void(const std::string& file, bool present)> on_change = [](const std::string&, bool) {};

 private:
  DiskResult perform(const DiskRequest& request);
  DiskResult change_or_read(const DiskRequest& request);
  u64 free_bytes() const;

  Timeline& timeline_;
  Random& random_;
  Files durable_;
  Files cached_;
  std::map<u64, DiskRequest> under_way_;
  u64 submitted_ = 0;
};

}  // namespace tickgrid::sim
