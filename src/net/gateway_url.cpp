#include "net/gateway_url.hpp"

#include <fmt/format.h>

#include <boost/url/parse.hpp>

#include "net/address.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {

boost::urls::url_view parse_gateway_url(std::string_view text) {
  // These parts may hold a secret, so they are not quoted.
  if (text.find_first_of("@?#") != std::string_view::npos)
    throw UserError("a gateway's URL has no user, query or fragment; give a token with --token-file");
  const auto url = boost::urls::parse_uri(text);
  // The resolver would wrap a port that is too high round to another, as Boost's port_number() does.
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host_address().empty() ||
      (url->has_port() && !split_address(url->encoded_host_and_port()))) {
    throw UserError(fmt::format("\"{}\" is not a gateway's URL, such as http://127.0.0.1:8700", text));
  }
  return *url;
}

}  // namespace tickgrid::net
