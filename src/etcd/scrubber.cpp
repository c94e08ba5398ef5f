#include "etcd/scrubber.hpp"

namespace tickgrid::etcd {
namespace {

constexpr Duration kCheckEvery = 5s;

std::optional<EtcdScrubber::Finding> check(const EtcdOptions& etcd, std::size_t member) {
  const EtcdAdmin admin(etcd);
  if (const auto members = admin.sample(member); !members[member] || protocol::find_damage(members, member).empty())
    return std::nullopt;

  // Only now is it worth reading the other members' copies.
  const auto members = admin.sample();
  const std::string damage = members[member] ? protocol::find_damage(members, member) : "";
  if (damage.empty()) return std::nullopt;
  const std::optional<std::size_t> donor = protocol::choose_donor(members, member);
  if (donor) admin.move_leadership(members[*donor].value().identity);
  return EtcdScrubber::Finding{damage, donor.has_value()};
}

}  // namespace

std::optional<EtcdScrubber::Finding> EtcdScrubber::poll() {
  const Instant now = std::chrono::steady_clock::now();
  if (!check_.valid() && now >= next_check_) check_ = std::async(std::launch::async, check, etcd_, member_);
  if (!check_.valid() || check_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  next_check_ = now + kCheckEvery;
  return check_.get();
}

}  // namespace tickgrid::etcd
