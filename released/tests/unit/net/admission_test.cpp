#include "net/admission.hpp"

#include <gmock/gmock.h>

namespace tickgrid::runtime {
namespace {

using testing::ElementsAre;

TEST(Source, IsAnIpv4AddressOrAnIpv6Network) {
  const auto source = [](const char* address) { return net::source_of(asio::ip::make_address(address)); };
  EXPECT_EQ(source("2001:db8:0:1::1"), source("2001:db8:0:1:ffff::2"));
  EXPECT_NE(source("2001:db8:0:1::1"), source("2001:db8:0:2::1"));
  EXPECT_EQ(source("::ffff:10.0.0.1"), source("10.0.0.1"));
  EXPECT_NE(source("::ffff:10.0.0.1"), source("::ffff:10.0.0.2"));
}

/// Connections are named by their source's letter and a number.
struct ConnectionTableTest : testing::Test {
  void add(std::initializer_list<std::string> names, bool trusted = false) {
    for (const std::string& name : names) {
      const auto evict = [this, name] {
        evicted.push_back(name);
        slots.erase(name);
      };
      auto slot = table.add(name.substr(0, 1), evict, trusted);
      slots[name] = std::move(slot);
    }
  }

  net::ConnectionTable table{4};
  std::map<std::string, net::ConnectionTable::Slot> slots;
  std::vector<std::string> evicted;
};

TEST_F(ConnectionTableTest, TheSourceWithTheMostLosesItsOldest) {
  add({"a1", "b1", "b2", "b3", "b4", "c1", "d1", "e1"});
  EXPECT_THAT(evicted, ElementsAre("b1", "b2", "b3", "a1"));
  slots.erase("c1");
  add({"f1"});
  EXPECT_EQ(evicted.size(), 4);
  EXPECT_EQ(table.size(), 4);
}

TEST_F(ConnectionTableTest, ATrustedSourceKeepsAFewConnectionsAgainstManyOthers) {
  add({"a1", "a2", "a3"}, true);
  add({"b1", "c1", "d1"});
  EXPECT_THAT(evicted, ElementsAre("b1", "c1"));
}

/// Every handshake takes half a millisecond.
struct AdmissionTest : testing::Test {
  static constexpr Duration kHandshake = 500us;

  bool connect(const net::Source& source, bool authenticates = false) {
    auto ticket = admission.admit(now, source, [] {});
    if (!ticket) return false;
    admission.charge(*ticket, now, kHandshake);
    if (authenticates) admission.authenticate(*std::move(ticket));
    return true;
  }

  /// 5,000 connections a second for `length`, from each of the addresses in turn. Returns the share of the time spent.
  double flood(u64 addresses, Duration length) {
    Duration spent{};
    for (const Instant end = now + length; now < end; now += 200us) {
      if (connect(std::to_string(++attempts % addresses))) spent += kHandshake;
    }
    return double(spent.count()) / double(length.count());
  }

  net::Admission admission{100};
  Instant now{1h};
  u64 attempts = 0;
};

TEST_F(AdmissionTest, OneFloodingSourceGetsATwentiethOfTheTimeAndHoldsUpNobody) {
  flood(1, 10s);
  EXPECT_NEAR(flood(1, 10s), 0.05, 0.001);
  for (int i = 0; i < 9999; ++i) ASSERT_TRUE(connect("new", true));
}

TEST_F(AdmissionTest, HundredsOfSourcesGetATenthAndNewClientsStillGetIn) {
  flood(300, 30s);
  for (int i = 0; i < 100; ++i) {
    EXPECT_NEAR(flood(300, 100ms), 0.1, 0.03);
    EXPECT_TRUE(connect("new " + std::to_string(i), true));
  }
}

TEST_F(AdmissionTest, EndlessSourcesGetATenthAndThoseThatHaveAuthenticatedStillGetIn) {
  ASSERT_TRUE(connect("known", true));
  flood(UINT64_MAX, 10s);
  for (int i = 0; i < 100; ++i) {
    EXPECT_NEAR(flood(UINT64_MAX, 100ms), 0.1, 0.03);
    const auto ticket = admission.admit(now, "known", [] {});
    ASSERT_TRUE(ticket);
    EXPECT_LE(admission.serve_at(*ticket), now);
  }
}

TEST_F(AdmissionTest, AConnectionThatIsAdmittedCannotGoOnSpending) {
  auto ticket = admission.admit(now, "a", [] {});
  admission.charge(*ticket, now, 2s);
  EXPECT_GT(admission.serve_at(*ticket), now + 10s);
}

TEST_F(AdmissionTest, RefusalsSlowTheListenerDown) {
  while (connect("a")) EXPECT_LE(admission.accept_at(), now);
  for (int i = 0; i < 5000; ++i) connect("a");
  EXPECT_GT(admission.accept_at(), now + 100ms);
}

}  // namespace
}  // namespace tickgrid::runtime
