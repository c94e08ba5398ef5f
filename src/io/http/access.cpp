#include "io/http/access.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/authority_view.hpp>

#include "io/http/local_user.hpp"

namespace tickgrid::http {
namespace {

/// Takes the same time wherever they differ, and whatever the secret's length.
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

/// Whether nobody else's DNS can make this name mean this machine.
bool is_beyond_rebinding(std::string_view host_header) {
  const auto authority = boost::urls::parse_authority(host_header);
  if (!authority) return false;
  if (authority->host_type() != boost::urls::host_type::name) return true;
  const std::string name = authority->host();
  return boost::iequals(name, "localhost") || boost::iends_with(name, ".localhost");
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
}

bool Access::is_other_user(const Tcp::socket& socket) const {
  if (!owner_only_) return false;
  const std::optional<uid_t> user = local_user_of(socket);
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
  if (needed == Right::operate && !origin.empty() && !origin.ends_with(fmt::format("://{}", host))) {
    throw Problem(403, "a page of another site may not operate the run");
  }
}

}  // namespace tickgrid::http
