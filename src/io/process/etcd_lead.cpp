#include "io/process/etcd_lead.hpp"

#include <algorithm>

namespace tickgrid {
namespace {

constexpr Duration kCheckEvery = 1s;
constexpr Duration kCallPatience = 500ms;
constexpr Duration kLeastSlowSync = 30ms;
/// A single stall is no reason to move, since the writes that are under way must then be made again.
constexpr u32 kChecksToConfirm = 3;
/// The heir's disk is this many times quicker, so the lead does not go round among disks that are all slow.
constexpr int kLeastGain = 3;

}  // namespace

bool EtcdLead::poll() {
  const Instant now = std::chrono::steady_clock::now();
  if (!check_.valid() && now >= next_check_) {
    next_check_ = now + kCheckEvery;
    check_ = std::async(std::launch::async, [this] { return check(); });
  }
  return check_.valid() && check_.wait_for(0s) == std::future_status::ready && check_.get();
}

bool EtcdLead::check() {
  const std::optional<EtcdStatus> status = EtcdAdmin(etcd_, kCallPatience).status(member_);
  if (!status) return false;
  if (!status->leads) {
    syncs_[member_].reset();
    slow_checks_ = 0;
    return false;
  }
  const std::optional<Duration> own = sync_time_of(member_);
  if (!own) return false;
  slow_checks_ = *own >= kLeastSlowSync ? slow_checks_ + 1 : 0;
  if (slow_checks_ == 0) return false;

  std::vector<std::pair<Duration, std::size_t>> heirs;
  for (std::size_t other = 0; other < syncs_.size(); ++other) {
    const std::optional<Duration> time = other != member_ ? sync_time_of(other) : std::nullopt;
    if (time && kLeastGain * *time <= *own) heirs.emplace_back(*time, other);
  }
  if (slow_checks_ < kChecksToConfirm || heirs.empty()) return false;
  slow_checks_ = 0;
  std::ranges::sort(heirs);
  return std::ranges::any_of(heirs, [&](const auto& heir) { return pass_to(heir.second); });
}

std::optional<Duration> EtcdLead::sync_time_of(std::size_t member) {
  const std::optional<EtcdSyncs> now = EtcdAdmin(etcd_, kCallPatience).syncs(member);
  const std::optional<EtcdSyncs> before = std::exchange(syncs_[member], now);
  if (!now || !before || now->count <= before->count || now->took < before->took) return std::nullopt;
  return (now->took - before->took) / (now->count - before->count);
}

bool EtcdLead::pass_to(std::size_t heir) const try {
  const auto admin_of = [&](std::size_t member) {
    return EtcdAdmin({.endpoints = {etcd_.endpoints[member]}, .credentials = etcd_.credentials});
  };
  // A learner is sent the leader's database, and this leader may have been chosen because its own is sound.
  if (std::ranges::any_of(admin_of(member_).members(), &EtcdMember::learner)) return false;
  const std::optional<EtcdStatus> status = admin_of(heir).status(0);
  if (!status || !admin_of(heir).healthy()) return false;
  admin_of(member_).move_leadership(status->id);
  return true;
} catch (const EtcdError&) {
  return false;
}

}  // namespace tickgrid
