#include "net/links/same_machine.hpp"

#include <gmock/gmock.h>

#include "net/links/common.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::net {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSecret = "the cells of a chunk";

struct Connection {
  explicit Connection(asio::io_context& context) : dialler(context), listener(context) {
    Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    dialler.connect(acceptor.local_endpoint());
    acceptor.accept(listener);
    for (Tcp::socket* end : {&dialler, &listener}) end->set_option(Tcp::no_delay(true));
  }

  Tcp::socket dialler;
  Tcp::socket listener;
};

std::string receive_what_has_come(Tcp::socket& socket, int flags = 0) {
  std::string bytes(socket.available(), '\0');
  if (!bytes.empty()) bytes.resize(socket.receive(asio::buffer(bytes), flags));
  return bytes;
}

class SameMachine : public testing::Test {
 protected:
  /// Returns the bytes that reach the listener's socket for the secret. `relay` is called between all steps.
  std::string send_secret(
      Channel& dialler, Channel& listener, Tcp::socket& listening, const std::function<void()>& relay = [] {}) {
    std::string arrived;
    const auto read = [&](Channel& channel) {
      ensure(clock_now() < deadline_, "the secret has not arrived");
      relay();
      std::array<char, 7> space{};
      const auto bytes = std::as_writable_bytes(std::span(space));
      arrived.append(space.data(), channel.read(bytes.first(3), bytes.subspan(3)).bytes);
    };
    for (read(dialler); !dialler.established(); read(dialler)) read(listener);

    // The listener finds the secret right behind the end of the handshake.
    const auto await_more_than = [&](std::size_t bytes) {
      while (listening.available() <= bytes) read(dialler);
      return listening.available();
    };
    const std::size_t handshake_bytes = await_more_than(0);
    std::string secret(kSecret);
    const iovec piece{secret.data(), secret.size()};
    dialler.write({&piece, 1});
    await_more_than(handshake_bytes + secret.size() - 1);
    const std::string seen = receive_what_has_come(listening, MSG_PEEK);

    while (arrived.size() < secret.size()) read(listener);
    dialler.write({&piece, 1});
    while (arrived.size() < 2 * secret.size()) read(listener);
    EXPECT_EQ(arrived, secret + secret);
    return seen.substr(handshake_bytes);
  }

  Instant deadline_ = clock_now() + kTestTimeout;
  TemporaryFolder folder_;
  Credentials credentials_ = folder_.add_credentials();
  asio::io_context context_;
  std::vector<protocol::Event> events_;
  LinkShared shared_{.tls = load_credentials(credentials_)};
  LinkCommon member_{context_, events_, shared_};
  Connection direct_{context_};
  std::unique_ptr<Channel> listener_ = member_.make_channel(direct_.listener, Channel::End::listener);
};

TEST_F(SameMachine, WhatStaysInTheKernelIsEncrypted) {
  const auto dialler = member_.make_channel(direct_.dialler, Channel::End::dialler);
  EXPECT_THAT(send_secret(*dialler, *listener_, direct_.listener), Not(HasSubstr(kSecret)));
}

/// As with a tunnel, each end sees a peer on its own machine.
TEST_F(SameMachine, WhatPassesThroughAProxyIsEncrypted) {
  Connection to_proxy(context_);
  const auto relay = [&] {
    direct_.dialler.send(asio::buffer(receive_what_has_come(to_proxy.listener)));
    to_proxy.listener.send(asio::buffer(receive_what_has_come(direct_.dialler)));
  };
  const auto dialler = member_.make_channel(to_proxy.dialler, Channel::End::dialler);
  EXPECT_THAT(send_secret(*dialler, *listener_, direct_.listener, relay), Not(HasSubstr(kSecret)));
}

TEST_F(SameMachine, ADiallerStillNeedsAMembersCertificate) {
  const TemporaryFolder elsewhere;
  Credentials foreign = elsewhere.add_credentials();
  foreign.authority = credentials_.authority;
  LinkShared of_stranger{.tls = load_credentials(foreign)};
  const LinkCommon stranger{context_, events_, of_stranger};
  const auto dialler = stranger.make_channel(direct_.dialler, Channel::End::dialler);
  EXPECT_THROW(send_secret(*dialler, *listener_, direct_.listener), Refusal);
  EXPECT_TRUE(dialler->established());
  EXPECT_FALSE(listener_->established());
}

TEST(StaysOnMachine, OnlyIfNoPacketFromOutsideCanPassForItsOwn) {
  const auto stays = [](const char* one, const char* other) {
    return stays_on_machine(asio::ip::make_address(one), asio::ip::make_address(other));
  };
  EXPECT_TRUE(stays("127.0.0.1", "127.0.0.2"));
  EXPECT_TRUE(stays("::1", "::1"));
  EXPECT_TRUE(stays("192.0.2.1", "192.0.2.1"));
  EXPECT_FALSE(stays("192.0.2.1", "192.0.2.2"));
  EXPECT_FALSE(stays("127.0.0.1", "192.0.2.2"));
  EXPECT_FALSE(stays("2001:db8::1", "2001:db8::1"));
}

}  // namespace
}  // namespace tickgrid::net
