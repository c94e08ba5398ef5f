#include "cluster/guest_number.hpp"

#include <fmt/format.h>

#include <future>

#include "etcd/calls/admin.hpp"
#include "etcd/member/scrubber.hpp"

namespace tickgrid::cluster {
namespace {

constexpr Duration kPromptAnswer = 300ms;
constexpr Duration kCompeteFor = 2s;

std::string key_of(u32 number) { return fmt::format("{}/head", number); }

/// Each call tries the members in their order, and waits for each that is silent.
etcd::EtcdOptions with_prompt_members_first(etcd::EtcdOptions etcd) {
  const etcd::EtcdAdmin admin(etcd, kPromptAnswer);
  std::map<Address, std::shared_future<bool>> answers;
  for (std::size_t member = 0; member < etcd.endpoints.size(); ++member)
    answers[etcd.endpoints[member]] =
        std::async(std::launch::async, [&, member] { return admin.status(member).has_value(); });
  std::ranges::stable_partition(etcd.endpoints, [&](const Address& member) { return answers.at(member).get(); });
  return etcd;
}

/// One member's word is enough to pass a number over, if the value is sound. A claim finds out about any other.
protocol::LogCopy claims_of_others(const etcd::EtcdOptions& etcd, const std::string& name) {
  const etcd::EtcdAdmin admin(etcd);
  for (std::size_t member = 0; member < etcd.endpoints.size(); ++member) {
    std::optional<protocol::LogCopy> claims = admin.status(member) ? admin.read_copy(member) : std::nullopt;
    if (!claims) continue;
    std::erase_if(*claims, [own = protocol::with_checksum(name)](const auto& claim) {
      return claim.second == own || !protocol::has_valid_checksum(claim.second);
    });
    return *std::move(claims);
  }
  throw etcd::EtcdError("none of its members answers");
}

}  // namespace

std::optional<u32> claim_guest_number(const ClusterFile& cluster, const std::string& name) {
  etcd::EtcdOptions all = with_prompt_members_first(cluster.etcd_options());
  all.prefix = fmt::format("{}{}/", etcd::kMachinesPrefix, cluster.name);
  const Instant deadline = std::chrono::steady_clock::now() + kCompeteFor;
  for (auto number = u32(cluster.machines.size());; ++number) {
    const protocol::LogCopy taken = claims_of_others(all, name);
    while (taken.contains(key_of(number))) ++number;
    etcd::EtcdOptions one = all;
    one.prefix += fmt::format("{}/", number);
    if (etcd::EtcdAdmin(one).claim(name)) return number;
    // The next call passes over every number that has been tried, unless the member's copy is damaged.
    if (std::chrono::steady_clock::now() > deadline && claims_of_others(all, name).contains(key_of(number)))
      return std::nullopt;
  }
}

}  // namespace tickgrid::cluster
