#include "net/ports.hpp"

#include "net/sockets.hpp"
#include "tickgrid/settings.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

TEST(PortReservations, WaitsForAPortThatIsAboutToBeFreedButNotForEver) {
  asio::io_context context;
  std::optional<net::Listener> dying(std::in_place, context, "127.0.77.1:0");
  const Address address = net::join_address(dying->bound());
  EXPECT_THROW(net::PortReservations().reserve(address), UserError);
  const std::jthread death([&] {
    std::this_thread::sleep_for(50ms);
    dying.reset();
  });
  EXPECT_NO_THROW(net::PortReservations().reserve(address));
}

}  // namespace
}  // namespace tickgrid::runtime
