// How commands reach a run while some of its gateways are gone.
#pragma once

#include "cli/run_status.hpp"
#include "runtime/process/http_client.hpp"

namespace tickgrid::cli {

/// Asks the gateway that answered last, and turns to the next if that one fails or falls silent.
///
/// An answer may rightly take minutes, so no timeout can tell a slow request from a dead gateway. While a request
/// waits, its gateway is therefore probed with a cheap one. If a probe goes unanswered, the next gateway gets the
/// request as well, and the first answer counts.
class GatewayClient {
 public:
  explicit GatewayClient(const std::vector<runtime::HttpServer>& gateways);

  runtime::HttpAnswer get(const std::string& target, Duration timeout);
  runtime::HttpAnswer post(const std::string& target, Duration timeout);
  std::optional<RunStatus> status(Duration timeout);
  /// The status without its workers, which costs the gateway the same however many there are.
  std::optional<RunStatus> brief_status(Duration timeout);

  /// The URL of the gateway from which the last answer, or failure, came.
  const std::string& url() const { return gateways_[last_].requests.url(); }

 private:
  struct Connections {
    runtime::HttpClient requests;
    runtime::HttpClient probes;
  };

  runtime::HttpAnswer ask(
      const std::function<runtime::HttpAnswer(runtime::HttpClient&, const std::stop_token&)>& request);

  std::vector<Connections> gateways_;
  std::size_t last_ = 0;
  std::size_t preferred_ = 0;
};

}  // namespace tickgrid::cli
