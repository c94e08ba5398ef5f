#include "world/paths.hpp"

#include <utility>

#include "base/hash.hpp"
#include "protocol/timing.hpp"

namespace tickgrid::sim {

void Paths::use(NodeId from, NodeId to) {
  if (from == to) return;
  const Duration now = timeline_.now();
  std::shared_ptr<Path>& path = paths_[from][to];
  const Duration idle = path ? now - path->used_at : Duration::max();
  if (!path) paths_[to][from] = path = std::make_shared<Path>();
  path->used_at = now;
  if (coldness_ && idle > coldness_->cold_after) path->open_from = draw_opening(from, to);
  const bool was_linked = std::exchange(path->is_linked, true) && idle <= protocol::kLinkIdleTimeout;
  if (!was_linked && on_new_link) {
    on_new_link(from);
    on_new_link(to);
  }
}

Duration Paths::draw_opening(NodeId a, NodeId b) {
  if (hash_pair(std::min(a, b), std::max(a, b)) % coldness_->unconnectable_pair_one_in == 0) return Duration::max();
  const auto is_slow = [&](NodeId node) { return hash_pair(node, 1) % coldness_->slow_machine_one_in == 0; };
  const Duration longest = is_slow(a) || is_slow(b) ? coldness_->slow_first_contact : coldness_->usual_first_contact;
  return timeline_.now() + random_.between(Duration{}, longest);
}

bool Paths::is_open(NodeId from, NodeId to) const {
  if (!coldness_ || from == to) return true;
  const auto own = paths_.find(from);
  return own != paths_.end() && own->second.contains(to) && timeline_.now() >= own->second.at(to)->open_from;
}

std::size_t Paths::links_of(NodeId node) const {
  if (!paths_.contains(node)) return 0;
  return std::ranges::count_if(paths_.at(node), [&](const auto& path) {
    return path.second->is_linked && timeline_.now() - path.second->used_at <= protocol::kLinkIdleTimeout;
  });
}

}  // namespace tickgrid::sim
