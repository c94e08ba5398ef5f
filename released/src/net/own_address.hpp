// How others can reach a machine whose name they may not know.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "net/address.hpp"

namespace tickgrid::net {

class OwnAddress {
 public:
  /// It blocks while names are looked up, and sends the others nothing.
  OwnAddress(const std::string& name, std::span<const Address> others);

  /// The name, unless even this machine finds nothing but loopback under it. Then it is the address from which this
  /// machine reaches one of the others.
  const std::string& host() const { return host_; }
  /// Whether it now reaches that one from another address. It does not block.
  bool has_changed() const;

 private:
  std::string host_;
  std::optional<HostAndPort> reached_;
};

}  // namespace tickgrid::net
