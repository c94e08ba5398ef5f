#include "etcd/lead.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/backoff.hpp"

namespace tickgrid::etcd {
namespace {

constexpr Duration kCheckEvery = 1s;
/// A name server that is down takes one of these seconds.
constexpr Duration kCallTimeout = 2s;
constexpr Duration kLeastSlowSync = 30ms;
/// A single stall is no reason to move, since the writes that are under way must then be made again.
constexpr u32 kChecksToConfirm = 3;
/// The heir's disk is this many times quicker, so the lead does not go round among disks that are all slow.
constexpr int kLeastGain = 3;

constexpr Duration kLookEvery = 250ms;
/// This doubles each time, since it may be the others that are slow, and an entry must be able to reach them in the
/// end.
constexpr Backoff kStuckAfter{.first = 2s, .most_doublings = 6};
constexpr Duration kForgetAfter = 10min;

}  // namespace

EtcdLead::Finding EtcdLead::poll() {
  const bool is_done = check_.valid() && check_.wait_for(0s) == std::future_status::ready;
  const Finding finding = is_done ? check_.get() : Finding::nothing;
  const Instant now = std::chrono::steady_clock::now();
  if (!check_.valid() && finding == Finding::nothing && now >= next_check_) {
    next_check_ = now + kCheckEvery;
    check_ = std::async(std::launch::async, [this] { return check(); });
  }
  return finding;
}

EtcdLead::Finding EtcdLead::check() {
  if (etcd_.endpoints.size() == 1) return Finding::nothing;
  const std::optional<EtcdStatus> status = admin_of(member_).status(0);
  if (!status || !status->leads) {
    syncs_[member_].reset();
    slow_checks_ = 0;
    return Finding::nothing;
  }
  round_trips_.clear();
  if (is_stuck_at(status->committed)) return Finding::stuck;
  if (passes_on_for_its_link()) return Finding::passed_on_for_link;
  return passes_on_for_its_disk() ? Finding::passed_on : Finding::nothing;
}

bool EtcdLead::is_stuck_at(u64 committed) {
  const EtcdAdmin own = admin_of(member_);
  const Instant began = std::chrono::steady_clock::now();
  if (began > stuck_at_ + kForgetAfter) times_stuck_ = 0;
  while (std::chrono::steady_clock::now() < began + kStuckAfter.after(times_stuck_)) {
    std::this_thread::sleep_for(kLookEvery);
    const std::optional<EtcdStatus> status = own.status(0);
    if (!status || !status->leads || (status->committed != committed && reaches_a_majority())) return false;
  }
  // Nobody may have asked for a write meanwhile.
  if ((own.healthy() && reaches_a_majority()) || !own.status(0).value_or(EtcdStatus()).leads) return false;
  if (!can_be_replaced()) return false;
  ++times_stuck_;
  stuck_at_ = began;
  return true;
}

/// A link that loses only large packets can leave it one follower to commit small entries with, while coordinators
/// hear from neither it nor the other follower.
bool EtcdLead::reaches_a_majority() {
  std::vector<std::future<std::optional<Duration>>> calls;
  calls.reserve(etcd_.endpoints.size());
  for (std::size_t member = 0; member < etcd_.endpoints.size(); ++member) {
    calls.push_back(std::async(std::launch::async, [this, member]() -> std::optional<Duration> {
      const Instant began = std::chrono::steady_clock::now();
      if (!admin_of(member).status(0) && member != member_) return std::nullopt;
      return std::chrono::steady_clock::now() - began;
    }));
  }
  round_trips_.clear();
  for (std::size_t member = 0; member < calls.size(); ++member) {
    if (const std::optional<Duration> took = calls[member].get()) round_trips_.emplace_back(*took, member);
  }
  std::ranges::sort(round_trips_);
  return round_trips_.size() >= protocol::members_needed(etcd_.endpoints.size());
}

bool EtcdLead::passes_on_for_its_link() {
  const Instant now = std::chrono::steady_clock::now();
  const std::optional<std::size_t> heir = link_.find_heir(now, round_trips_);
  if (!heir || !pass_to(*heir)) return false;
  link_.note_passed(now);
  return true;
}

/// While members rejoin, as after a refounding, the others may have too few votes to elect anybody.
bool EtcdLead::can_be_replaced() const try {
  const auto voters = std::ranges::count(admin_of(member_).members(), false, &EtcdMember::learner);
  return voters - 1 > voters / 2;
} catch (const EtcdError&) {
  return false;
}

bool EtcdLead::passes_on_for_its_disk() {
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
  const std::optional<EtcdSyncs> now = admin_of(member).syncs(0);
  const std::optional<EtcdSyncs> before = std::exchange(syncs_[member], now);
  if (!now || !before || now->count <= before->count || now->took < before->took) return std::nullopt;
  return (now->took - before->took) / (now->count - before->count);
}

bool EtcdLead::pass_to(std::size_t heir) const try {
  // A learner is sent the leader's database, and this leader may have been chosen because its own is sound.
  if (std::ranges::any_of(admin_of(member_).members(), &EtcdMember::learner)) return false;
  const std::optional<EtcdStatus> status = admin_of(heir).status(0);
  if (!status || !admin_of(heir).healthy()) return false;
  admin_of(member_).move_leadership(status->id);
  return true;
} catch (const EtcdError&) {
  return false;
}

EtcdAdmin EtcdLead::admin_of(std::size_t member) const {
  return EtcdAdmin({.endpoints = {etcd_.endpoints[member]}, .credentials = etcd_.credentials, .sockets = etcd_.sockets},
                   kCallTimeout);
}

}  // namespace tickgrid::etcd
