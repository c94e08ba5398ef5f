#include "unit/host/harness.hpp"

#include <arpa/inet.h>

#include <fstream>
#include <future>

#include "base/hash.hpp"
#include "net/ports.hpp"
#include "net/sockets.hpp"

namespace tickgrid {

TestHost::TestHost(host::HostOptions options)
    : host_(std::move(options)), thread_([this] { EXPECT_EQ(host_.run(*this), 0); }) {}

TestHost::~TestHost() {
  act([](protocol::Effects& effects) { effects.exit = true; });
  thread_.join();
}

void TestHost::act(std::function<void(protocol::Effects&)> action) {
  host_.post([this, action = std::move(action)] { action(effects_); });
}

void TestHost::send(const Address& to, protocol::Lane lane, protocol::Message message) {
  act([=](protocol::Effects& effects) { effects.send(to, lane, message); });
}

void TestHost::handle(Instant /*now*/, protocol::Event event) {
  const std::lock_guard lock(mutex_);
  if (const auto* stall = std::get_if<protocol::LinkStalled>(&event)) {
    stall_ = *stall;
  } else if (const auto* receiving = std::get_if<protocol::LinkReceiving>(&event)) {
    receiving_ = *receiving;
  } else {
    events_.push_back(std::move(event));
  }
  arrived_.notify_all();
}

protocol::LinkStalled TestHost::next_stall() {
  std::unique_lock lock(mutex_);
  stall_.reset();
  ensure(arrived_.wait_for(lock, kTestTimeout, [this] { return stall_.has_value(); }), "no link stalled");
  return *stall_;
}

std::optional<protocol::LinkReceiving> TestHost::last_receiving() {
  const std::lock_guard lock(mutex_);
  return receiving_;
}

protocol::Event TestHost::next_event() {
  std::unique_lock lock(mutex_);
  ensure(arrived_.wait_for(lock, kTestTimeout, [this] { return !events_.empty(); }), "no event came");
  protocol::Event event = std::move(events_.front());
  events_.pop_front();
  return event;
}

bool TestHost::has_events() {
  const std::lock_guard lock(mutex_);
  return !events_.empty();
}

double TestHost::metric(const std::string& sample) {
  std::promise<std::string> promise;
  host_.post([&] { promise.set_value(host_.metrics()); });
  const std::string page = promise.get_future().get();
  const std::size_t at = page.find('\n' + sample + ' ');
  ensure(at != std::string::npos, "no such sample");
  return std::stod(page.substr(at + sample.size() + 2));
}

TemporaryFolder::TemporaryFolder() {
  std::string name = std::filesystem::temp_directory_path() / "tickgrid-test-XXXXXX";
  ensure(::mkdtemp(name.data()) != nullptr, "cannot make a temporary folder");
  path_ = name;
}

std::filesystem::path TemporaryFolder::add_file(const std::string& name, std::string_view contents) const {
  std::ofstream(path_ / name) << contents;
  return path_ / name;
}

net::Credentials TemporaryFolder::add_credentials() const {
  const net::KeyPair authority = net::create_authority("test");
  const net::KeyPair machine = net::issue_certificate(authority, "machine", {});
  return {add_file("authority.pem", authority.certificate), add_file("machine.pem", machine.certificate),
          add_file("machine.key", machine.key)};
}

Stranger::Stranger(const Address& address, const std::string& source) : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
  const timeval timeout{kTestTimeout / 1s, 0};
  ::setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  // Leaves the choice of port to connect(), as if the socket had not been bound.
  const int yes = 1;
  ::setsockopt(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  const net::Tcp::endpoint from(asio::ip::make_address(source), 0);
  ensure(::bind(socket_, from.data(), from.size()) == 0, "cannot bind");
  const net::Tcp::endpoint endpoint(asio::ip::address_v4::loopback(), net::split_address(address)->port);
  ensure(::connect(socket_, endpoint.data(), endpoint.size()) == 0, "cannot connect");
}

Stranger::~Stranger() { ::close(socket_); }

void Stranger::say(std::string_view bytes) const { ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL); }

std::string Stranger::listen() const {
  std::string heard;
  std::array<char, 4096> space{};
  ssize_t count = 0;
  while ((count = ::recv(socket_, space.data(), space.size(), 0)) > 0) heard.append(space.data(), count);
  ensure(count == 0 || errno == ECONNRESET, "the other end did not hang up");
  return heard;
}

Address free_address() {
  static net::PortReservations ports;
  return ports.reserve_any();
}

Bytes patterned(std::size_t size, u64 seed) {
  Buffer buffer(size + sizeof(u64));
  while (buffer.size() < size) buffer.append_value(hash_pair(seed, buffer.size()));
  return buffer.share().slice(0, size);
}

}  // namespace tickgrid
