#include "io/http/server.hpp"

#include <thread>

#include "io/host.hpp"
#include "io/http/api.hpp"
#include "io/http/listener.hpp"

namespace tickgrid {
namespace http {
namespace {

std::size_t threads_for_clients() { return std::clamp(std::thread::hardware_concurrency() / 2, 2U, 4U); }

/// The machine, which after each step hands what it has for clients to the threads that serve them.
class Server final : public gateway::Gateway {
 public:
  Server(Host& host, const Scenario& scenario, GatewayOptions options, const HttpOptions& http)
      : Gateway(scenario.kernel->schema(), std::move(options)),
        host_(host),
        listener_(http, threads_for_clients()),
        access_(http, listener_.on_loopback()),
        queue_(*this, [this] { host_.post([this] { queue_.serve(); }); }),
        streams_(scenario.kernel->schema(), queue_),
        services_{scenario, scenario.kernel->describe(), host, queue_, streams_, meters_, renderers_} {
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
  }

  Instant advance(Instant now) override {
    publish(now);
    const Instant next = Gateway::advance(now);
    if (std::string why = trouble(); why != std::exchange(trouble_, why)) streams_.note_trouble(std::move(why));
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

  Host& host_;
  Listener listener_;
  Access access_;
  GatewayQueue queue_;
  TickStreams streams_;
  Meters meters_;
  asio::thread_pool renderers_{threads_for_clients()};
  Services services_;
  std::optional<gateway::StreamHead> head_;
  std::string trouble_;
};

}  // namespace
}  // namespace http

int run_gateway(Host& host, const Scenario& scenario, GatewayOptions options, const HttpOptions& http) {
  http::Server server(host, scenario, std::move(options), http);
  return host.run(server);
}

}  // namespace tickgrid
