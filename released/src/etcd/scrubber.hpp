#pragma once

#include <future>

#include "etcd/admin.hpp"
#include "etcd/disk.hpp"

namespace tickgrid::etcd {

/// Under this, each machine that is not in its cluster file has claimed a number.
constexpr std::string_view kMachinesPrefix = "/tickgrid-machines/";

/// Whether this member's copies of those claims match their checksums. Nothing if it does not answer.
std::optional<bool> has_sound_numbers(EtcdOptions etcd, std::size_t member);

/// Checks one member's copy of the log, and its files, every few seconds, so that damage is found before a coordinator
/// needs the copy, and before the other members are damaged too. The checks run on a thread of their own, since a
/// member may be slow.
class EtcdScrubber {
 public:
  struct Finding {
    /// Completes a sentence that begins with the member's name.
    std::string damage;
    /// The other members can do without it, and a sound one leads them, so it should rejoin now.
    bool may_rejoin = false;
  };

  EtcdScrubber(EtcdOptions etcd, std::size_t member, EtcdDisk disk)
      : etcd_(std::move(etcd)), member_(member), disk_(std::move(disk)) {}

  /// Starts a check if one is due, and returns the damage that a finished check has found.
  std::optional<Finding> poll();
  /// Discards the check that is under way. Call it when the member's disk has been replaced.
  void start_afresh() {
    check_ = {};
    rot_.clear();
  }

 private:
  std::optional<Finding> check();
  void check_files();

  EtcdOptions etcd_;
  std::size_t member_;
  EtcdDisk disk_;
  /// These two belong to the check's thread.
  std::string rot_;
  Instant next_file_check_;
  Instant next_check_;
  std::future<std::optional<Finding>> check_;
};

}  // namespace tickgrid::etcd
