#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "os/unique_fd.hpp"
#include "protocol/gateway/options.hpp"

namespace tickgrid::cluster {

/// Where a machine's gateway notes the ticks that it has published ahead of the log. It outlives the `node`, but not
/// the machine, since a disk could hold up the ticks.
class GatewayMemory {
 public:
  static constexpr std::size_t kMarks = 4096;
  static constexpr std::size_t kBytes = kMarks * sizeof(protocol::PublishedMark);

  GatewayMemory(std::string_view cluster, std::string_view machine);
  GatewayMemory(const GatewayMemory&) = delete;
  GatewayMemory& operator=(const GatewayMemory&) = delete;
  /// The gateway must have gone. The memory is freed unless a tick has yet to be compared.
  ~GatewayMemory();

  /// -1 if the system has no such memory to give.
  int descriptor() const { return memory_.get(); }

 private:
  std::string name_;
  os::UniqueFd memory_;
};

}  // namespace tickgrid::cluster
