#include "io/process/etcd_standing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tickgrid {
namespace {

/// It changes with the fields, so that a supervisor of another build counts as silent, and is not misread.
constexpr std::string_view kFormat = "standing-3";

bool is_voter(const std::optional<Standing>& member) {
  return member && !member->joining && member->position != RaftPosition{};
}

bool may_hold(RaftPosition end, RaftPosition entry) { return end.term >= entry.term && end.index >= entry.index; }

bool may_vote(Standings all, std::size_t seat) { return is_voter(all[seat]) && !is_left_out(all, seat); }

RaftPosition longest_log(Standings all) {
  RaftPosition longest;
  for (std::size_t seat = 0; seat < all.size(); ++seat) {
    if (may_vote(all, seat)) longest = std::max(longest, all[seat]->position);
  }
  return longest;
}

bool has_whole_tail(const Standing& member) {
  return !member.tail.empty() && member.tail.back().position == member.position &&
         member.tail.size() == member.position.index - member.committed.index;
}

/// Whether the giver's tail would make the taker's log the same as its own.
bool can_take_over(const Standing& taker, const Standing& giver) {
  return giver.position > taker.position && has_whole_tail(giver) && !has_lost(taker, giver) && !has_lost(giver, taker);
}

/// As many entries as have arrived whole.
std::vector<RaftEntry> parse_tail(const std::string& text) {
  std::vector<RaftEntry> tail;
  std::istringstream words(text);
  RaftPosition position;
  for (std::size_t size = 0; words >> position.term >> position.index >> size && size < text.size();) {
    std::string data(size, '\0');
    if (words.ignore().read(data.data(), std::ssize(data))) tail.push_back({position, std::move(data)});
  }
  return tail;
}

}  // namespace

std::string to_text(const Standing& standing) {
  std::string text =
      fmt::format("{} {:d} {:d} {:d} {:d} {:d} {} {} {} {} {}", kFormat, standing.blank, standing.cleared,
                  standing.served, standing.joining, standing.has_empty_store, standing.failed_turns,
                  standing.position.term, standing.position.index, standing.committed.term, standing.committed.index);
  text += fmt::format(" {} {}", standing.run, standing.lot);
  text += fmt::format(" {:d} {}", standing.is_excused, standing.heard.size());
  for (const RaftPosition& entry : standing.heard) text += fmt::format(" {} {}", entry.term, entry.index);
  text += fmt::format(" {}", standing.lots_heard.size());
  for (const u64 lot : standing.lots_heard) text += fmt::format(" {}", lot);
  for (const TermStart& start : standing.term_starts)
    text += fmt::format(" {} {} {}", start.term, start.index, start.mark);
  text += "\n";
  for (const RaftEntry& entry : standing.tail)
    text += fmt::format("{} {} {} {}", entry.position.term, entry.position.index, entry.data.size(), entry.data);
  return text;
}

std::optional<Standing> parse_standing(const std::string& text) {
  Standing standing;
  const std::string line = text.substr(0, text.find('\n') + 1);
  std::istringstream words(line);
  words.ignore(kFormat.size());
  words >> standing.blank >> standing.cleared >> standing.served >> standing.joining >> standing.has_empty_store >>
      standing.failed_turns >> standing.position.term >> standing.position.index >> standing.committed.term >>
      standing.committed.index >> standing.run >> standing.lot >> standing.is_excused;
  std::size_t seats = 0;
  words >> seats;
  for (RaftPosition entry; standing.heard.size() < seats && words >> entry.term >> entry.index;)
    standing.heard.push_back(entry);
  words >> seats;
  for (u64 lot = 0; standing.lots_heard.size() < seats && words >> lot;) standing.lots_heard.push_back(lot);
  for (TermStart start; words >> start.term >> start.index >> start.mark;) standing.term_starts.push_back(start);
  if (to_text(standing) != line) return std::nullopt;
  standing.tail = parse_tail(text.substr(line.size()));
  return standing;
}

bool may_be_foreign(Standings all, std::size_t seat) {
  if (!all[seat] || all[seat]->run == 0) return false;
  const auto agrees = [&](const auto& member) { return member && member->run == all[seat]->run; };
  const auto differs = [&](const auto& member) { return member && member->run != 0 && !agrees(member); };
  return std::ranges::any_of(all, differs) && std::size_t(std::ranges::count_if(all, agrees)) <= all.size() / 2;
}

bool is_any_foreign_log_cleared(Standings all) {
  for (std::size_t seat = 0; seat < all.size(); ++seat) {
    if (may_be_foreign(all, seat) && all[seat]->cleared) return true;
  }
  return false;
}

void disregard_foreign_logs(std::span<std::optional<Standing>> all) {
  for (std::size_t seat = 0; seat < all.size(); ++seat) {
    if (may_be_foreign(all, seat)) all[seat]->position = all[seat]->committed = {};
  }
}

bool shows_restored(const Standing& observer, const std::optional<Standing>& member, std::size_t seat) {
  if (!is_voter(member) || !member->cleared || member->is_excused || member->run != observer.run) return false;
  return seat < observer.heard.size() && !may_hold(member->position, observer.heard[seat]);
}

bool are_enough_to_compare(Standings all) { return std::ranges::all_of(all, &std::optional<Standing>::has_value); }

bool is_majority_heard(Standings all) {
  return std::size_t(std::ranges::count_if(all, &std::optional<Standing>::has_value)) > all.size() / 2;
}

bool is_left_out(Standings all, std::size_t seat) {
  std::size_t better = 0;
  RaftPosition longest;
  bool has_taker = false;
  for (const std::optional<Standing>& member : all) {
    if (!is_voter(member) || member->failed_turns >= all[seat]->failed_turns) continue;
    ++better;
    longest = std::max(longest, member->position);
    has_taker |= can_take_over(*member, *all[seat]);
  }
  if (all[seat]->position > longest && !has_taker) return false;
  return !all[seat]->cleared && better > all.size() / 2 && may_hold(longest, all[seat]->committed);
}

std::span<const RaftEntry> tail_to_take_over(Standings all, std::size_t seat) {
  if (!are_enough_to_compare(all) || !may_vote(all, seat)) return {};
  for (const std::optional<Standing>& giver : all) {
    if (is_voter(giver) && giver->position > longest_log(all) && can_take_over(*all[seat], *giver)) return giver->tail;
  }
  return {};
}

bool is_an_entry_lost(Standings all) {
  RaftPosition longest = longest_log(all);
  for (const std::optional<Standing>& member : all) {
    if (member && member->joining) longest = std::max(longest, member->position);
  }
  return std::ranges::any_of(all, [&](const auto& member) { return member && !may_hold(longest, member->committed); });
}

bool may_start(Standings all, std::size_t seat) {
  if (!are_enough_to_compare(all) || is_left_out(all, seat) || is_an_entry_lost(all)) return false;
  RaftPosition longest;
  for (const std::optional<Standing>& member : all) {
    if (is_voter(member)) longest = std::max(longest, member->position);
  }
  if (all[seat]->position >= longest) return true;

  // Those that are behind must stay a minority. All rank them alike, so that they need not agree on who goes.
  const auto rank = [&](std::size_t at) {
    return std::tuple(!all[at]->joining, all[at]->cleared, -i64(all[at]->failed_turns), all[at]->position, at);
  };
  std::size_t behind = 1;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(all, other) && all[other]->position < longest && rank(other) > rank(seat)) ++behind;
  }
  return behind <= all.size() / 2;
}

bool is_awaited(Standings all, std::size_t seat) {
  const auto waits = [&](const auto& member) { return &member != &all[seat] && is_voter(member) && !member->cleared; };
  return are_enough_to_compare(all) && std::ranges::any_of(all, waits);
}

bool is_majority_cleared(Standings all) {
  const auto is_cleared = [](const auto& member) { return is_voter(member) && member->cleared; };
  return std::size_t(std::ranges::count_if(all, is_cleared)) > all.size() / 2;
}

bool is_best_survivor(Standings all, std::size_t seat) {
  if (!are_enough_to_compare(all) || !is_voter(all[seat]) || all[seat]->blank || is_an_entry_lost(all)) return false;
  std::size_t survivors = 0;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (is_voter(all[other]) && std::pair(all[other]->position, other) > std::pair(all[seat]->position, seat))
      return false;
    // One that is joining may have just been given its vote, so it counts if it has entries that this one lacks.
    survivors += is_voter(all[other]) || all[other]->position > all[seat]->position ? 1 : 0;
  }
  return survivors <= all.size() / 2;
}

std::span<const RaftEntry> tail_for_survivor(Standings all, std::size_t seat) {
  std::vector<std::optional<Standing>> voters(all.begin(), all.end());
  for (std::optional<Standing>& member : voters) {
    if (member && member->joining) member->position = {};
  }
  if (!is_best_survivor(voters, seat)) return {};
  for (const std::optional<Standing>& giver : all) {
    if (giver->joining && can_take_over(*all[seat], *giver)) return giver->tail;
  }
  return {};
}

bool are_most_stores_empty(Standings all, std::size_t stores) {
  const auto is_empty = [](const auto& member) { return member && member->has_empty_store; };
  return std::size_t(std::ranges::count_if(all, is_empty)) > stores / 2;
}

bool has_lost(const Standing& leader, const Standing& member) {
  const RaftPosition committed = member.committed;
  u64 leaders_term = committed.term;
  for (const TermStart& start : leader.term_starts) {
    if (start.index <= committed.index) leaders_term = start.term;
    const auto is_its_double = [&](const TermStart& own) {
      return own.term == start.term && own.index <= committed.index && own.mark != 0 && own.mark != start.mark;
    };
    if (start.mark != 0 && std::ranges::any_of(member.term_starts, is_its_double)) return true;
  }
  return leaders_term != committed.term || !may_hold(leader.position, committed);
}

bool is_forked(Standings all, std::size_t seat) {
  if (!is_voter(all[seat])) return false;
  const auto differs = [&](const auto& member) {
    return is_voter(member) && has_lost(*member, *all[seat]) && has_lost(*all[seat], *member);
  };
  const auto agrees = [&](const auto& member) { return is_voter(member) && !differs(member); };
  const auto is_most = [&](const auto& holds) {
    return std::size_t(std::ranges::count_if(all, holds)) > all.size() / 2;
  };
  // One that runs need not stop for one that stays out, whenever a third is slow to answer.
  const auto is_rival = [&](const auto& member) { return differs(member) && (member->cleared || !all[seat]->cleared); };
  return is_most(differs) || (std::ranges::any_of(all, is_rival) && !is_most(agrees));
}

bool is_any_fork_cleared(Standings all) {
  for (std::size_t seat = 0; seat < all.size(); ++seat) {
    if (is_forked(all, seat) && all[seat]->cleared) return true;
  }
  return false;
}

}  // namespace tickgrid
