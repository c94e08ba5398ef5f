#include "etcd/endpoint.hpp"

#include "net/resolver.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::etcd {
namespace {

TEST(EtcdEndpoint, ReachesTheSecondAddressOfANameIfTheFirstIsSilent) {
  asio::io_context context;
  const auto first = asio::ip::make_address("127.61.0.1");
  const auto second = asio::ip::make_address("127.61.0.2");
  // A listener whose queue is full answers nobody.
  net::Tcp::acceptor silent(context, {first, 0});
  silent.listen(0);
  net::Tcp::socket queued(context);
  queued.connect(silent.local_endpoint());
  const auto port = silent.local_endpoint().port();
  net::Tcp::acceptor open(context, {second, port});
  asio::use_service<net::Resolver>(context).lookups = std::make_shared<net::Lookups>([=](const std::string&) {
    return net::Lookups::Addresses{first, second};
  });

  bool is_reached = false;
  open.async_accept([&](net::ErrorCode error, const net::Tcp::socket&) { is_reached = !error; });
  EtcdEndpoint endpoint(context, "member:" + std::to_string(port), nullptr, {});
  endpoint.post("/", "{}", net::clock_now() + kTestTimeout, [&](const EtcdAnswer&) { open.close(); });
  context.run();
  EXPECT_TRUE(is_reached);
}

}  // namespace
}  // namespace tickgrid::etcd
