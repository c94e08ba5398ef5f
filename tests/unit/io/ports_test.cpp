#include "io/process/ports.hpp"

#include "io/sockets.hpp"
#include "tickgrid/settings.hpp"
#include "unit/io/harness.hpp"

namespace tickgrid {
namespace {

TEST(PortBook, WaitsForAPortThatIsAboutToBeFreedButNotForEver) {
  asio::io_context context;
  std::optional<Listener> dying(std::in_place, context, "127.0.77.1:0");
  const Address address = join_address(dying->bound());
  EXPECT_THROW(PortBook().reserve(address), UserError);
  const std::jthread death([&] {
    std::this_thread::sleep_for(50ms);
    dying.reset();
  });
  EXPECT_NO_THROW(PortBook().reserve(address));
}

}  // namespace
}  // namespace tickgrid
