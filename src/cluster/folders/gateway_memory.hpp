#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "os/files.hpp"
#include "os/unique_fd.hpp"
#include "protocol/gateway/options.hpp"

namespace tickgrid::cluster {

/// Where a gateway notes the ticks that it has published ahead of the log. It outlives the supervisor, but may not
/// outlive the machine, since a sync would hold up the ticks.
class GatewayMemory {
 public:
  static constexpr std::size_t kMarks = 4096;
  static constexpr std::size_t kBytes = kMarks * sizeof(protocol::PublishedMark);

  /// For a `node`, whose gateway must not depend on the machine's disk.
  GatewayMemory(std::string_view cluster, std::string_view machine);
  /// For `up`, whose runs are many. In a run's folder, it goes when the run does.
  explicit GatewayMemory(os::Path file);
  GatewayMemory(const GatewayMemory&) = delete;
  GatewayMemory& operator=(const GatewayMemory&) = delete;
  /// The gateway must have gone. The memory is freed unless a tick has yet to be compared.
  ~GatewayMemory();

  /// -1 if the system has no such memory to give.
  int descriptor() const { return memory_.get(); }

 private:
  os::Path file_;
  os::UniqueFd memory_;
};

}  // namespace tickgrid::cluster
