#include "net/http_text.hpp"

#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/fields.hpp>

namespace tickgrid::net {

std::string response_head(unsigned status, std::initializer_list<HeaderView> headers, std::span<const Header> more) {
  using boost::beast::http::fields;
  constexpr unsigned kVersion = 11;
  fields all;
  for (const auto& [name, value] : headers) {
    if (!value.empty()) all.insert(name, value);
  }
  for (const auto& [name, value] : more) all.insert(name, value);
  return boost::beast::buffers_to_string(fields::writer(all, kVersion, status).get());
}

}  // namespace tickgrid::net
