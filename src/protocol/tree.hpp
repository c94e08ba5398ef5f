// The tree up which reports are added, and down which bulletins are passed. The leader is its root. It follows from a
// roster alone, so nobody builds or repairs it; workers with close ids, which share machines, share branches.
#pragma once

#include "protocol/messages.hpp"

namespace tickgrid {

inline constexpr std::size_t kTreeFanOut = 48;

struct TreePlace {
  const Member* parent = nullptr;  ///< null: the leader
  std::vector<const Member*> children;
  /// The head of a top branch far from its own, and so on another machine: for a head, a second way down.
  const Member* opposite = nullptr;
};

/// The leader's children.
std::vector<const Member*> top_of_tree(const Roster& roster);
/// `member` is an element of the roster.
TreePlace place_in_tree(const Roster& roster, const Member& member);

Coverage coverage_of(std::span<const Range> ranges);

/// One tick's reports from the branches below some node.
class ReportSum {
 public:
  /// A second report from the same sender is ignored.
  void add(Report report);
  bool has(WorkerId sender) const { return std::ranges::count(senders_, sender) > 0; }
  bool has_all(std::span<const Member* const> senders) const {
    return std::ranges::all_of(senders, [&](const Member* member) { return has(member->id); });
  }
  const Report& sum() const { return sum_; }

 private:
  std::vector<WorkerId> senders_;
  Report sum_;
};

}  // namespace tickgrid
