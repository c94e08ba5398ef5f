#include "net/handshake_budget.hpp"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "net/tls_context.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

std::string record_of(std::string_view contents) {
  return std::string("\x16\x03\x01") + char(contents.size() >> 8) + char(contents.size()) + std::string(contents);
}

class Strangers : public testing::Test {
 protected:
  bool is_admitted(std::string_view bytes) {
    const std::unique_ptr<SSL, void (*)(SSL*)> tls(SSL_new(context.get()), SSL_free);
    return net::Intake(tls.get()).admits(std::as_bytes(std::span(bytes)));
  }

  std::string client_hello() const {
    const std::unique_ptr<SSL, void (*)(SSL*)> tls(SSL_new(context.get()), SSL_free);
    SSL_set_bio(tls.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(tls.get());
    char* bytes = nullptr;
    const long size = BIO_get_mem_data(SSL_get_wbio(tls.get()), &bytes);
    return {bytes, std::size_t(size)};
  }

  TemporaryFolder folder;
  net::Credentials credentials = folder.add_credentials();
  net::TlsContext context = net::load_credentials(credentials);
};

TEST_F(Strangers, ALongHelloIsRefusedOnceItIsAnnouncedHoweverItIsCutAndWhateverCameBefore) {
  const std::string whole = record_of("\1\1\xff\1");
  const std::string cut = record_of("\1") + record_of("") + record_of("\1\xff") + record_of("\1");
  const std::string retry = client_hello() + std::string("\x14\3\3\0\1\1", 6);
  EXPECT_TRUE(is_admitted(retry + client_hello()));
  for (const std::string& bytes : {whole, cut, retry + whole, retry + cut}) EXPECT_FALSE(is_admitted(bytes));
}

TEST_F(Strangers, OnlyAFewHandshakesAreKeptAtALinksPort) {
  TestHost receiver({.credentials = credentials});
  const Stranger older(receiver.address());
  const std::string hello = client_hello();
  std::deque<Stranger> flood;
  for (int i = 1; i <= 250; ++i) flood.emplace_back(receiver.address(), "127.0.66." + std::to_string(i)).say(hello);
  flood.front().listen();
  older.say(hello + "no record");
  EXPECT_NE(older.listen(), "") << "the flood lasted until its deadline";
}

TEST(HandshakeBudget, TheTimeThatAHandlerReallyTakesIsChargedAndEndsTheReading) {
  asio::io_context context;
  net::Tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  const Stranger stranger(net::join_address({"127.0.0.1", acceptor.local_endpoint().port()}));
  stranger.say("ab");
  net::Admission admission(8);
  // This leaves 20 ms of the source's burst, and the test would have to rest for 8 s to earn what it then spends.
  const net::HandshakeBudget earlier(admission, "a", 980ms);
  net::TolledSocket costly(acceptor.accept(), std::make_shared<net::HandshakeBudget>(admission, "a", 0ms));

  char byte = 0;
  std::vector<net::ErrorCode> errors;
  for (const Duration work : {Duration(500ms), Duration{}}) {
    costly.async_read_some(asio::buffer(&byte, 1), [&](net::ErrorCode error, std::size_t) {
      errors.push_back(error);
      for (const Duration end = net::thread_time() + work; net::thread_time() < end;) {
      }
    });
    context.restart();
    context.run();
  }
  EXPECT_EQ(errors, (std::vector<net::ErrorCode>{{}, asio::error::connection_aborted}));
  EXPECT_FALSE(admission.admit(net::clock_now(), "a", [] {}));
  costly.handshake_budget()->lift();
  EXPECT_TRUE(admission.admit(net::clock_now(), "a", [] {}));
}

}  // namespace
}  // namespace tickgrid::runtime
