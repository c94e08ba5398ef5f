#include "etcd/member/member_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "etcd/files/term_history.hpp"

namespace tickgrid::etcd {
namespace {

/// It changes with the fields, so that a supervisor of another build counts as silent, and is not misread.
constexpr std::string_view kFormat = "standing-5";

bool is_voter(const std::optional<MemberStatus>& member) {
  return member && !member->joining && member->position != RaftPosition{};
}

bool may_hold(RaftPosition end, RaftPosition entry) { return end.term >= entry.term && end.index >= entry.index; }

bool have_forked(const MemberStatus& one, const MemberStatus& other) {
  return has_lost(one, other) && has_lost(other, one);
}

/// Whether both have committed the oldest entry of the member's log, and the lender's log goes back further.
bool may_lend_terms(const MemberStatus& lender, const MemberStatus& member) {
  if (member.term_starts.empty() || (member.run != 0 && member.run != lender.run)) return false;
  const TermStart& oldest = member.term_starts.front();
  const auto next = std::ranges::upper_bound(lender.term_starts, oldest.index, {}, &TermStart::index);
  return next != lender.term_starts.begin() && std::prev(next)->term == oldest.term &&
         lender.term_starts.front().index < oldest.index &&
         std::min(lender.committed.index, member.committed.index) >= oldest.index && !have_forked(lender, member);
}

bool may_vote(MemberStatuses all, std::size_t index) { return is_voter(all[index]) && !is_left_out(all, index); }

RaftPosition longest_log(MemberStatuses all) {
  RaftPosition longest;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (may_vote(all, index)) longest = std::max(longest, all[index]->position);
  }
  return longest;
}

bool offers_all_after(const MemberStatus& member, RaftPosition entry) {
  return !member.tail.empty() && member.tail.back().position == member.position &&
         entry.index + member.tail.size() >= member.position.index;
}

/// Whether the giver's tail would make the taker's log the same as its own.
bool can_take_over(const MemberStatus& taker, const MemberStatus& giver) {
  const RaftPosition shared = has_lost(taker, giver) ? taker.committed : giver.committed;
  return giver.position > taker.position && !has_lost(giver, taker) && offers_all_after(giver, shared);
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

std::string to_text(const MemberStatus& status) {
  std::string text =
      fmt::format("{} {:d} {:d} {:d} {:d} {:d} {} {} {} {} {}", kFormat, status.blank, status.cleared, status.served,
                  status.joining, status.has_empty_store, status.failed_turns, status.position.term,
                  status.position.index, status.committed.term, status.committed.index);
  text += fmt::format(" {} {} {}", status.run, status.lot, status.member);
  text += fmt::format(" {:d} {}", status.is_excused, status.heard.size());
  for (const RaftPosition& entry : status.heard) text += fmt::format(" {} {}", entry.term, entry.index);
  text += fmt::format(" {} {}", status.process, status.sightings.size());
  for (const u64 seen : status.sightings) text += fmt::format(" {}", seen);
  for (const TermStart& start : status.term_starts)
    text += fmt::format(" {} {} {}", start.term, start.index, start.mark);
  text += "\n";
  for (const RaftEntry& entry : status.tail)
    text += fmt::format("{} {} {} {}", entry.position.term, entry.position.index, entry.data.size(), entry.data);
  return text;
}

std::optional<MemberStatus> parse_member_status(const std::string& text) {
  MemberStatus status;
  const std::string line = text.substr(0, text.find('\n') + 1);
  std::istringstream words(line);
  words.ignore(kFormat.size());
  words >> status.blank >> status.cleared >> status.served >> status.joining >> status.has_empty_store >>
      status.failed_turns >> status.position.term >> status.position.index >> status.committed.term >>
      status.committed.index >> status.run >> status.lot >> status.member >> status.is_excused;
  std::size_t members = 0;
  words >> members;
  for (RaftPosition entry; status.heard.size() < members && words >> entry.term >> entry.index;)
    status.heard.push_back(entry);
  words >> status.process >> members;
  for (u64 seen = 0; status.sightings.size() < members && words >> seen;) status.sightings.push_back(seen);
  for (TermStart start; words >> start.term >> start.index >> start.mark;) status.term_starts.push_back(start);
  if (to_text(status) != line) return std::nullopt;
  status.tail = parse_tail(text.substr(line.size()));
  return status;
}

bool may_be_foreign(MemberStatuses all, std::size_t index) {
  if (!all[index] || all[index]->run == 0) return false;
  const auto agrees = [&](const auto& member) { return member && member->run == all[index]->run; };
  const auto differs = [&](const auto& member) { return member && member->run != 0 && !agrees(member); };
  return std::ranges::any_of(all, differs) && std::size_t(std::ranges::count_if(all, agrees)) <= all.size() / 2;
}

bool is_any_foreign_log_cleared(MemberStatuses all) {
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (may_be_foreign(all, index) && all[index]->cleared) return true;
  }
  return false;
}

void disregard_foreign_logs(std::span<std::optional<MemberStatus>> all) {
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (may_be_foreign(all, index)) all[index]->position = all[index]->committed = {};
  }
}

bool shows_restored(const MemberStatus& observer, const std::optional<MemberStatus>& member, std::size_t index) {
  if (!is_voter(member) || !member->cleared || member->is_excused || member->run != observer.run) return false;
  return index < observer.heard.size() && !may_hold(member->position, observer.heard[index]);
}

bool is_vouched_for(MemberStatuses all, std::size_t index, std::size_t voters) {
  const auto vouches = [&](const auto& observer) {
    return &observer != &all[index] && observer && observer->served && index < observer->sightings.size() &&
           observer->sightings[index] == all[index]->process;
  };
  return std::size_t(std::ranges::count_if(all, vouches)) > voters / 2;
}

bool are_enough_to_compare(MemberStatuses all) {
  return std::ranges::all_of(all, &std::optional<MemberStatus>::has_value);
}

bool is_majority_heard(MemberStatuses all) {
  return std::size_t(std::ranges::count_if(all, &std::optional<MemberStatus>::has_value)) > all.size() / 2;
}

u64 sum_of_lots(MemberStatuses all) {
  u64 lots = 0;
  for (const std::optional<MemberStatus>& member : all) lots += member.value().lot;
  return lots;
}

bool is_left_out(MemberStatuses all, std::size_t index) {
  std::size_t better = 0;
  RaftPosition longest;
  bool has_taker = false;
  for (const std::optional<MemberStatus>& member : all) {
    if (!is_voter(member) || member->failed_turns >= all[index]->failed_turns) continue;
    ++better;
    longest = std::max(longest, member->position);
    has_taker |= can_take_over(*member, *all[index]);
  }
  if (all[index]->position > longest && !has_taker) return false;
  return !all[index]->cleared && better > all.size() / 2 && may_hold(longest, all[index]->committed);
}

std::span<const RaftEntry> tail_to_take_over(MemberStatuses all, std::size_t index) {
  if (!are_enough_to_compare(all) || !may_vote(all, index)) return {};
  for (const std::optional<MemberStatus>& giver : all) {
    if (is_voter(giver) && giver->position > longest_log(all) && can_take_over(*all[index], *giver)) return giver->tail;
  }
  return {};
}

bool is_an_entry_lost(MemberStatuses all) {
  RaftPosition longest = longest_log(all);
  for (const std::optional<MemberStatus>& member : all) {
    if (member && member->joining) longest = std::max(longest, member->position);
  }
  return std::ranges::any_of(all, [&](const auto& member) { return member && !may_hold(longest, member->committed); });
}

bool may_start(MemberStatuses all, std::size_t index) {
  if (!are_enough_to_compare(all) || is_left_out(all, index) || is_an_entry_lost(all)) return false;
  RaftPosition longest;
  for (const std::optional<MemberStatus>& member : all) {
    if (is_voter(member)) longest = std::max(longest, member->position);
  }
  if (all[index]->position >= longest) return true;

  // The running members whose logs are behind must stay a minority. Every supervisor ranks them in the same way, so
  // they need no further agreement on which of them start.
  const auto rank = [&](std::size_t at) {
    return std::tuple(!all[at]->joining, all[at]->cleared, -i64(all[at]->failed_turns), all[at]->position, at);
  };
  std::size_t behind = 1;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (may_vote(all, other) && all[other]->position < longest && rank(other) > rank(index)) ++behind;
  }
  return behind <= all.size() / 2;
}

bool is_awaited(MemberStatuses all, std::size_t index) {
  const auto waits = [&](const auto& member) { return &member != &all[index] && is_voter(member) && !member->cleared; };
  return are_enough_to_compare(all) && std::ranges::any_of(all, waits);
}

bool is_majority_cleared(MemberStatuses all) {
  const auto is_cleared = [](const auto& member) { return is_voter(member) && member->cleared; };
  return std::size_t(std::ranges::count_if(all, is_cleared)) > all.size() / 2;
}

bool is_best_survivor(MemberStatuses all, std::size_t index) {
  if (!are_enough_to_compare(all) || !is_voter(all[index]) || all[index]->blank || is_an_entry_lost(all)) return false;
  std::size_t survivors = 0;
  for (std::size_t other = 0; other < all.size(); ++other) {
    if (is_voter(all[other]) && std::pair(all[other]->position, other) > std::pair(all[index]->position, index))
      return false;
    // One that is joining may have just been given its vote, so it counts if it has entries that this one lacks.
    survivors += is_voter(all[other]) || all[other]->position > all[index]->position ? 1 : 0;
  }
  return survivors <= all.size() / 2;
}

std::span<const RaftEntry> tail_for_survivor(MemberStatuses all, std::size_t index) {
  std::vector<std::optional<MemberStatus>> voters(all.begin(), all.end());
  for (std::optional<MemberStatus>& member : voters) {
    if (member && member->joining) member->position = member->committed = {};
  }
  if (!is_best_survivor(voters, index)) return {};
  for (const std::optional<MemberStatus>& giver : all) {
    if (giver->joining && can_take_over(*all[index], *giver)) return giver->tail;
  }
  return {};
}

std::optional<u64> last_entry_of_survivors(MemberStatuses all) {
  const MemberStatus* best = nullptr;
  for (const std::optional<MemberStatus>& member : all) {
    if (is_voter(member) && (best == nullptr || member->position >= best->position)) best = &*member;
  }
  return best != nullptr ? std::optional(best->committed.index) : std::nullopt;
}

bool are_most_stores_empty(MemberStatuses all, std::size_t stores) {
  const auto is_empty = [](const auto& member) { return member && member->has_empty_store; };
  return std::size_t(std::ranges::count_if(all, is_empty)) > stores / 2;
}

bool has_lost(const MemberStatus& leader, const MemberStatus& member) {
  const RaftPosition committed = member.committed;
  u64 leaders_term = committed.term;
  for (const TermStart& start : leader.term_starts) {
    if (start.index <= committed.index) leaders_term = start.term;
    const auto is_its_double = [&](const TermStart& own) {
      return own.index <= committed.index && own.mark != 0 && own.mark != start.mark;
    };
    const auto namesakes = std::ranges::equal_range(member.term_starts, start.term, {}, &TermStart::term);
    if (start.mark != 0 && std::ranges::any_of(namesakes, is_its_double)) return true;
  }
  return leaders_term != committed.term || !may_hold(leader.position, committed);
}

void lend_earlier_terms(std::span<std::optional<MemberStatus>> all) {
  for (std::optional<MemberStatus>& member : all) {
    if (!member) continue;
    std::vector<const MemberStatus*> lenders;
    for (const std::optional<MemberStatus>& other : all) {
      if (other && may_lend_terms(*other, *member)) lenders.push_back(&*other);
    }
    if (lenders.empty()) continue;
    const MemberStatus& best =
        *std::ranges::min(lenders, {}, [](const MemberStatus* one) { return one->term_starts.front().index; });
    if (std::ranges::none_of(lenders, [&](const MemberStatus* one) { return have_forked(*one, best); }))
      member->term_starts = with_earlier_terms(member->term_starts, best.term_starts);
  }
}

bool is_forked(MemberStatuses all, std::size_t index) {
  if (!is_voter(all[index])) return false;
  const auto differs = [&](const auto& member) { return is_voter(member) && have_forked(*member, *all[index]); };
  const auto agrees = [&](const auto& member) { return is_voter(member) && !differs(member); };
  const auto is_most = [&](const auto& holds) {
    return std::size_t(std::ranges::count_if(all, holds)) > all.size() / 2;
  };
  // One that runs need not stop for one that stays out, whenever a third is slow to answer.
  const auto is_rival = [&](const auto& member) {
    return differs(member) && (member->cleared || !all[index]->cleared);
  };
  return is_most(differs) || (std::ranges::any_of(all, is_rival) && !is_most(agrees));
}

bool is_any_fork_cleared(MemberStatuses all) {
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (is_forked(all, index) && all[index]->cleared) return true;
  }
  return false;
}

bool is_held_by_majority(MemberStatuses all, std::size_t index) {
  const auto holds = [&](const auto& member) { return member && !has_lost(*member, *all[index]); };
  return std::size_t(std::ranges::count_if(all, holds)) > all.size() / 2;
}

}  // namespace tickgrid::etcd
