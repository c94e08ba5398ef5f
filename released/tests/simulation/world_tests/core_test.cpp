// What a one-core machine pays for its packets and its dials, checked against arithmetic.
#include <gmock/gmock.h>

#include "world/network.hpp"

namespace tickgrid::sim {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

/// Covers the messages' headers.
auto about(double ms) { return DoubleNear(ms, 0.002); }

class OneCore : public testing::Test {
 protected:
  /// Leaves a link up from the sender to the receiver.
  void warm_up() {
    send();
    pass(1s);
  }

  void send(u64 bytes = 0) {
    network_.send(sender_, {"receiver", Lane::tick, Frame{.batches = Bytes::copy_of(std::string(bytes, 'x'))}});
  }

  /// Returns when each message was delivered, in milliseconds from now.
  std::vector<double> pass(Duration time) {
    began_ = timeline_.now();
    timeline_.run_until(began_ + time, [] { return false; });
    return std::exchange(delivered_ms_, {});
  }

  Timeline timeline_{Timeline::Detail::none};
  Random random_{1};
  Network network_{
      timeline_, random_, {.latency = 1ms, .jitter = 0ns, .node_bytes_per_s = 1e18, .one_core = NetworkCosts{}}};
  Duration began_{};
  std::vector<double> delivered_ms_;
  std::shared_ptr<Endpoint> sender_ = network_.open("sender", 0, [](const Event&) {});
  std::shared_ptr<Endpoint> receiver_ =
      network_.open("receiver", 1, [this](const Event&) { delivered_ms_.push_back(in_ms(timeline_.now() - began_)); });
};

TEST_F(OneCore, EachEndPaysForAPacketAndForItsBytes) {
  warm_up();
  send();
  send();
  EXPECT_THAT(pass(1s), ElementsAre(about(0.06 + 1 + 0.06), about(0.06 + 1 + 0.06)));
  send(1'000'000);
  EXPECT_THAT(pass(1s), ElementsAre(about(3.66 + 1 + 3.66)));
}

TEST_F(OneCore, ANewOrIdleLinkCostsTwoRoundTripsAndTwoHandshakes) {
  int waits = 0;
  network_.on_wait_for_dial = [&](const Endpoint&, const Send&) { ++waits; };
  const auto cold = about(4 + 2 * 0.9 + 1 + 0.06);
  send();
  EXPECT_THAT(pass(59s), ElementsAre(cold));
  send();
  EXPECT_THAT(pass(61s), ElementsAre(about(1.12)));
  EXPECT_EQ(waits, 1);
  send();
  EXPECT_THAT(pass(1s), ElementsAre(cold));
  EXPECT_EQ(waits, 2);
}

TEST_F(OneCore, ADialWaitsForThePeersCore) {
  network_.core_of(1)->reserve(100ms);
  send();
  EXPECT_THAT(pass(1s), ElementsAre(about(100 + 0.9 + 1 + 0.9 + 1 + 0.06)));
}

TEST_F(OneCore, PacketsInterruptLongWorkAndDelayIt) {
  warm_up();
  Duration done_after{};
  network_.core_of(1)->compute(50ms, receiver_, [&] { done_after = timeline_.now() - began_; });
  send(1'000'000);
  EXPECT_THAT(pass(1s), ElementsAre(about(5 + 3.66)));
  EXPECT_THAT(in_ms(done_after), about(50 + 3.66));
}

}  // namespace
}  // namespace tickgrid::sim
