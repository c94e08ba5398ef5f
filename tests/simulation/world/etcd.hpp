#pragma once

#include "world/network.hpp"

namespace tickgrid::sim {

/// etcd as a coordinator's host presents it: linearizable, and as unhelpful as it may be about what became of a write.
class Etcd {
 public:
  using Contents = std::map<std::string, std::string>;

  /// Partitions can cut nodes off from this one.
  static constexpr NodeId kNode = ~NodeId{0};

  Etcd(Timeline& timeline, Random& random, const Network& network)
      : timeline_(timeline), random_(random), network_(network) {}

  void submit(std::shared_ptr<const Endpoint> writer, Transaction transaction,
              std::function<void(TransactionResult)> done);

  const Contents& contents() const { return contents_; }
  /// What a member that comes back with an old disk can do.
  void turn_back(Contents older) { contents_ = std::move(older); }
  /// The transactions that applied, and the bytes that they put.
  Traffic written() const { return written_; }

  /// While above 0, there is no quorum.
  int outages = 0;
  /// While above 0, answers are lost, and transactions apply late or twice.
  int moods = 0;
  Duration slowest_answer = 4ms;
  std::function<void(const Endpoint& writer, const Transaction&)> on_commit = [](const auto&...) {};

 private:
  TransactionResult apply(const Endpoint& writer, const Transaction& transaction);

  Timeline& timeline_;
  Random& random_;
  const Network& network_;
  Contents contents_;
  Traffic written_;
};

}  // namespace tickgrid::sim
