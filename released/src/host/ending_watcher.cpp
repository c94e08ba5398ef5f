#include "host/ending_watcher.hpp"

#include <thread>

#include "host/routed_links.hpp"
#include "os/log.hpp"

namespace tickgrid::host {

class EndingWatcher::Running {
 public:
  explicit Running(HostOptions options) : options_(std::move(options)), thread_([this] { run(); }) {}
  ~Running() { context_.stop(); }

 private:
  void run() {
    while (!context_.stopped()) {
      try {
        links_.send(questions_for_ending(options_));
        for (const Instant next = net::clock_now() + kAskForEndingEvery; context_.run_one_until(next) > 0;) listen();
      } catch (const std::exception& error) {
        os::write_log_rate_limited(protocol::LogEvent::Level::warning, "ending_unheard", error.what());
        std::this_thread::sleep_for(kAskForEndingEvery);
      }
    }
  }

  void listen() {
    links_.flush();
    for (const protocol::Event& event : std::exchange(events_, {})) {
      if (const protocol::Ending* ending = ending_in(event)) options_.on_ending(*ending);
    }
  }

  const HostOptions options_;
  asio::io_context context_{1};
  std::vector<protocol::Event> events_;
  RoutedLinks links_{context_, events_, options_};
  std::jthread thread_;
};

EndingWatcher::EndingWatcher(const HostOptions& options) : running_(std::make_unique<Running>(options)) {}

EndingWatcher::~EndingWatcher() = default;

}  // namespace tickgrid::host
