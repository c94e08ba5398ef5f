// Debian 12's OpenSSL does AES-GCM on 128 bits at a time. Intel's ipsec-mb does it on 512, several times as fast, so it
// is offered to OpenSSL as a provider of that one cipher. TLS itself, with its keys and nonces, is still OpenSSL's.
// See journal/checkpoint-cost.md.
#pragma once

#include <openssl/types.h>

namespace tickgrid::net {

/// A library context that prefers that cipher. It serves TLS 1.3 only, since earlier versions ask more of a cipher.
/// Null, which to OpenSSL means its default context, on a processor that lacks the instructions.
OSSL_LIB_CTX* fast_cipher_library();

}  // namespace tickgrid::net
