// A blocking HTTP client for a gateway. It uses only the public interface.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/basics.hpp"
#include "os/files.hpp"

namespace tickgrid::net {

struct HttpServer {
  /// "http://HOST:PORT" or "https://HOST:PORT".
  std::string url;
  std::string token;
  /// The certificate that must have signed the server's. If empty, any that the system trusts.
  os::Path authority;
  /// The run that it has been seen to serve, if any.
  std::string run;
  /// Whether to ask for the host by name, as a browser does. A gateway may then show its public certificate.
  bool is_public = false;
};

struct HttpAnswer {
  /// 0 if there was no answer, and then `body` says why.
  unsigned status = 0;
  std::string body;
  std::map<std::string, std::string> headers = {};
};

/// Keeps its connection from one request to the next. For one thread at a time.
class HttpClient {
 public:
  /// Throws a UserError if the URL or the authority is no good.
  explicit HttpClient(HttpServer server);
  HttpClient(HttpClient&&) noexcept;
  ~HttpClient();

  const std::string& url() const;

  /// A request that is stopped closes its connection, and has no answer.
  HttpAnswer get(const std::string& target, Duration timeout, const std::stop_token& stop = {});
  HttpAnswer post(const std::string& target, Duration timeout, const std::stop_token& stop = {});
  /// Later requests are meant for this run, and any other refuses them. Empty means whichever answers.
  void name_run(std::string run);

  /// Passes on the data of each server-sent event, until the stream ends, breaks, falls silent or is stopped.
  void follow(const std::string& target, const std::function<void(std::string_view)>& on_event,
              const std::stop_token& stop);

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace tickgrid::net
