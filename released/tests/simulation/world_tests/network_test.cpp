// The simulated network underlies all the simulator's tests, so it is checked against arithmetic.
#include "world/network.hpp"

#include <gtest/gtest.h>

namespace tickgrid::sim {
namespace {

constexpr NodeId kCapped = 0;
constexpr NodeId kPeers = 12;
constexpr double kBytesPerS = 1e6;
/// Covers the messages' headers, which the expected times leave out.
constexpr double kToleranceMs = 1;

/// One node with a capped link, and peers without. Nothing else in this network takes time.
class CappedLink : public testing::TestWithParam<bool> {
 protected:
  struct Arrival {
    NodeId peer = 0;
    Duration at{};
    /// The bytes that have arrived from or at all peers so far, with their headers.
    u64 total_bytes = 0;
  };

  CappedLink() {
    for (NodeId node = 0; node <= kPeers; ++node) {
      endpoints_.push_back(network_.open(std::to_string(node), node, [this, node](const Event& event) {
        if (std::holds_alternative<LinkReceiving>(event)) return;
        const NodeId peer = node == kCapped ? NodeId(std::stoul(std::get<Received>(event).from)) : node;
        arrivals_.push_back({peer, timeline_.now(), total_bytes(&Endpoint::received)});
      }));
    }
    network_.impair(kCapped, {.bytes_per_s = kBytesPerS});
  }

  /// The test's parameter says whether the capped node sends or receives.
  void transfer(NodeId peer, u64 bytes) {
    const auto [from, to] = GetParam() ? std::pair(kCapped, peer) : std::pair(peer, kCapped);
    const Frame frame{.batches = Bytes::copy_of(std::vector<std::byte>(bytes))};
    network_.send(endpoints_[from], {std::to_string(to), Lane::tick, frame});
  }

  void run_until(Duration time) {
    timeline_.run_until(time, [] { return false; });
  }

  u64 total_bytes(std::array<Traffic, 3> Endpoint::*direction) const {
    u64 bytes = 0;
    for (const auto& endpoint : endpoints_) bytes += (*endpoint.*direction)[raw(Lane::tick)].bytes;
    return bytes;
  }

  double last_arrival_ms(NodeId peer) const {
    return in_ms(std::ranges::find(arrivals_.rbegin(), arrivals_.rend(), peer, &Arrival::peer)->at);
  }

  /// Each transfer is sent before those before it can have ended, so that the link is never idle.
  void keep_busy() {
    for (int round = 0; round < 300; ++round) {
      transfer(random_.between(NodeId{1}, kPeers), random_.one_in(10) ? 300'000 : random_.between(1000u, 20'000u));
      run_until(timeline_.now() + 1ms);
    }
    run_until(1h);
    ASSERT_EQ(arrivals_.size(), 300);
  }

  Timeline timeline_{Timeline::Detail::none};
  Random random_{1};
  Network network_{timeline_, random_, {.latency = 0ns, .jitter = 0ns, .node_bytes_per_s = 1e18}};
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
  std::vector<Arrival> arrivals_;
};

double ms_for(u64 bytes) { return 1000 * double(bytes) / kBytesPerS; }

TEST_P(CappedLink, CarriesItsFullRateWhileItIsBusy) {
  keep_busy();
  EXPECT_NEAR(in_ms(arrivals_.back().at), ms_for(total_bytes(&Endpoint::sent)), 0.001);
}

TEST_P(CappedLink, NeverDeliversMoreThanItsRateAllows) {
  keep_busy();
  double most_early_ms = 0;
  for (const Arrival& arrival : arrivals_)
    most_early_ms = std::max(most_early_ms, ms_for(arrival.total_bytes) - in_ms(arrival.at));
  EXPECT_LT(most_early_ms, 0.001);
}

TEST_P(CappedLink, IsSharedEquallyByTheConnectionsThatAreBusy) {
  transfer(1, 1'000'000);
  transfer(2, 1'000'000);
  transfer(3, 10'000'000);
  run_until(1h);
  EXPECT_NEAR(last_arrival_ms(1), 3000, kToleranceMs);
  EXPECT_NEAR(last_arrival_ms(2), 3000, kToleranceMs);
  EXPECT_NEAR(last_arrival_ms(3), 12'000, kToleranceMs);
}

TEST_P(CappedLink, DelaysATransferByThoseThatBeginAfterIt) {
  transfer(1, 4'000'000);
  run_until(1s);
  transfer(2, 500'000);
  transfer(2, 500'000);
  run_until(1h);
  EXPECT_NEAR(in_ms(arrivals_.front().at), 2000, kToleranceMs);
  EXPECT_NEAR(last_arrival_ms(2), 3000, kToleranceMs);
  EXPECT_NEAR(last_arrival_ms(1), 5000, kToleranceMs);
}

TEST_P(CappedLink, SavesNoCapacityUpWhileItIsIdle) {
  transfer(1, 1000);
  run_until(10s);
  transfer(1, 1'000'000);
  run_until(1h);
  EXPECT_NEAR(last_arrival_ms(1), 11'000, kToleranceMs);
}

INSTANTIATE_TEST_SUITE_P(, CappedLink, testing::Bool(),
                         [](const auto& direction) { return direction.param ? "Sending" : "Receiving"; });

}  // namespace
}  // namespace tickgrid::sim
