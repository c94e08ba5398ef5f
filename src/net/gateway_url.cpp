#include "net/gateway_url.hpp"

#include <fmt/format.h>

#include <boost/url/parse.hpp>

#include "tickgrid/settings.hpp"

namespace tickgrid::net {

boost::urls::url_view parse_gateway_url(std::string_view text) {
  // These parts may hold a secret, so they are not quoted.
  if (text.find_first_of("@?#") != std::string_view::npos)
    throw UserError("a gateway's URL has no user, query or fragment; give a token with --token-file");
  const auto url = boost::urls::parse_uri(text);
  // The number of a port that is too high reads as 0. The resolver would wrap it round to another.
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host_address().empty() ||
      (url->has_port() && url->port_number() == 0)) {
    throw UserError(fmt::format("\"{}\" is not a gateway's URL, such as http://127.0.0.1:8700", text));
  }
  return *url;
}

}  // namespace tickgrid::net
