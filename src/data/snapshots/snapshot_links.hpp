#pragma once

#include "cluster/client/run_status.hpp"
#include "os/files.hpp"

namespace tickgrid::data {

/// One run's view of the links in a folder of snapshots, which several runs may share. Each link is there twice: with
/// the run's name, which no other run touches, and without, where it is that of the run which has set it last.
class SnapshotLinks {
 public:
  static constexpr const char* kLatest = "latest";
  static constexpr const char* kFinal = "final";
  /// What was `final` until the run turned out to have gone further.
  static constexpr const char* kWithdrawn = "withdrawn";

  /// Where a branch has started from. It names no run if this one is no branch.
  struct Origin {
    std::string run;
    Tick tick = kNoTick;
    /// It goes on in the place of these, wherever they have ended.
    std::vector<std::string> superseded = {};
  };

  /// A build that awaits its upgrade adds no link with the run's name. The run's own build may go on, and not know it.
  SnapshotLinks(Path folder, std::string run, bool awaits_upgrade = false)
      : folder_(std::move(folder)), run_(std::move(run)), awaits_upgrade_(awaits_upgrade) {}

  Path own(std::string_view link) const;
  /// The run's own, or else the shared one if that leads to a snapshot of this run.
  Path find(std::string_view link) const;
  /// That of the snapshot to which the link leads, as its name says. kNoTick if there is none.
  Tick tick_of(std::string_view link) const;
  std::vector<Path> to_set(std::string_view link) const;
  void set_latest(const std::string& snapshot) const;
  /// Whether no other run has set the link, or has removed it by going on from it.
  bool is_as_it_was_left(const std::string& link) const;
  /// Those that say that the run has ended, though it goes on. It may have ended as the run that it was started from.
  std::vector<Path> false_ends(const cluster::RunStatus& status) const;
  /// Cancels a reservation, and removes those of them that have fewer inputs than so many. Throws unless it is sure.
  void remove_ends(const Origin& origin, std::size_t least_inputs) const;
  void withdraw_final() const;

 private:
  std::array<Path, 4> ends() const;
  bool is_own_end(const std::string& target, const Origin& origin) const;

  Path folder_;
  std::string run_;
  bool awaits_upgrade_;
};

/// A writer holds one from before it reads the run. A gateway cancels it before it removes the false ends, so `final`
/// cannot be set behind its back. It is a folder, in which the links are made before they are moved into place.
class FinalReservation {
 public:
  explicit FinalReservation(SnapshotLinks links);
  FinalReservation(const FinalReservation&) = delete;
  FinalReservation& operator=(const FinalReservation&) = delete;
  ~FinalReservation() { cancel(links_); }

  static void cancel(const SnapshotLinks& links);
  /// Sets the links, or returns false if it has been cancelled.
  bool redeem(const std::string& snapshot) const;

 private:
  SnapshotLinks links_;
};

/// How the names of all the run's snapshots begin.
std::string snapshot_prefix(std::string_view run);
/// Likewise, of those of one tick.
std::string snapshot_prefix(std::string_view run, Tick tick);

}  // namespace tickgrid::data
