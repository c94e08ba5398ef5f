#pragma once

#include "world/network.hpp"

namespace tickgrid::sim {

/// etcd as a coordinator's host presents it: linearizable, but it may not say whether a write has applied. Every member
/// evaluates each transaction against its own database, which may rot, and answers from that alone.
class Etcd {
 public:
  using Contents = std::map<std::string, std::string>;

  /// Partitions can cut nodes off from this one.
  static constexpr NodeId kNode = ~NodeId{0};

  struct Member {
    Contents contents;
    u64 identity = 1;
    /// It answers nothing, although it misses no write.
    bool away = false;
    /// Like `away`, but a request to it fails only when its time is up.
    bool silent = false;
  };

  Etcd(Timeline& timeline, Random& random, const Network& network)
      : timeline_(timeline), random_(random), network_(network) {}

  void submit(std::shared_ptr<const Endpoint> writer, Transaction transaction,
              std::function<void(TransactionResult)> done);

  /// Every request is lost without an answer until the first of the other members has timed out and won an election.
  void lose_leader();

  /// What a member whose disk never rots would hold. The checkers follow this.
  const Contents& contents() const { return contents_; }
  /// Restores older contents, as can happen when members come back with old disks.
  void turn_back(Contents older);
  /// The transactions that applied, and the bytes that they put.
  Traffic written() const { return written_; }
  /// The number of requests of any kind, to all the members.
  u64 requests() const { return requests_; }

  std::vector<Member> members{1};
  /// While above 0, there is no quorum.
  int outages = 0;
  /// While above 0, answers are lost, and transactions apply late or twice.
  int unreliable_periods = 0;
  Duration slowest_answer = 4ms;
  /// If set, the values that a node writes and reads wait their turn on a link of this speed.
  std::optional<double> bytes_per_s;
  /// All that those links have been given.
  u64 carried_bytes = 0;
  std::function<void(const Endpoint& writer, const Transaction&)> on_commit = [](const auto&...) {};

 private:
  /// How long it will be until the node's link has carried these keys and values.
  Duration time_to_carry(NodeId node, const auto& pairs);
  TransactionResult apply(const Endpoint& writer, const Transaction& transaction);

  Timeline& timeline_;
  Random& random_;
  const Network& network_;
  Contents contents_;
  Traffic written_;
  std::map<NodeId, Duration> link_free_at_;
  u64 requests_ = 0;
  Duration elected_at_{};
};

std::optional<std::string> head_of(const Etcd::Contents& contents);

}  // namespace tickgrid::sim
