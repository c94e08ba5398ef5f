#include "http/server.hpp"

#include <thread>

#include "grid/description.hpp"
#include "host/host.hpp"
#include "http/api.hpp"
#include "http/listener.hpp"
#include "os/resources.hpp"

namespace tickgrid::http {
namespace {

std::size_t threads_for_clients() { return std::clamp(std::thread::hardware_concurrency() / 2, 2U, 12U); }

/// Readers can keep them all busy, so they leave half of the cores to any worker beside them.
std::size_t threads_for_rendering() { return std::clamp(os::usable_cores() / 2, 1U, 12U); }

/// The gateway's state machine, extended to pass its answers and ticks to the HTTP threads after each step.
class Server final : public gateway::Gateway {
 public:
  Server(host::Host& host, const Scenario& scenario, protocol::GatewayOptions options, const HttpOptions& http)
      : Gateway(scenario.kernel->schema(), std::move(options)),
        host_(host),
        listener_(http, threads_for_clients()),
        access_(http, listener_.on_loopback()),
        queue_(*this, [this] { host_.post([this] { queue_.serve(); }); }),
        streams_(scenario.kernel->schema(), queue_),
        end_remover_(http.remove_ends, queue_),
        services_{scenario,
                  grid::checked_description(*scenario.kernel),
                  http.other_gateways,
                  http.scenario_files,
                  host,
                  queue_,
                  streams_,
                  meters_,
                  renderers_,
                  condenser_,
                  end_remover_} {
    listener_.start(access_, [this](Connection& connection, Request request) {
      return answer(services_, access_, connection, std::move(request));
    });
  }

  ~Server() override {
    streams_.close();
    queue_.close();
    listener_.stop();
    streams_.join();
    renderers_.join();
    condenser_.join();
  }

  Instant advance(Instant now) override {
    publish(now);
    const Instant next = Gateway::advance(now);
    if (std::string why = problem().text; why != std::exchange(problem_, why)) streams_.note_trouble(std::move(why));
    queue_.deliver(take_answers());
    return next;
  }

 private:
  void publish(Instant now) {
    const auto head = stream_head();
    if (!head && std::exchange(head_, std::nullopt)) streams_.withhold();
    if (!head) return;
    auto published = take_published();
    if (published.empty() && head == head_) return;
    streams_.publish(std::move(published), *head);
    if (head_ && head->published > head_->published) meters_.count_tick(now);
    head_ = head;
  }

  host::Host& host_;
  Listener listener_;
  Access access_;
  GatewayQueue queue_;
  TickStreams streams_;
  GatewayMetrics meters_;
  asio::thread_pool renderers_{threads_for_rendering()};
  asio::thread_pool condenser_{1};
  EndRemover end_remover_;
  Services services_;
  std::optional<gateway::StreamHead> head_;
  std::string problem_;
};

}  // namespace

int run_gateway(host::Host& host, const Scenario& scenario, protocol::GatewayOptions options, const HttpOptions& http) {
  Server server(host, scenario, std::move(options), http);
  return host.run(server);
}

}  // namespace tickgrid::http
