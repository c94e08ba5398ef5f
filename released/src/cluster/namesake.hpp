// Finds out whether another machine has this one's name.
#pragma once

#include <optional>

#include "net/address.hpp"
#include "net/tls.hpp"

namespace tickgrid::cluster {

/// Whether a role answers at the address within two seconds, lookup included, and says that the address is its own.
/// A stale name may lead to a role that goes by another.
bool is_address_claimed(const Address& address, const std::optional<net::Credentials>& credentials);

}  // namespace tickgrid::cluster
