#include "io/process/etcd_standing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tickgrid {

std::string to_text(const Standing& standing) {
  return fmt::format("{:d} {:d} {:d} {:d} {:d} {} {}\n", standing.blank, standing.cleared, standing.served,
                     standing.joining, standing.failing, standing.position.term, standing.position.index);
}

std::optional<Standing> parse_standing(const std::string& text) {
  Standing standing;
  std::istringstream(text) >> standing.blank >> standing.cleared >> standing.served >> standing.joining >>
      standing.failing >> standing.position.term >> standing.position.index;
  return to_text(standing) == text ? std::optional(standing) : std::nullopt;
}

bool are_enough_to_compare(Standings all) {
  const std::size_t answers = all.size() - std::ranges::count(all, false, &std::optional<Standing>::has_value);
  return answers >= std::min(all.size() / 2 + 2, all.size());
}

bool is_left_out(Standings all, std::size_t seat) {
  const auto is_sound = [](const std::optional<Standing>& member) {
    return member && !member->joining && !member->failing && member->position != RaftPosition{};
  };
  return all[seat]->failing && std::size_t(std::ranges::count_if(all, is_sound)) > all.size() / 2;
}

bool may_start(Standings all, std::size_t seat) {
  if (!are_enough_to_compare(all) || is_left_out(all, seat)) return false;
  const auto may_vote = [&](std::size_t at) {
    return all[at] && !all[at]->joining && all[at]->position != RaftPosition{} && !is_left_out(all, at);
  };
  RaftPosition longest;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(other)) longest = std::max(longest, all[other]->position);
  }
  if (all[seat]->position >= longest) return true;

  // Those that are behind must stay a minority. All rank them alike, so that they need not agree on who goes.
  const auto rank = [&](std::size_t at) {
    return std::tuple(!all[at]->joining, all[at]->cleared, all[at]->position, at);
  };
  std::size_t behind = 1;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(other) && all[other]->position < longest && rank(other) > rank(seat)) ++behind;
  }
  return behind <= all.size() / 2;
}

}  // namespace tickgrid
