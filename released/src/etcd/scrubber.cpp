#include "etcd/scrubber.hpp"

namespace tickgrid::etcd {
namespace {

constexpr Duration kCheckEvery = 5s;
/// Large files are checked less often, so that the disk is left to etcd.
constexpr u64 kFileBytesPerSecond = 2 * MiB;

constexpr std::string_view kDamagedNumber = "has a damaged copy of a machine's number";

}  // namespace

std::optional<bool> has_sound_numbers(EtcdOptions etcd, std::size_t member) {
  etcd.prefix = kMachinesPrefix;
  const std::optional<protocol::LogCopy> claims = EtcdAdmin(etcd).read_copy(member);
  if (!claims) return std::nullopt;
  return std::ranges::all_of(*claims, [](const auto& claim) {
    return !claim.first.ends_with("/head") || protocol::has_valid_checksum(claim.second);
  });
}

void EtcdScrubber::check_files() try {
  const Instant now = std::chrono::steady_clock::now();
  if (!rot_.empty() || now < next_file_check_) return;
  rot_ = disk_.find_rot();
  next_file_check_ = now + std::chrono::seconds(disk_.used_bytes() / kFileBytesPerSecond);
} catch (const std::exception&) {
  // etcd has replaced a file meanwhile, or one cannot be opened just now. Neither is damage.
}

std::optional<EtcdScrubber::Finding> EtcdScrubber::check() {
  check_files();
  const EtcdAdmin admin(etcd_);
  const auto damage_in = [&](protocol::MemberSamples members) {
    if (!members[member_]) return std::string();
    const std::string found = rot_.empty() ? find_damage(members, member_) : rot_;
    return found.empty() && has_sound_numbers(etcd_, member_) == false ? std::string(kDamagedNumber) : found;
  };
  if (damage_in(admin.sample(member_)).empty()) return std::nullopt;

  // Only now is it worth reading the other members' copies.
  const auto members = admin.sample();
  const std::string damage = damage_in(members);
  if (damage.empty()) return std::nullopt;
  const std::optional<std::size_t> donor = choose_donor(members, member_);
  if (donor && damage == kDamagedNumber && has_sound_numbers(etcd_, *donor) != true) return Finding{damage};
  if (donor) admin.move_leadership(members[*donor].value().identity);
  return Finding{damage, donor.has_value()};
}

std::optional<EtcdScrubber::Finding> EtcdScrubber::poll() {
  const Instant now = std::chrono::steady_clock::now();
  if (!check_.valid() && now >= next_check_) check_ = std::async(std::launch::async, [this] { return check(); });
  if (!check_.valid() || check_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  next_check_ = now + kCheckEvery;
  return check_.get();
}

}  // namespace tickgrid::etcd
