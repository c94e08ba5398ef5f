#include "etcd/member_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tickgrid::etcd {

std::string to_text(const MemberStatus& status) {
  return fmt::format("{:d} {:d} {:d} {:d} {:d} {} {}\n", status.blank, status.cleared, status.served, status.joining,
                     status.failing, status.position.term, status.position.index);
}

std::optional<MemberStatus> parse_member_status(const std::string& text) {
  MemberStatus status;
  std::istringstream(text) >> status.blank >> status.cleared >> status.served >> status.joining >> status.failing >>
      status.position.term >> status.position.index;
  return to_text(status) == text ? std::optional(status) : std::nullopt;
}

bool are_enough_to_compare(MemberStatuses all) {
  const std::size_t answers = all.size() - std::ranges::count(all, false, &std::optional<MemberStatus>::has_value);
  return answers >= std::min(all.size() / 2 + 2, all.size());
}

bool is_left_out(MemberStatuses all, std::size_t index) {
  const auto is_sound = [](const std::optional<MemberStatus>& member) {
    return member && !member->joining && !member->failing && member->position != RaftPosition{};
  };
  return all[index]->failing && std::size_t(std::ranges::count_if(all, is_sound)) > all.size() / 2;
}

bool may_start(MemberStatuses all, std::size_t index) {
  if (!are_enough_to_compare(all) || is_left_out(all, index)) return false;
  const auto may_vote = [&](std::size_t at) {
    return all[at] && !all[at]->joining && all[at]->position != RaftPosition{} && !is_left_out(all, at);
  };
  RaftPosition longest;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(other)) longest = std::max(longest, all[other]->position);
  }
  if (all[index]->position >= longest) return true;

  // The running members whose logs are behind must stay a minority. Every supervisor ranks them in the same way, so
  // they need no further agreement on which of them start.
  const auto rank = [&](std::size_t at) {
    return std::tuple(!all[at]->joining, all[at]->cleared, all[at]->position, at);
  };
  std::size_t behind = 1;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(other) && all[other]->position < longest && rank(other) > rank(index)) ++behind;
  }
  return behind <= all.size() / 2;
}

}  // namespace tickgrid::etcd
