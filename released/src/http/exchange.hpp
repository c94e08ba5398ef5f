// A request and its response, independent of the HTTP library.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/utf8.hpp"
#include "http/problem_types.hpp"

namespace tickgrid::http {

using Headers = std::vector<std::pair<std::string, std::string>>;

struct Response {
  unsigned status = 200;
  std::string content_type;
  Bytes body;
  Headers headers;
};

Response respond_with(std::string content_type, std::string text);
inline Response respond_with_json(std::string text) { return respond_with("application/json", std::move(text)); }

/// Thrown by anything that handles a request, and sent as application/problem+json.
class Problem : public std::runtime_error {
 public:
  Problem(unsigned status, const std::string& detail, Headers headers = {})
      : std::runtime_error(shortened(detail, kMostDetailBytes)), status_(status), headers_(std::move(headers)) {}

  Problem(const ProblemType& type, const std::string& detail)
      : std::runtime_error(shortened(detail, kMostDetailBytes)), status_(type.status), type_(type) {}

  Response response() const;

 private:
  /// A detail may quote the request, and no room is reserved for a refusal that waits to be read.
  static constexpr std::size_t kMostDetailBytes = 4096;

  unsigned status_;
  std::optional<ProblemType> type_;
  Headers headers_;
};

/// Only a live input may have more, if its model can condense it, and then not in chunks.
inline constexpr u64 kMaxBodyBytes = 256 * KiB;

struct Request {
  std::string method;
  std::string path;
  std::map<std::string, std::string, std::less<>> parameters;
  std::map<std::string, std::string, std::less<>> headers;  ///< by their names in lower case
  /// Its Content-Length. A body of over kMaxBodyBytes is left unread until the route is known to take it.
  u64 declared_bytes = 0;
  std::string body;
  /// The client's address, by which limits are shared out.
  std::string source;
  /// Whether only the owner is served, and the client is somebody else.
  bool from_other_user = false;
  /// Of a POST: it had reached this machine by then, even if this process was standing still.
  Instant arrived_at = Instant::max();
  /// Whether the client has gone, so that nobody would read the response.
  std::function<bool()> is_abandoned;

  /// Empty if absent.
  std::string_view header(std::string_view name) const;

  // These throw a Problem that names the parameter and the fix.
  std::optional<i64> find_integer(std::string_view name, i64 least, i64 most) const;
  i64 integer(std::string_view name, i64 least, i64 most) const;
  /// The first choice is the default.
  std::string_view choice(std::string_view name, std::initializer_list<std::string_view> choices) const;
};

Problem body_too_large(u64 most_bytes);

/// Fills in the path and the parameters. Throws a Problem if the target is malformed.
void parse_target(std::string_view target, Request& request);

i64 parse_integer(std::string_view name, std::string_view text, i64 least, i64 most);

}  // namespace tickgrid::http
