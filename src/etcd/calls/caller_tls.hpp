#pragma once

#include <optional>

#include "net/security/tls_context.hpp"

namespace tickgrid::etcd {

/// For a short call to another machine; null without credentials. A supervisor makes several such calls a second, and
/// parsing the files costs more than a handshake, so a context is lent, and serves later callers until the files'
/// contents change. No two callers have one at once, and none may alter it. Any thread may call this. Throws a
/// UserError.
net::TlsContext caller_tls(const std::optional<net::Credentials>& credentials);

}  // namespace tickgrid::etcd
