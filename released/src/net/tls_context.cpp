#include "net/tls_context.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "base/basics.hpp"
#include "net/fast_cipher.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {

TlsContext load_credentials(const Credentials& credentials) {
  TlsContext context(SSL_CTX_new_ex(fast_cipher_library(), nullptr, TLS_method()), SSL_CTX_free);
  ensure(context != nullptr, "OpenSSL cannot make a context");
  SSL_CTX* const tls = context.get();
  const auto require = [](int status, const std::filesystem::path& file, std::string_view fix) {
    if (status != 1) throw UserError(fmt::format("{}: {}; {}", file.string(), take_tls_error(), fix));
  };
  require(SSL_CTX_load_verify_file(tls, credentials.authority.c_str()), credentials.authority,
          "give the certificate of the cluster's authority, in PEM");
  require(SSL_CTX_use_certificate_chain_file(tls, credentials.certificate.c_str()), credentials.certificate,
          "give this machine's certificate, in PEM");
  require(SSL_CTX_use_PrivateKey_file(tls, credentials.key.c_str(), SSL_FILETYPE_PEM), credentials.key,
          "give the key of this machine's certificate, in PEM");

  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(tls, TLS1_3_VERSION);
  prefer_fast_cipher(tls);
  offer_cheap_groups(tls);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls, 0);
  // The other end has the authority's certificate already, and parsing one is a large part of a handshake.
  SSL_CTX_set_mode(tls, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  return context;
}

void prefer_fast_cipher(SSL_CTX* tls) {
  SSL_CTX_set_ciphersuites(tls, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
}

// A system's defaults may put P-384 first, with which a handshake takes several times as long.
void offer_cheap_groups(SSL_CTX* tls) { SSL_CTX_set1_groups_list(tls, "X25519:P-256:P-384"); }

std::string take_tls_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::strerror(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "an unknown error";
}

}  // namespace tickgrid::net
