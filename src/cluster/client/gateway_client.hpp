// How commands reach a run while some of its gateways are gone.
#pragma once

#include "cluster/client/run_status.hpp"
#include "net/http_client.hpp"

namespace tickgrid::cluster {

/// Asks the gateway that answered last. It turns to the next if that one fails, falls silent, answers 503, or hears no
/// leader.
///
/// An answer may rightly take minutes, so no timeout can tell a slow request from a dead gateway. While a request
/// waits, its gateway is therefore probed with a cheap one. If a probe goes unanswered, the next gateway gets the
/// request as well, and the first that serves it counts.
class GatewayClient {
 public:
  /// A client whose answers may fill its link needs a long `probe_timeout`, since the probes queue behind them.
  explicit GatewayClient(const std::vector<net::HttpServer>& gateways, Duration probe_timeout = 200ms);

  /// From now on a request asks this several times a second, and throws a std::runtime_error once it is true.
  void give_up_when(std::function<bool()> is_interrupted) { is_interrupted_ = std::move(is_interrupted); }

  net::HttpAnswer get(const std::string& target, Duration timeout);
  net::HttpAnswer post(const std::string& target, Duration timeout, const net::Posted& posted = {});
  /// For an order that must not be repeated: it goes to one gateway, whatever that answers.
  net::HttpAnswer post_once(const std::string& target, Duration timeout);
  std::optional<RunStatus> status(Duration timeout);
  /// The status without its workers, which costs the gateway the same however many there are.
  std::optional<RunStatus> brief_status(Duration timeout);

  /// From now on, the first run that answers is the only one that will. Another at its address answers 412.
  void keep_to_one_run() { keeps_to_one_run_ = true; }

  /// Whether the gateway that answered last serves a run that has come of this one by amendments.
  bool is_superseded();

  /// The URL of the gateway from which the last answer, or failure, came.
  const std::string& url() const { return gateways_[current_].requests.url(); }
  /// The first run that has answered, if any.
  const std::string& run() const { return run_; }
  /// Whether any has ever answered, so that a silence is no mistake in the address.
  bool has_answered() const { return has_answered_; }

 private:
  struct Connections {
    net::HttpClient requests;
    net::HttpClient probes;
  };
  using Request = std::function<net::HttpAnswer(net::HttpClient&, const std::stop_token&)>;

  net::HttpAnswer ask(const Request& request, bool is_status);
  /// Asks until one gateway has served the request or all have failed. The current gateway's answer is the first.
  std::vector<net::HttpAnswer> ask_in_turn(const Request& request, bool is_status);

  std::vector<Connections> gateways_;
  Duration probe_timeout_;
  std::size_t current_ = 0;
  bool has_answered_ = false;
  bool keeps_to_one_run_ = false;
  std::string run_;
  std::function<bool()> is_interrupted_ = [] { return false; };
};

}  // namespace tickgrid::cluster
