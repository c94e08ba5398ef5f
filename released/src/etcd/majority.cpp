#include "etcd/majority.hpp"

#include <set>

#include "etcd/database.hpp"
#include "etcd/disk.hpp"

namespace tickgrid::etcd {

bool are_most_members(std::span<const Path> folders) {
  // A member is not listed for a moment while it rejoins.
  constexpr std::size_t kFewestMembers = 3;
  std::set<std::string> listed;
  std::set<std::string> present;
  for (const Path& folder : folders) {
    const EtcdDisk disk(folder);
    const u64 own_id = disk.read_log().member;
    for (const auto& [id, url] : read_peer_urls(folder / "member/snap/db")) {
      listed.insert(url);
      if (id == own_id && !disk.is_joining()) present.insert(url);
    }
  }
  return 2 * present.size() > std::max(listed.size(), kFewestMembers);
}

}  // namespace tickgrid::etcd
