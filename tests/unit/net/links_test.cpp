#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/filter.h>

#include "base/hash.hpp"
#include "net/links/wire.hpp"
#include "net/sockets.hpp"
#include "os/build.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

enum class Setting : u8 { plain, tls, threads };

std::ostream& operator<<(std::ostream& out, Setting setting) {
  return out << std::array{"plain", "tls", "threads"}.at(raw(setting));
}

/// Each test runs in the clear, with TLS, and with TLS on link threads.
class LinksTest : public testing::TestWithParam<Setting> {
 protected:
  host::HostOptions options(Address listen = "127.0.0.1:0") const {
    return {.listen = std::move(listen),
            .credentials = GetParam() != Setting::plain ? std::optional(credentials_) : std::nullopt,
            .link_threads = GetParam() == Setting::threads ? 2U : 0U};
  }

  TemporaryFolder folder_;
  net::Credentials credentials_ = folder_.add_credentials();
  /// The control lane never leaves the loop.
  const protocol::Lane lane_ = GetParam() == Setting::threads ? protocol::Lane::tick : protocol::Lane::control;
};

INSTANTIATE_TEST_SUITE_P(, LinksTest, testing::Values(Setting::plain, Setting::tls, Setting::threads),
                         testing::PrintToStringParamName());

/// For tests that play one end themselves, in the clear. Each runs on the loop alone, and with link threads.
class RawLinksTest : public testing::TestWithParam<u32> {
 protected:
  const host::HostOptions options_{.link_threads = GetParam()};
  const protocol::Lane lane_ = GetParam() > 0 ? protocol::Lane::tick : protocol::Lane::control;
};

INSTANTIATE_TEST_SUITE_P(, RawLinksTest, testing::Values(0U, 2U),
                         [](const auto& test) { return test.param > 0 ? "threads" : "loop"; });

void expect_link_works(TestHost& from, TestHost& to, protocol::Lane lane = protocol::Lane::control) {
  from.send(to.address(), lane, protocol::Receipt{.tick = 7});
  const auto received = to.next<protocol::Received>();
  EXPECT_EQ(received.from, from.address());
  EXPECT_EQ(std::get<protocol::Receipt>(received.message).tick, 7);
}

void expect_refusal_on_both_sides(TestHost& from, TestHost& to, protocol::Lane lane = protocol::Lane::control) {
  from.send(to.address(), lane, protocol::Receipt{});
  EXPECT_EQ(from.next<protocol::LinkBroken>().peer, to.address());
  EXPECT_EQ(from.metric("tickgrid_link_refusals_total"), 1);
  EXPECT_EQ(to.metric("tickgrid_link_refusals_total"), 1);
  EXPECT_FALSE(to.has_events());
}

TEST_P(LinksTest, MessagesOfEverySizeArriveWholeAndInOrder) {
  TestHost sender(options());
  TestHost receiver(options());
  std::vector<std::size_t> sizes{0, 1, 16 * KiB - 1, 16 * KiB, 20 * MiB, 0};
  for (u64 i = 0; i < 1000; ++i) sizes.push_back(hash_pair(i, 0) % (u64{2} << i % 18));
  for (const protocol::Lane lane : {protocol::Lane::tick, protocol::Lane::bulk}) {
    sender.act([&](protocol::Effects& effects) {
      for (u32 i = 0; i < sizes.size(); ++i) {
        effects.send(receiver.address(), lane, protocol::Frame{.sequence = i, .batches = patterned(sizes[i], i)});
      }
    });
    for (u32 i = 0; i < sizes.size(); ++i) {
      const auto frame = receiver.next_message<protocol::Frame>();
      ASSERT_EQ(frame.sequence, i);
      ASSERT_TRUE(frame.batches.text() == patterned(sizes[i], i).text()) << i;
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(frame.batches.data()) % 16, 0);
    }
  }
  EXPECT_FALSE(sender.has_events());
}

TEST_P(LinksTest, AProcessCanSendToItself) {
  TestHost alone(options());
  expect_link_works(alone, alone, lane_);
}

TEST_P(LinksTest, AHostMayBeNamed) {
  TestHost sender(options());
  TestHost receiver(options("localhost:0"));
  EXPECT_TRUE(receiver.address().starts_with("localhost:"));
  expect_link_works(sender, receiver, lane_);
}

TEST_P(LinksTest, AMemberThatHasCalledIsReachedThoughItsNameDoesNotResolve) {
  host::HostOptions nameless = options();
  nameless.advertised_host = "no..such..name";  // It is refused without a word to any name server.
  TestHost caller(nameless);
  TestHost standby(options());
  expect_link_works(caller, standby, lane_);
  expect_link_works(standby, caller, lane_);
}

TEST_P(LinksTest, AnotherMemberAtTheAddressThatACallCameFromGetsNothing) {
  TestHost bystander(options());
  // Its calls come from 127.0.0.1, as they might from a proxy or from another of its machine's addresses.
  host::HostOptions nameless = options(fmt::format("127.0.0.2:{}", net::split_address(bystander.address())->port));
  nameless.advertised_host = "no..such..name";
  TestHost caller(nameless);
  TestHost standby(options());
  expect_link_works(caller, standby, lane_);
  standby.send(caller.address(), lane_, protocol::Receipt{});
  EXPECT_EQ(standby.next<protocol::LinkBroken>().peer, caller.address());
  expect_link_works(standby, bystander, lane_);
}

TEST_P(LinksTest, AnotherMemberThatANameLeadsToGetsNothingUnlessTheNameMayBeAnAlias) {
  host::HostOptions of_other = options();
  of_other.advertised_host = "other.invalid";
  TestHost other(of_other);
  const Address stale = fmt::format("localhost:{}", net::split_address(other.address())->port);
  TestHost sender(options());
  sender.send(stale, lane_, protocol::Receipt{.tick = 1});
  EXPECT_EQ(sender.next<protocol::LinkBroken>().peer, stale);

  host::HostOptions by_hand = options();
  by_hand.aliases = {stale};
  TestHost trusting(by_hand);
  trusting.send(stale, lane_, protocol::Receipt{.tick = 2});
  EXPECT_EQ(other.next_message<protocol::Receipt>().tick, 2);
}

TEST_P(LinksTest, AnAddressBelongsToTheProcessThatItLeadsTo) {
  TestHost receiver(options());
  TestHost owner(options());
  host::HostOptions replaced = options(fmt::format("127.0.0.2:{}", net::split_address(owner.address())->port));
  replaced.advertised_host = "127.0.0.1";
  TestHost namesake(replaced);
  expect_link_works(namesake, receiver, lane_);
  expect_link_works(owner, receiver, lane_);
  EXPECT_EQ(namesake.next<protocol::LinkBroken>().peer, receiver.address());
  namesake.send(receiver.address(), lane_, protocol::Receipt{.tick = 1});
  EXPECT_EQ(namesake.next<protocol::LinkBroken>().peer, receiver.address());
  expect_link_works(owner, receiver, lane_);
}

TEST(Links, ACoordinatorKeepsAnAddressForAProcessWithNoLinkToIt) {
  TestHost coordinator({.remembers_owners = true});
  TestHost owner;
  for (const u32 process : {1U, 2U}) {
    const Stranger member(coordinator.address());
    // The damaged envelope ends a link that is read.
    member.say(
        net::hello_line(
            {.build = os::build_id(), .cluster = hash_text(""), .address = owner.address(), .process = process}) +
        net::put_in_envelope(protocol::Receipt{.tick = process}).head + std::string(sizeof(net::Envelope), 'x'));
    member.listen();
  }
  EXPECT_EQ(coordinator.next_message<protocol::Receipt>().tick, 1);
  expect_link_works(owner, coordinator);
}

TEST_P(RawLinksTest, AnAddressThatLeadsNowhereGoesToItsLastClaimant) {
  TestHost receiver(options_);
  const Address address = free_address();
  std::deque<Stranger> members;
  for (const u32 process : {1U, 2U}) {
    members.emplace_back(receiver.address())
        .say(net::hello_line({.build = os::build_id(),
                              .cluster = hash_text(""),
                              .lane = lane_,
                              .address = address,
                              .process = process}) +
             net::put_in_envelope(protocol::Receipt{.tick = process}).head);
    EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, process);
  }
}

TEST_P(LinksTest, AnIdleLinkBreaksWithItsPeerAndIsMadeAgain) {
  TestHost sender(options());
  std::optional<TestHost> receiver(std::in_place, options(free_address()));
  const Address address = receiver->address();
  expect_link_works(sender, *receiver, lane_);
  receiver.reset();
  EXPECT_EQ(sender.next<protocol::LinkBroken>().peer, address);
  receiver.emplace(options(address));
  expect_link_works(sender, *receiver, lane_);
}

TEST_P(LinksTest, APeerThatStopsReadingForASecondLosesNothing) {
  TestHost sender(options());
  TestHost receiver(options());
  receiver.act([](protocol::Effects&) { std::this_thread::sleep_for(1s); });
  sender.send(receiver.address(), protocol::Lane::tick, protocol::Frame{.batches = patterned(32 * MiB)});
  EXPECT_EQ(receiver.next_message<protocol::Frame>().batches.size(), 32 * MiB);
  EXPECT_FALSE(sender.has_events());
}

TEST_P(LinksTest, TheLastMessagesLeaveBeforeTheProcessExits) {
  TestHost receiver(options());
  TestHost sender(options());
  expect_link_works(sender, receiver, lane_);
  sender.act([&](protocol::Effects& effects) {
    effects.send(receiver.address(), lane_, protocol::Receipt{.tick = 9});
    effects.exit = true;
  });
  EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, 9);
}

TEST_P(LinksTest, AnotherScenarioOrClusterIsRefused) {
  for (const bool scenario : {true, false}) {
    host::HostOptions other = options();
    other.scenario_fingerprint = scenario ? 1 : 0;
    other.cluster = scenario ? "" : "another";
    TestHost sender(other);
    TestHost receiver(options());
    expect_refusal_on_both_sides(sender, receiver, lane_);
  }
}

TEST_P(LinksTest, StrangersHarmNothing) {
  TestHost sender(options());
  TestHost receiver(options());
  std::deque<Stranger> silent;
  for (int i = 0; i < 200; ++i) silent.emplace_back(receiver.address());
  for (const Bytes& garbage : {patterned(100'000), Bytes::copy_of("GET / HTTP/1.1\r\n\r\n"),
                               Bytes::copy_of("tickgrid " + std::string(net::kMaxHelloBytes, '1'))}) {
    const Stranger stranger(receiver.address());
    stranger.say(garbage.text());
    EXPECT_EQ(stranger.listen().find("tickgrid"), std::string::npos);
  }
  expect_link_works(sender, receiver, lane_);
}

TEST(Links, AFloodFromOneAddressDoesNotPushOutAMemberThatIsSlowToGreet) {
  TestHost receiver;
  const Stranger member(receiver.address());
  std::deque<Stranger> flood;
  for (int i = 0; i < 4200; ++i) flood.emplace_back(receiver.address(), "127.0.0.66");
  EXPECT_EQ(flood.front().listen(), "");
  member.say(net::hello_line({.build = os::build_id(), .cluster = hash_text(""), .address = "somewhere:1"}));
  member.say(net::put_in_envelope(protocol::Receipt{.tick = 7}).head);
  EXPECT_EQ(receiver.next_message<protocol::Receipt>().tick, 7);
}

TEST_P(RawLinksTest, AMessageThatIsSlowToArriveIsReported) {
  TestHost receiver(options_);
  const Stranger member(receiver.address());
  member.say(net::hello_line(
      {.build = os::build_id(), .cluster = hash_text(""), .lane = protocol::Lane::tick, .address = "somewhere:1"}));
  const protocol::EncodedMessage message = net::put_in_envelope(protocol::Probe{1, patterned(3000)});
  const std::string bytes = message.head + std::string(message.body.text());
  std::size_t said = 0;
  for (; said + 1 < bytes.size() && !receiver.last_receiving(); std::this_thread::sleep_for(10ms))
    member.say(bytes.substr(said++, 1));
  EXPECT_EQ(receiver.last_receiving().value().peer, "somewhere:1");
  EXPECT_EQ(receiver.last_receiving().value().lane, protocol::Lane::tick);
  member.say(bytes.substr(said));
  EXPECT_EQ(receiver.next_message<protocol::Probe>().id, 1);
}

TEST(Links, AnotherAuthorityIsRefused) {
  const TemporaryFolder ours;
  const TemporaryFolder theirs;
  const net::Credentials member = ours.add_credentials();
  net::Credentials impostor = theirs.add_credentials();
  impostor.authority = member.authority;
  TestHost inside({.credentials = member});
  TestHost outside({.credentials = impostor});
  expect_refusal_on_both_sides(outside, inside);

  inside.send(outside.address(), protocol::Lane::control, protocol::Receipt{});
  inside.next<protocol::LinkBroken>();
  EXPECT_FALSE(outside.has_events());
}

TEST(Links, ARightHelloInTheClearGetsNothingFromAHostWithTls) {
  const TemporaryFolder folder;
  TestHost secure({.credentials = folder.add_credentials()});
  TestHost plain;
  plain.send(secure.address(), protocol::Lane::control, protocol::Receipt{});
  plain.next<protocol::LinkBroken>();
  EXPECT_FALSE(secure.has_events());
}

TEST_P(RawLinksTest, AMalformedMessageEndsOnlyItsLink) {
  TestHost receiver(options_);
  const Stranger member(receiver.address());
  member.say(
      net::hello_line({.build = os::build_id(), .cluster = hash_text(""), .lane = lane_, .address = "somewhere:1"}));
  member.say(net::put_in_envelope(protocol::EncodedMessage{"\xc1"}).head);
  EXPECT_TRUE(member.listen().starts_with("tickgrid"));
  TestHost sender(options_);
  expect_link_works(sender, receiver, lane_);
}

TEST(Links, NoChangedBitOfAMessageIsPassedOnOrWaitedFor) {
  const protocol::EncodedMessage sent = net::put_in_envelope(protocol::QueryPart{.request = 7, .rows = patterned(40)});
  const auto read = [](std::string_view bytes) {
    net::MessageReader reader;
    std::optional<protocol::Message> message;
    for (const char byte : bytes) {
      reader.space().front() = std::byte(byte);
      message = reader.filled(1);
    }
    return message;
  };
  const std::string intact = sent.head + std::string(sent.body.text());
  EXPECT_TRUE(read(intact));
  for (std::size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    std::string changed = intact;
    changed[bit / 8] = char(changed[bit / 8] ^ 1 << bit % 8);
    EXPECT_THROW(read(changed), net::Refusal) << bit;
  }
}

TEST(Links, OnlyTheBytesOfAChunkAreLeftToTheirOwnHash) {
  const auto read = [](const protocol::EncodedMessage& sent, std::size_t changed_at) {
    std::string bytes = sent.head + std::string(sent.body.text());
    bytes.at(changed_at) ^= 1;
    net::MessageReader reader;
    for (const char byte : bytes) {
      reader.space().front() = std::byte(byte);
      reader.filled(1);
    }
  };
  const protocol::EncodedMessage part = net::put_in_envelope(protocol::ChunkPart{.bytes = patterned(40)});
  for (std::size_t at = 0; at < part.head.size(); ++at) EXPECT_THROW(read(part, at), net::Refusal) << at;
  EXPECT_NO_THROW(read(part, part.head.size()));
  const protocol::EncodedMessage other =
      net::put_in_envelope(protocol::encode_message(protocol::QueryPart{.rows = patterned(40)}), true);
  EXPECT_THROW(read(other, other.head.size()), net::Refusal);
}

TEST(Links, NoChangedBitOfAHelloGivesAMemberAnotherAddressOrLane) {
  const net::Hello ours{.build = "0123abcd", .cluster = 1, .scenario = 2, .address = "10.0.0.2:8710"};
  const std::string intact = net::hello_line(ours);
  for (std::size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    std::string changed = intact;
    changed[bit / 8] = char(changed[bit / 8] ^ 1 << bit % 8);
    changed += net::put_in_envelope(protocol::Receipt{}).head;
    std::span<const std::byte> bytes = std::as_bytes(std::span(changed));
    EXPECT_THROW(net::require_alike(ours, net::HelloReader().feed(bytes).value()), net::Refusal) << bit;
  }
}

TEST(Links, AnImpossibleSizeIsRefusedUnderARightChecksum) {
  for (net::Envelope envelope :
       {net::Envelope{0, 0}, net::Envelope{net::kMaxPartBytes + 1, 0}, net::Envelope{1, net::kMaxPartBytes + 1}}) {
    envelope.own_checksum =
        hash_bytes(std::as_bytes(std::span(&envelope, 1)).first(offsetof(net::Envelope, own_checksum)));
    net::MessageReader reader;
    std::memcpy(reader.space().data(), &envelope, sizeof envelope);
    EXPECT_THROW(reader.filled(sizeof envelope), net::Refusal);
  }
}

TEST_P(RawLinksTest, APeerOutOfReachIsDialledAtMostTenTimesASecond) {
  TestHost sender(options_);
  for (const Address& nowhere : {free_address(), Address("no port")}) {
    const Instant began = net::clock_now();
    for (int i = 0; i < 4; ++i) {
      sender.send(nowhere, protocol::Lane::tick, protocol::Receipt{});
      const auto broken = sender.next<protocol::LinkBroken>();
      EXPECT_EQ(broken.peer, nowhere);
      EXPECT_EQ(broken.lane, protocol::Lane::tick);
    }
    EXPECT_GE(net::clock_now() - began, 300ms);
  }
}

/// As a partition does: every packet is dropped without a word. Returns false only if the kernel forbids the filter.
bool deafen(int socket) {
  sock_filter drop = BPF_STMT(BPF_RET, 0);
  const sock_fprog program{1, &drop};
  const int error = ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0 ? 0 : errno;
  if (error != 0 && error != EPERM) throw std::system_error(error, std::generic_category(), "SO_ATTACH_FILTER");
  return error == 0;
}

TEST_P(RawLinksTest, ASilentPathIsReportedAsStalledAndGetsNoBestEffortMessages) {
  asio::io_context context;
  net::Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const Address peer = net::join_address({"127.0.0.1", acceptor.local_endpoint().port()});
  TestHost sender(options_);
  const auto offer = [&] {
    sender.act([&](protocol::Effects& effects) {
      effects.sends = {{peer, protocol::Lane::tick, protocol::Ping{}, true}};
    });
  };
  offer();
  sender.send(peer, protocol::Lane::tick, protocol::Ping{});
  net::Tcp::socket socket = acceptor.accept();
  socket.wait(net::Tcp::socket::wait_read);
  if (!deafen(socket.native_handle())) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";

  sender.send(peer, protocol::Lane::tick, protocol::Frame{.batches = patterned(1000)});
  while (sender.next_stall().undelivered_bytes < 1000) {
  }
  EXPECT_EQ(sender.next_stall().peer, peer);
  offer();
  EXPECT_EQ(sender.metric("tickgrid_link_sent_messages_total{lane=\"tick\"}"), 2);
}

TEST_P(RawLinksTest, SilenceBreaksALinkWhetherItIsIdleOrBusyOrBeingMade) {
  asio::io_context context;
  net::Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const Address peer = net::join_address({"127.0.0.1", acceptor.local_endpoint().port()});
  TestHost sender(options_);
  std::vector<net::Tcp::socket> sockets;
  for (const protocol::Lane lane : {protocol::Lane::control, protocol::Lane::tick}) {
    sender.send(peer, lane, protocol::Receipt{});
    net::Tcp::socket& socket = sockets.emplace_back(acceptor.accept());
    socket.wait(net::Tcp::socket::wait_read);
    socket.send(asio::buffer(net::hello_line({.build = os::build_id(), .cluster = hash_text(""), .address = peer})));
    if (!deafen(socket.native_handle())) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  }
  ASSERT_TRUE(deafen(acceptor.native_handle()));
  sender.send(peer, protocol::Lane::tick, protocol::Receipt{});
  sender.send(peer, protocol::Lane::bulk, protocol::Receipt{});
  std::vector<protocol::Lane> broken;
  while (broken.size() < net::kLanes) broken.push_back(sender.next<protocol::LinkBroken>().lane);
  EXPECT_THAT(broken,
              testing::UnorderedElementsAre(protocol::Lane::control, protocol::Lane::tick, protocol::Lane::bulk));
}

/// The other end of this connection, which is in this process too.
int dialler_of(const net::Tcp::socket& accepted) {
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(file.path().filename());
    net::Tcp::endpoint far;
    auto size = socklen_t(far.capacity());
    if (::getpeername(descriptor, far.data(), &size) == 0 && far == accepted.local_endpoint()) return descriptor;
  }
  throw std::runtime_error("the other end is not in this process");
}

bool is_probed_by_its_dialler(const net::Tcp::socket& accepted) {
  int probes = 0;
  socklen_t size = sizeof probes;
  ::getsockopt(dialler_of(accepted), SOL_SOCKET, SO_KEEPALIVE, &probes, &size);
  return probes != 0;
}

TEST_P(RawLinksTest, OnlyTheFramesOfALargeWorkerAreKeptFromBbr) {
  asio::io_context context;
  TestHost sender(options_);
  for (const protocol::Lane lane : {protocol::Lane::control, protocol::Lane::tick}) {
    net::Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    const std::string usual = net::congestion_control_of(acceptor.native_handle());
    sender.send(net::join_address({"127.0.0.1", acceptor.local_endpoint().port()}), lane, protocol::Receipt{});
    net::Tcp::socket socket = acceptor.accept();
    socket.wait(net::Tcp::socket::wait_read);
    const bool is_replaced = usual.starts_with("bbr") && lane == protocol::Lane::tick && options_.link_threads > 0;
    EXPECT_EQ(net::congestion_control_of(dialler_of(socket)), is_replaced ? "reno" : usual);
  }
}

TEST(Links, TheKernelDoesNotProbeTheLinksOfRouters) {
  asio::io_context context;
  TestHost sender;
  for (const auto& message : std::array<protocol::Message, 2>{protocol::Greeting{}, protocol::Parcel{}}) {
    net::Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    sender.send(net::join_address({"127.0.0.1", acceptor.local_endpoint().port()}), protocol::Lane::control, message);
    net::Tcp::socket socket = acceptor.accept();
    socket.wait(net::Tcp::socket::wait_read);
    EXPECT_FALSE(is_probed_by_its_dialler(socket));
  }
}

TEST(Links, AnotherVersionOrBuildIsToldWhatOursIs) {
  TestHost receiver;
  for (const std::string& hello :
       {std::string("tickgrid 999 whatever may follow\n"),
        net::hello_line({.build = "0ther", .cluster = hash_text(""), .address = "somewhere:1"})}) {
    const Stranger other(receiver.address());
    other.say(hello);
    EXPECT_THAT(other.listen(), testing::HasSubstr(os::build_id()));
  }
  EXPECT_EQ(receiver.metric("tickgrid_link_refusals_total"), 2);
}

TEST_P(RawLinksTest, AMoveOfAnySizeMayWaitForItsLink) {
  asio::io_context context;
  const net::Listener never_reads(context, "127.0.0.1:0");
  TestHost sender(options_);
  const Bytes shared = patterned(MiB);
  sender.act([&](protocol::Effects& effects) {
    for (int i = 0; i < 4200; ++i)
      effects.send(net::join_address(never_reads.bound()), protocol::Lane::tick, protocol::Frame{.batches = shared});
  });
  while (sender.metric("tickgrid_link_sent_messages_total{lane=\"tick\"}") < 4200) std::this_thread::yield();
  EXPECT_GT(sender.metric("tickgrid_link_waiting_bytes{lane=\"tick\"}"), 4096.0 * MiB);
}

TEST(Links, ALinkBreaksRatherThanQueueWithoutBound) {
  asio::io_context context;
  const net::Listener never_reads(context, "127.0.0.1:0");
  TestHost sender;
  const Bytes shared = patterned(MiB);
  sender.act([&](protocol::Effects& effects) {
    for (int i = 0; i < 200; ++i)
      effects.send(net::join_address(never_reads.bound()), protocol::Lane::control, protocol::Frame{.batches = shared});
  });
  sender.next<protocol::LinkBroken>();
  EXPECT_LT(sender.metric("tickgrid_link_waiting_bytes{lane=\"control\"}"), 128.0 * MiB);
}

}  // namespace
}  // namespace tickgrid::runtime
