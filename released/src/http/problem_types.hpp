// The errors that a client may want to handle specially, by their `type` (RFC 9457). Any other error has the type
// "about:blank", and means no more than its status. docs/reference/http.md lists these types, and they never change.
#pragma once

#include <string_view>

namespace tickgrid::http {

struct ProblemType {
  std::string_view uri;
  std::string_view title;
  unsigned status = 0;
};

inline constexpr ProblemType kWindowTooLarge{"urn:tickgrid:problem:window-too-large", "Window too large", 400};
inline constexpr ProblemType kWorkerShortOfMemory{"urn:tickgrid:problem:worker-short-of-memory",
                                                  "Worker short of memory", 503};
inline constexpr ProblemType kGatewayOverloaded{"urn:tickgrid:problem:gateway-overloaded", "Gateway overloaded", 503};

}  // namespace tickgrid::http
