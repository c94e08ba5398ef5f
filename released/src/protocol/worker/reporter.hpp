#pragma once

#include <map>

#include "protocol/tree.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// A worker's node of the tree. It passes its own report up with those of its branch, and keeps them until the tick is
/// in the log, in case a link breaks, its parent is dropped or the leader changes.
///
/// It sends at once when it has one report from each child shard, since that is all that publishing needs. The rest
/// follow together, when every replica that is linked to it has reported.
class Reporter {
 public:
  Reporter(const WorkerContext& context, Effects& effects) : context_(context), effects_(effects) {}

  /// Adds this worker's own report, or one from a child.
  void add(Report report);
  /// Sends the reports through this tick to its parent on the other side as well.
  void cover(Tick tick);
  /// The reports that it has sent to its parent or the leader at this address, and that may still be needed.
  std::vector<Report> sent_to(const Address& peer) const;
  /// A profile bypasses the tree on its way to the leader, which can balance nothing until it has every worker's.
  void send(ProfileReport profile);
  /// The latest, if it went to the peer and may still be needed.
  const ProfileReport* profile_sent_to(const Address& peer) const;
  void resend_to(const Address& peer);
  void schedule_changed();
  /// The children whose reports keep it from passing on the oldest tick that it has stepped and still holds.
  std::vector<WorkerId> awaited() const;

 private:
  struct Node {
    std::vector<ReplicaReport> reports;
    bool covers = false;
    /// How many of the reports each recipient has been sent.
    std::map<Address, std::size_t> sent;
    /// Of the parent. An heir has been sent nothing, though it may have its predecessor's address.
    Tick parent_rebuilt_at = kNoTick;

    bool has(const Member& replica) const;
    bool has(ShardId shard) const;
  };

  void pass_up(Tick tick, Node& node);
  std::vector<Address> recipients(const ReplicaSet& own, const ReplicaSet* parent, bool covers) const;
  Report bundle(Tick tick, std::span<const ReplicaReport> reports) const;

  const WorkerContext& context_;
  Effects& effects_;
  std::map<Tick, Node> ticks_;
  std::optional<ProfileReport> profile_;
};

}  // namespace tickgrid::protocol
