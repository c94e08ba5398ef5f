#include "cli/hold.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "cli/operate.hpp"
#include "net/sockets.hpp"
#include "os/resources.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kPatience = 120s;
/// After a signal, the request that is under way gets this long, and then so does the lifting of the pause.
constexpr Duration kGrace = 3s;
/// Longer than a gateway goes on repeating a pause that it could not confirm.
constexpr Duration kLifeOfAnOrder = 10s;

/// It does so twice, since the first may overtake a pause that is still on its way.
void lift_unattended(const std::vector<net::HttpServer>& servers, const std::string& resume) {
  cluster::GatewayClient gateway(servers);
  const Instant deadline = net::clock_now() + kPatience;
  const auto lift = [&] {
    for (; net::clock_now() < deadline; std::this_thread::sleep_for(500ms)) {
      const unsigned status = gateway.post(resume, deadline - net::clock_now()).status;
      if (status != 0 && status != 503) return;
    }
  };
  lift();
  std::this_thread::sleep_for(kLifeOfAnOrder);
  lift();
}

}  // namespace

Hold::Hold(cluster::GatewayClient& gateway, const std::vector<net::HttpServer>& servers) : gateway_(gateway) {
  gateway.give_up_when([this] { return is_interrupted() && net::clock_now() >= give_up_at_; });
  const std::optional<cluster::RunStatus> status = gateway.status(kPatience);
  if (!status) throw std::runtime_error(fmt::format("no answer from {}", gateway.url()));
  tick_ = status->tick;
  if (status->at_rest) return;
  if (status->intent == "run")
    fmt::print(stderr, "tickgrid: pausing the run, as one query cannot hold the grid; --step N avoids that\n");
  try {
    pause(servers);
  } catch (const std::exception&) {
    release();  // The pause may have taken effect all the same.
    throw;
  }
}

Hold::~Hold() {
  release();
  gateway_.give_up_when([] { return false; });
}

bool Hold::is_interrupted() {
  if (!give_up_at_ && signals_.wait(0s)) give_up_at_ = net::clock_now() + kGrace;
  return give_up_at_.has_value();
}

void Hold::pause(const std::vector<net::HttpServer>& servers) {
  const u64 holder = 1 + (os::random_word() >> 2);
  const std::string pause = fmt::format("/v1/pause?holder={}", holder);
  const std::string resume = fmt::format("/v1/resume?holder={}", holder);
  will_.emplace([&] { lift_unattended(servers, resume); });
  resume_ = resume;
  const net::HttpAnswer answer = retry_while_unavailable(gateway_, [&] { return gateway_.post(pause, kPatience); });
  is_pause_settled_ = answer.status != 0 && answer.status != 503;
  if (answer.status == 401 || answer.status == 403) resume_.clear();
  require_success(gateway_, answer);
  tick_ = boost::json::parse(answer.body).at("tick").as_int64();
}

void Hold::release() noexcept {
  if (give_up_at_) give_up_at_ = net::clock_now() + kGrace;
  try {
    if (!resume_.empty()) send_order(gateway_, resume_);
    if (will_ && is_pause_settled_) will_->revoke();
  } catch (const std::exception& error) {
    fmt::print(stderr,
               "tickgrid: {}; the run is still paused, until `tickgrid resume` unless a gateway answers within two "
               "minutes\n",
               error.what());
  }
}

}  // namespace tickgrid::cli
