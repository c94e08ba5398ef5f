#pragma once

#include <memory>

#include "net/address.hpp"
#include "os/files.hpp"

namespace tickgrid::net {

/// Stands in front of etcd's metrics, as a MemberProxy does for its other ports. It serves a copy of the page on a
/// thread of its own, so that etcd is asked a few times a second at most, and sees no byte of anybody else's.
class MetricsRelay {
 public:
  /// `target` is a Unix socket. Throws a UserError if it cannot listen.
  MetricsRelay(const Address& listen, const os::Path& target);
  ~MetricsRelay();

 private:
  struct Running;
  std::unique_ptr<Running> running_;
};

}  // namespace tickgrid::net
