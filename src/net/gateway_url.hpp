#pragma once

#include <boost/url/url_view.hpp>
#include <string_view>

namespace tickgrid::net {

/// Throws a UserError unless it is of HTTP or HTTPS, and has no parts but a host, a port and a path.
boost::urls::url_view parse_gateway_url(std::string_view text);

}  // namespace tickgrid::net
