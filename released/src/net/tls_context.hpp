#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "net/tls.hpp"

namespace tickgrid::net {

using TlsContext = std::shared_ptr<SSL_CTX>;

/// For either end. It presents the certificate, and demands one from the same authority. Throws a UserError.
TlsContext load_credentials(const Credentials& credentials);

/// Puts AES-128-GCM first among the ciphers of TLS 1.3.
void prefer_fast_cipher(SSL_CTX* tls);

/// Offers only groups in which a key exchange is cheap. OpenSSL's own list lets a stranger choose one of 8,192 bits.
void offer_cheap_groups(SSL_CTX* tls);

/// Empties this thread's queue of OpenSSL's errors, and returns the first.
std::string take_tls_error();

}  // namespace tickgrid::net
