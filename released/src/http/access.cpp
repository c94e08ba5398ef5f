#include "http/access.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/parse.hpp>

#include "net/local_user.hpp"

namespace tickgrid::http {
namespace {

/// Compares in constant time, whatever the secret's length and wherever the two differ.
bool is_token(std::string_view given, std::string_view secret) {
  const auto digest = [](std::string_view text) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
    SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), bytes.data());
    return bytes;
  };
  return CRYPTO_memcmp(digest(given).data(), digest(secret).data(), SHA256_DIGEST_LENGTH) == 0 && !secret.empty();
}

std::string_view token_in(const Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = request.header("authorization");
  return boost::istarts_with(header, kScheme) ? header.substr(kScheme.size()) : "";
}

/// Whether this host name is safe from DNS rebinding.
bool is_beyond_rebinding(std::string_view host_header) {
  const auto authority = boost::urls::parse_authority(host_header);
  if (!authority) return false;
  if (authority->host_type() != boost::urls::host_type::name) return true;
  const std::string name = authority->host();
  return boost::iequals(name, "localhost") || boost::iends_with(name, ".localhost");
}

/// The values that a browser may send as `Origin` from the page at this URL.
std::vector<std::string> origins_of(const std::string& text) {
  const auto url = boost::urls::parse_uri(text);
  const std::string scheme = url ? std::string(url->scheme()) : "";
  if ((scheme != "http" && scheme != "https") || url->host_address().empty() || !url->path().empty()) {
    throw UserError(fmt::format("\"{}\" is not a gateway's URL, such as https://head:8700", text));
  }
  const bool has_usual_port = !url->has_port() || url->port_number() == (scheme == "http" ? 80 : 443);
  const std::string port = has_usual_port ? "" : fmt::format(":{}", url->port_number());
  const std::string host = boost::to_lower_copy(url->host());
  std::vector<std::string> origins{fmt::format("{}://{}{}", scheme, host, port)};
  if (host == "127.0.0.1" || host == "[::1]") origins.push_back(fmt::format("{}://localhost{}", scheme, port));
  return origins;
}

}  // namespace

Access::Access(const HttpOptions& options, bool on_loopback)
    : read_token_(options.read_token),
      operator_token_(options.operator_token),
      on_loopback_(on_loopback),
      owner_only_(options.owner_only && on_loopback) {
  if (!on_loopback && !options.insecure && (options.certificate_file.empty() || operator_token_.empty())) {
    throw UserError(
        fmt::format("{} is beyond loopback, so the gateway needs a certificate and tokens there; "
                    "`tickgrid init` makes them, and --insecure does without",
                    options.listen));
  }
  for (const std::string& url : options.other_gateways)
    std::ranges::move(origins_of(url), std::back_inserter(other_origins_));
}

bool Access::is_from_other_gateway(const Request& request) const {
  return std::ranges::count(other_origins_, request.header("origin")) > 0;
}

Headers Access::cross_origin_headers(const Request& request) const {
  if (!is_from_other_gateway(request)) return {};
  Headers headers{{"Access-Control-Allow-Origin", std::string(request.header("origin"))}};
  if (request.method == "OPTIONS") {
    headers.emplace_back("Access-Control-Allow-Headers", "Authorization, Idempotency-Key, Tickgrid-Run");
    headers.emplace_back("Access-Control-Max-Age", "7200");
  } else {
    headers.emplace_back("Access-Control-Expose-Headers", "Tickgrid-Tick, Tickgrid-Epoch, Tickgrid-Run");
  }
  return headers;
}

bool Access::is_other_user(const net::Tcp::socket& socket) const {
  if (!owner_only_) return false;
  const std::optional<uid_t> user = net::local_user_of(socket);
  return user != ::geteuid() && user != uid_t{0};
}

bool Access::authenticates(const Request& request) const {
  if (request.from_other_user) return false;
  const std::string_view token = token_in(request);
  return !has_tokens() || is_token(token, operator_token_) || is_token(token, read_token_);
}

void Access::check(const Request& request, Right needed) const {
  if (!has_tokens()) return check_without_tokens(request, needed);
  const std::string_view token = token_in(request);
  if (needed == Right::none || is_token(token, operator_token_)) return;
  if (!is_token(token, read_token_)) {
    throw Problem(401, "send a valid token, as `Authorization: Bearer TOKEN`", {{"WWW-Authenticate", "Bearer"}});
  }
  if (needed == Right::operate) throw Problem(403, "this needs the operator's token");
}

/// Who connects stands in for a token, and so a page in that user's browser must not be able to borrow that.
void Access::check_without_tokens(const Request& request, Right needed) const {
  if (request.from_other_user && needed != Right::none) {
    throw Problem(403, "a local run serves only the user who started it, and root");
  }
  const std::string_view host = request.header("host");
  if (on_loopback_ && !host.empty() && !is_beyond_rebinding(host)) {
    throw Problem(403, "without tokens, the gateway answers only to `localhost` and to its IP address");
  }
  const std::string_view origin = request.header("origin");
  const bool is_own_page = origin.ends_with(fmt::format("://{}", host)) || is_from_other_gateway(request);
  if (needed == Right::operate && !origin.empty() && !is_own_page) {
    throw Problem(403, "a page of another site may not operate the run");
  }
}

}  // namespace tickgrid::http
