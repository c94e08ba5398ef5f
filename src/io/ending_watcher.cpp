#include "io/ending_watcher.hpp"

#include <thread>

#include "io/links/links.hpp"
#include "io/log.hpp"

namespace tickgrid {

class EndingWatcher::Running {
 public:
  explicit Running(HostOptions options) : options_(std::move(options)), thread_([this] { run(); }) {}
  ~Running() { context_.stop(); }

 private:
  void run() {
    while (!context_.stopped()) {
      try {
        ask();
        for (const Instant next = clock_now() + kAskForEndingEvery; context_.run_one_until(next) > 0;) listen();
      } catch (const std::exception& error) {
        write_log_sparingly(Note::Level::warning, "ending_unheard", error.what());
        std::this_thread::sleep_for(kAskForEndingEvery);
      }
    }
  }

  void ask() {
    Effects questions;
    for (const Address& coordinator : options_.coordinators) questions.send(coordinator, Lane::control, AskEnding{});
    links_.send(std::move(questions.sends));
  }

  void listen() {
    for (const Event& event : std::exchange(events_, {})) {
      if (const Ending* ending = ending_in(event)) options_.on_ending(*ending);
    }
  }

  const HostOptions options_;
  asio::io_context context_{1};
  std::vector<Event> events_;
  Links links_{context_, events_, options_};
  std::jthread thread_;
};

EndingWatcher::EndingWatcher(const HostOptions& options) : running_(std::make_unique<Running>(options)) {}

EndingWatcher::~EndingWatcher() = default;

}  // namespace tickgrid
