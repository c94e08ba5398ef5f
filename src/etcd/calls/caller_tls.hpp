#pragma once

#include <optional>

#include "net/security/tls_context.hpp"

namespace tickgrid::etcd {

/// For a short call to another machine; null without credentials. A supervisor makes several such calls a second, and
/// parsing the files costs more than a handshake, so the context is kept until their contents change. Any thread may
/// call this, and none may alter the context. Throws a UserError.
net::TlsContext caller_tls(const std::optional<net::Credentials>& credentials);

}  // namespace tickgrid::etcd
