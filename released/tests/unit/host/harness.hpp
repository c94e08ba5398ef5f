// Real hosts in the test's own process, each on its own thread.
#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "host/host.hpp"

namespace tickgrid {

/// Only a failing test waits this long.
inline constexpr Duration kTestTimeout = 30s;

/// A host whose machine does what the test says, and keeps its events for the test to look at.
class TestHost : private protocol::StateMachine {
 public:
  explicit TestHost(host::HostOptions options = {});
  ~TestHost() override;

  const Address& address() const { return host_.address(); }
  host::Host& host() { return host_; }

  /// Runs on the host's thread, which does nothing else meanwhile.
  void act(std::function<void(protocol::Effects&)> action);
  void send(const Address& to, protocol::Lane lane, protocol::Message message);

  /// Throws if no event comes.
  protocol::Event next_event();
  template <class Expected>
  Expected next() {
    return std::get<Expected>(next_event());
  }
  template <class Expected>
  Expected next_message() {
    return std::get<Expected>(next<protocol::Received>().message);
  }
  bool has_events();
  /// Reports of stalled links are kept apart from the events, since they recur and their number depends on timing.
  protocol::LinkStalled next_stall();
  /// So are reports of a message that is arriving.
  std::optional<protocol::LinkReceiving> last_receiving();

  /// The value of one sample on its metrics page.
  double metric(const std::string& sample);

 private:
  void handle(Instant now, protocol::Event event) override;
  Instant advance(Instant /*now*/) override { return kNever; }
  std::vector<protocol::Metric> metrics() const override { return {{"tickgrid_test_value", "Always 4.", 4}}; }

  host::Host host_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<protocol::Event> events_;
  std::optional<protocol::LinkStalled> stall_;
  std::optional<protocol::LinkReceiving> receiving_;
  std::thread thread_;
};

class TemporaryFolder {
 public:
  TemporaryFolder();
  ~TemporaryFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path add_file(const std::string& name, std::string_view contents) const;
  /// For a machine on loopback, from a new authority.
  net::Credentials add_credentials() const;

 private:
  std::filesystem::path path_;
};

/// A blocking connection that says whatever the test likes.
class Stranger {
 public:
  /// `source` is any address of 127.0.0.0/8.
  explicit Stranger(const Address& address, const std::string& source = "127.0.0.1");
  Stranger(const Stranger&) = delete;
  ~Stranger();

  void say(std::string_view bytes) const;
  /// Everything that comes before the other end hangs up.
  std::string listen() const;

 private:
  int socket_;
};

/// On loopback, where nobody listens, and which no test that runs beside this one will take.
Address free_address();

/// Bytes that depend on their place and on the seed.
Bytes patterned(std::size_t size, u64 seed = 0);

}  // namespace tickgrid
