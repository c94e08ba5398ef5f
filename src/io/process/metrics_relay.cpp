#include "io/process/metrics_relay.hpp"

#include <thread>

#include "io/metrics_server.hpp"
#include "io/process/http_client.hpp"

namespace tickgrid {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

struct MetricsRelay::Running {
  Running(const Address& listen, const Address& target)
      : client({.url = "http://" + target}),
        server(context, listen, [this] { return fetch(); }),
        thread([this] { context.run(); }) {}

  std::string fetch() {
    HttpAnswer answer = client.get("/metrics", kPatience);
    return answer.status == 200 ? std::move(answer.body) : "";
  }

  HttpClient client;
  asio::io_context context{1};
  MetricsServer server;
  std::jthread thread;
};

MetricsRelay::MetricsRelay(const Address& listen, const Address& target)
    : running_(std::make_unique<Running>(listen, target)) {}

MetricsRelay::~MetricsRelay() { running_->context.stop(); }

}  // namespace tickgrid
