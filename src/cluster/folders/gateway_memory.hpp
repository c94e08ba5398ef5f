#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "os/files.hpp"
#include "os/unique_fd.hpp"
#include "protocol/gateway/options.hpp"

namespace tickgrid::cluster {

/// Where a gateway notes the ticks that it has published ahead of the log, or is about to. It outlives the supervisor.
///
/// To outlive the machine, the gateway syncs some marks to the file `copy`, unless that path is empty.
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
  /// Replaces the marks in such a copy. It throws if the disk fails.
  static void sync(const os::Path& copy, std::span<const protocol::PublishedMark> marks);

 private:
  using Marks = std::vector<protocol::PublishedMark>;

  Marks read() const;
  void restore_from_copy();
  void write_copy(Marks marks) const;

  os::Path file_;
  os::Path copy_;
  os::UniqueFd memory_;
  bool is_forgotten_ = false;
};

}  // namespace tickgrid::cluster
