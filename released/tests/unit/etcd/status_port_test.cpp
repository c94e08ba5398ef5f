#include "etcd/status_port.hpp"

#include "net/sockets.hpp"
#include "unit/host/harness.hpp"

#include <boost/asio/write.hpp>

namespace tickgrid::runtime {
namespace {

/// What is read from a beacon that says these parts, with a pause after each, and then stalls.
std::string read_in_parts(const std::vector<std::string>& parts, Duration pause) {
  asio::io_context context;
  net::Tcp::acceptor acceptor(context, {asio::ip::make_address("127.0.0.1"), 0});
  const Address address = "127.0.0.1:" + std::to_string(acceptor.local_endpoint().port());
  net::Tcp::socket caller(context);
  const std::jthread speaker([&] {
    acceptor.accept(caller);
    for (const std::string& part : parts) {
      net::ErrorCode hung_up;
      asio::write(caller, asio::buffer(part), hung_up);
      std::this_thread::sleep_for(pause);
    }
  });
  return etcd::StatusPort::read(address, std::nullopt);
}

TEST(StatusPort, NothingIsAddedToAnAnswerThatStalls) {
  const std::string said = "the first half of an entry";
  EXPECT_TRUE(said.starts_with(read_in_parts({said}, {})));
}

TEST(StatusPort, AnAnswerIsAwaitedWhileItKeepsArriving) {
  EXPECT_EQ(read_in_parts(std::vector<std::string>(130, "x"), 10ms), std::string(130, 'x'));
}

}  // namespace
}  // namespace tickgrid::runtime
