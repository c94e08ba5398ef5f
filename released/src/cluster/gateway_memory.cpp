#include "cluster/gateway_memory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tickgrid::cluster {

GatewayMemory::GatewayMemory(std::string_view cluster, std::string_view machine)
    : name_(fmt::format("/tickgrid-{}-{}.published", cluster, machine)) {
  os::UniqueFd memory(::shm_open(name_.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (::fstat(memory.get(), &status) == 0 && status.st_uid == ::geteuid() &&
      ::posix_fallocate(memory.get(), 0, kBytes) == 0)
    memory_ = std::move(memory);
}

GatewayMemory::~GatewayMemory() {
  std::string marks(kBytes, '\0');
  if (::pread(memory_.get(), marks.data(), kBytes, 0) == kBytes && marks.find_first_not_of('\0') == std::string::npos)
    ::shm_unlink(name_.c_str());
}

}  // namespace tickgrid::cluster
