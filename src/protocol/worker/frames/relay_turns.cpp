#include "protocol/worker/frames/relay_turns.hpp"

#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {

void RelayTurns::pass_on(Instant now, Send copy) {
  const auto [turn, is_first] = by_target_.try_emplace(copy.to, Turn{now + kStalledAfter});
  (is_first ? effects_.sends : turn->second.held).push_back(std::move(copy));
}

Instant RelayTurns::advance(Instant now) {
  Instant next = kNever;
  for (auto& [target, turn] : by_target_) {
    if (now < turn.until)
      next = std::min(next, turn.until);
    else
      std::ranges::move(turn.held, std::back_inserter(effects_.sends));
  }
  std::erase_if(by_target_, [&](const auto& each) { return now >= each.second.until; });
  return next;
}

}  // namespace tickgrid::protocol
