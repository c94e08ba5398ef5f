// Finds out whether another machine has this one's name.
#pragma once

#include <optional>

#include "runtime/address.hpp"
#include "runtime/tls.hpp"

namespace tickgrid::cli {

/// Whether a role answers at the address within two seconds, lookup included, and says that the address is its own.
/// A stale name may lead to a role that goes by another.
bool is_address_claimed(const Address& address, const std::optional<runtime::Credentials>& credentials);

}  // namespace tickgrid::cli
