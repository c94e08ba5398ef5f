#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "os/files.hpp"
#include "os/unique_fd.hpp"
#include "protocol/gateway/options.hpp"

namespace tickgrid::cluster {

/// Where a gateway notes the ticks that it has published ahead of the log, or is about to. It outlives the supervisor.
///
/// To outlive the machine, the marks that stay for a while are synced to the file `copy`, unless that path is empty.
/// The supervisor does that, so no tick waits for a disk. While the replicas keep up, no mark stays for so long.
class GatewayMemory {
 public:
  static constexpr std::size_t kMarks = 4096;
  static constexpr std::size_t kBytes = kMarks * sizeof(protocol::PublishedMark);

  /// For a `node`, whose gateway must not depend on the machine's disk.
  GatewayMemory(std::string_view cluster, std::string_view machine, os::Path copy);
  /// For `up`, whose runs are many. In a run's folder, it goes when the run does.
  GatewayMemory(os::Path file, os::Path copy);
  GatewayMemory(const GatewayMemory&) = delete;
  GatewayMemory& operator=(const GatewayMemory&) = delete;
  /// The gateway must have gone. The memory is freed unless a tick has yet to be compared.
  ~GatewayMemory();

  /// -1 if the system has no such memory to give.
  int descriptor() const { return memory_.get(); }
  /// No later gateway gets any of the marks.
  void forget();

 private:
  using Marks = std::vector<protocol::PublishedMark>;

  Marks read() const;
  void restore_from_copy();
  void keep_copying(const std::stop_token& stop);
  void write_copy(Marks marks);

  os::Path file_;
  os::Path copy_;
  os::UniqueFd memory_;
  /// Those that the copy holds.
  Marks copied_;
  std::jthread copier_;
};

}  // namespace tickgrid::cluster
