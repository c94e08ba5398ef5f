#include "protocol/coordinator/notary.hpp"

#include "base/hash.hpp"
#include "protocol/witness_quorum.hpp"

namespace tickgrid {
namespace {

/// The ceiling is raised when it is this close, so the stores have this long to sync it before a tick waits for them.
/// It is moved to half as far again, and brought down if it is twice as far: a crash costs that much replay.
constexpr Duration kLeastHeadroom = 2s;
constexpr Tick kLeastHeadroomTicks = 4;
/// The next leader owes all those ticks, which may be far slower than the present ones. It is twice the longest lead.
constexpr Tick kMostHeadroomTicks = 128;
/// While no majority answers, the newest claim stands for all beyond these.
constexpr std::size_t kMostClaims = 64;
/// Well below the time for which a standby lets the head stand still.
constexpr Duration kAnswersDueIn = 200ms;
constexpr Duration kCallAgainAfter = 2s;
/// If the stores hear no coordinator, the lead changes hands this often.
constexpr Duration kLongestRollCall = 10s;

/// Of the witnesses. What the other stores have seen can contradict a log, but not confirm one.
std::size_t count_stores(const LeaderContext& context, auto&& counts) {
  return std::ranges::count_if(context.books().stores,
                               [&](const StoreLocation& store) { return store.is_lasting && counts(store); });
}

bool has_witnessed(const LeaderContext& context, StoreId store, LogIndex index) {
  const auto& heard = context.roll.stores();
  return heard.contains(store) && heard.at(store).beat.witnessed.index >= index &&
         !heard.at(store).beat.lacks_essentials;
}

/// Whether the log shows that the stores have witnessed it. Until then it is as it should be that they are empty.
bool was_ever_witnessed(const Books& books) {
  return books.witnessed != Witnessed{} || books.highest_recorded != kNoTick;
}

}  // namespace

Notary::Notary(const LeaderContext& context, Instant now) : context_(context) {
  note_claims();
  for (const auto& [id, heard] : context_.roll.stores()) note_newcomer(heard.beat);
  call_roll(now);
}

bool Notary::trusts_log() {
  if (!trusted_ && confirms_log()) trust();
  return trusted_;
}

void Notary::call_roll(Instant now) {
  trusted_ = false;
  answered_.clear();
  called_at_ = now;
  roll_call_.number = hash_pair(raw(context_.options.incarnation), now.time_since_epoch().count()) | 1;
  for (const auto& [id, heard] : context_.roll.stores())
    context_.effects.send(heard.beat.location.address, Lane::control, roll_call_);
}

bool Notary::awaits_answers(Instant now) const { return !trusted_ && now - called_at_ < kAnswersDueIn; }

bool Notary::is_unheard() const {
  const auto& roll = context_.roll.stores();
  const auto ignores_calls = [&](const auto& store) {
    const auto& [id, heard] = store;
    if (!answered_.contains(id)) return !trusted_ && heard.beat_at - called_at_ > kLongestRollCall;
    return heard.beat_at - answered_.at(id) > kCallAgainAfter + kDeadAfter;
  };
  return std::cmp_greater(2 * std::ranges::count_if(roll, ignores_calls), roll.size());
}

const StoreBeat* Notary::answer_of(StoreId store) const {
  const auto heard = context_.roll.stores().find(store);
  return heard != context_.roll.stores().end() && answered_.contains(store) ? &heard->second.beat : nullptr;
}

std::size_t Notary::count_answers(LogIndex witnessed) const {
  return count_stores(context_, [&](const StoreLocation& store) {
    const StoreBeat* answer = answer_of(store.id);
    return answer != nullptr && answer->witnessed.index >= witnessed;
  });
}

bool Notary::take_operators_word(const std::set<StoreId>& lost) {
  if (trusts_log() || !hears_enough(lost)) return trusted_;
  context_.effects.warn("log_trusted", "the stores cannot confirm the log, and the operator has vouched for it");
  trust();
  return true;
}

void Notary::trust() {
  trusted_ = true;
  vouch_for_newcomers();
  if (!claims_.empty()) call_witnesses();
}

bool Notary::hears_enough(const std::set<StoreId>& lost) const {
  // The log may have gone back to before it listed any store.
  const auto lives = [&](const auto& answer) {
    const StoreBeat* beat = answer_of(answer.first);
    return beat != nullptr && beat->location.is_lasting;
  };
  if (std::cmp_less(std::ranges::count_if(answered_, lives), kQuorum)) return false;
  const std::size_t all = count_stores(context_, [&](const StoreLocation& store) { return !lost.contains(store.id); });
  const std::size_t heard = count_answers();
  const std::size_t gone = count_stores(context_, [&](const StoreLocation& store) {
    return context_.roll.has_given_up_on(store.id) && !lost.contains(store.id);
  });
  // A store with an empty disk has witnessed nothing, and counts only if there is nobody left to wait for. So does a
  // half, which still shares a store with every majority, if it is large enough to carry on.
  const bool enough = all == 0 || 2 * heard > all || (2 * heard == all && heard >= kCopies);
  return 2 * count_answers(LogIndex{1}) > all || (enough && heard + gone == all);
}

bool Notary::allows_for_old_disks() const {
  const std::size_t all = count_witnesses(context_.books());
  const std::size_t heard = count_answers();
  if (heard == all) return true;
  const std::size_t may_be_old = count_stores(context_, [&](const StoreLocation& store) {
    const StoreBeat* answer = answer_of(store.id);
    return answer != nullptr && !answer->is_current;
  });
  return outweighs_old_disks(all, heard, may_be_old);
}

/// An empty store agrees with any log, even another run's. The rest must share a store with every majority.
bool Notary::has_evidence() const {
  return !was_ever_witnessed(context_.books()) || 2 * count_answers(LogIndex{1}) >= count_witnesses(context_.books());
}

bool Notary::finds_stores_empty() const {
  const std::size_t empty = count_answers() - count_answers(LogIndex{1});
  return !trusted_ && hears_enough() && !has_evidence() && 2 * empty > count_witnesses(context_.books());
}

std::vector<u32> Notary::stores_awaited() const {
  std::vector<u32> ids;
  if (trusted_ || !hears_enough()) return ids;
  for (const StoreLocation& store : context_.books().stores) {
    if (store.is_lasting && answer_of(store.id) == nullptr) ids.push_back(raw(store.id));
  }
  return ids;
}

bool Notary::has_witnesses() const {
  const auto usable = [&](const StoreLocation& store) { return context_.roll.is_usable(store); };
  return trusted_ && 2 * count_stores(context_, usable) > count_witnesses(context_.books());
}

bool Notary::is_witnessed(LogIndex index) const {
  const auto is_witness = [&](const StoreLocation& store) { return has_witnessed(context_, store.id, index); };
  return 2 * count_stores(context_, is_witness) > count_witnesses(context_.books());
}

std::vector<u32> Notary::stores_behind() const {
  std::vector<u32> ids;
  if (claims_.empty()) return ids;
  for (const StoreLocation& store : context_.books().stores) {
    if (store.is_lasting && !has_witnessed(context_, store.id, claims_.front().entry)) ids.push_back(raw(store.id));
  }
  return ids;
}

bool Notary::is_new(const StoreBeat& beat) const {
  const auto known = newcomers_.find(beat.location.id);
  return !beat.is_current && (known == newcomers_.end() || known->second.incarnation != beat.incarnation);
}

bool Notary::keeps_waiting(Instant now, const StoreBeat& beat) {
  const bool is_listed = std::ranges::count(context_.books().stores, beat.location.id, &StoreLocation::id) > 0;
  if (!is_new(beat) || is_listed || !trusted_ || !context_.begun()) return false;
  // Stores that have just been lost are still on the roll.
  const Instant since = waiting_since_.try_emplace(beat.location.id, now).first->second;
  const auto& roll = context_.roll.stores();
  const auto is_up = [&](const StoreLocation& store) {
    return roll.contains(store.id) && roll.at(store.id).beat_at >= since;
  };
  if (2 * count_stores(context_, is_up) <= count_witnesses(context_.books())) return true;
  waiting_since_.erase(beat.location.id);
  return false;
}

void Notary::note_newcomer(const StoreBeat& beat) {
  if (is_new(beat)) newcomers_[beat.location.id] = {beat.incarnation, context_.log.writes_begun() + 1};
}

void Notary::hear(Instant now, const StoreBeat& beat) {
  note_newcomer(beat);
  essentials_.hear(beat);
  if (beat.roll_call == roll_call_.number) answered_[beat.location.id] = now;
  const auto answer = answered_.find(beat.location.id);
  if (answer == answered_.end() || now - answer->second > kCallAgainAfter)
    context_.effects.send(beat.location.address, Lane::control, roll_call_);
  // A new process follows no Keep until it has been called, even if it has nothing more to witness.
  const bool is_uncalled = !beat.is_current || beat.keep == LogIndex{} || essentials_.is_wanting(beat);
  if (trusts_log() && (beat.witnessed != context_.state().position() || is_uncalled)) call_witness(beat, false);
}

void Notary::confirmed() {
  if (trusted_) essentials_.review();
  if (trusted_) vouch_for_newcomers();
}

void Notary::vouch_for_newcomers() {
  for (const auto& [id, heard] : context_.roll.stores()) {
    const auto newcomer = newcomers_.find(id);
    if (heard.beat.is_current || newcomer == newcomers_.end()) continue;
    if (newcomer->second.write <= context_.log.writes_confirmed() && !std::exchange(newcomer->second.is_told, true))
      call_witness(heard.beat, false);
  }
}

void Notary::committed(const Entry& entry) {
  essentials_.follow_log();
  note_claims();
  if (!trusted_) return;
  const bool is_news = !claims_.empty() && claims_.back().entry == entry.index;
  if (is_news || find_change<Commanded>(entry.books) != nullptr || find_change<RefusedInput>(entry.books) != nullptr)
    call_witnesses();
}

void Notary::note_claims() {
  const Books& books = context_.books();
  const Witnessed facts = context_.state().facts();
  for (Claim& claim : claims_) claim.facts = claim.facts.within(facts);
  while (!claims_.empty() && claims_.front().facts.within(books.witnessed) == claims_.front().facts)
    claims_.pop_front();
  if (facts == (claims_.empty() ? books.witnessed : claims_.back().facts)) return;
  if (claims_.size() == kMostClaims) claims_.pop_back();
  claims_.push_back({context_.state().position().index, facts});
}

void Notary::call_witnesses() const {
  for (const auto& [id, heard] : context_.roll.stores()) call_witness(heard.beat, true);
}

void Notary::call_witness(const StoreBeat& beat, bool urgent) const {
  const StoredLog& log = context_.log;
  if (log.contradicts(beat.witnessed, beat.provenance)) return;
  const auto newcomer = newcomers_.find(beat.location.id);
  const bool is_current =
      newcomer != newcomers_.end() && newcomer->second.incarnation == beat.incarnation && newcomer->second.is_told;
  context_.effects.send(beat.location.address, Lane::control,
                        Witness{log.state().position(), urgent, log.provenance(), beat.incarnation, is_current,
                                essentials_.for_store(beat)});
}

Witnessed Notary::witnessed() const {
  const auto open = std::ranges::find_if(claims_, [&](const Claim& claim) { return !is_witnessed(claim.entry); });
  Witnessed facts = context_.books().witnessed;
  for (const Claim& claim : std::ranges::subrange(claims_.begin(), open)) {
    const Witnessed before = std::exchange(facts, claim.facts);
    if (facts.checkpoint == before.checkpoint || essentials_.is_catalogue_kept(claim.entry)) continue;
    // Only the saved tick waits for its manifest, which may be large.
    facts.saved_tick = before.saved_tick;
    facts.checkpoint = before.checkpoint;
  }
  return facts;
}

/// If etcd went back to before they were listed, no leader would know to ask them. So new stores must not make up for a
/// majority of the listed ones that cannot witness their coming. And each must be a witness before it is listed, or
/// after a crash it would pass for one that has lost its disk.
void Notary::hold_back_new_stores(Entry& entry) const {
  const std::vector<StoreLocation>& listed = context_.books().stores;
  const auto& roll = context_.roll.stores();
  const std::size_t able = count_stores(context_, [&](const StoreLocation& store) {
    return roll.contains(store.id) && roll.at(store.id).beat.trouble.empty();
  });
  const std::size_t all = count_witnesses(context_.books());
  const bool is_open = (all < kCopies && !context_.begun()) || 2 * able > all;
  std::erase_if(entry.books, [&](const BookChange& change) {
    // Nor do they count among the three that may carry on without the rest.
    if (std::holds_alternative<Retirement>(change)) return !is_open && able < kCopies;
    const auto* store = std::get_if<StoreLocation>(&change);
    if (store == nullptr || std::ranges::count(listed, store->id, &StoreLocation::id) > 0) return false;
    if (roll.contains(store->id) && is_new(roll.at(store->id).beat)) return true;
    return !is_open || (was_ever_witnessed(context_.books()) && !has_witnessed(context_, store->id, LogIndex{1}));
  });
}

void Notary::propose(Entry& entry) const {
  hold_back_new_stores(entry);
  // What was a majority of the stores may be none once another is listed.
  if (find_change<StoreLocation>(entry.books) != nullptr) return;
  if (const Witnessed facts = witnessed(); facts != context_.books().witnessed) entry.books.emplace_back(facts);
}

Tick Notary::highest_horizon(const Entry& entry) const {
  const Witnessed facts = witnessed();
  const std::vector<Input>& inputs = context_.schedule().inputs();
  const Input* first = facts.inputs < inputs.size() ? &inputs[facts.inputs] : find_change<Input>(entry.schedule);
  return first != nullptr ? std::min(facts.ceiling, first->tick) : facts.ceiling;
}

void Notary::move_ceiling(Tick horizon, Tick limit, Duration tick, Entry& entry) const {
  const Tick headroom = std::clamp<Tick>(kLeastHeadroom / (tick + 1ns), kLeastHeadroomTicks, kMostHeadroomTicks);
  const auto beyond_horizon = [&](Tick ticks) {
    return std::max({horizon, context_.must_reach() + 1, std::min(horizon + ticks, limit)});
  };
  const Tick ceiling = context_.books().ceiling;
  if (ceiling < beyond_horizon(headroom) || ceiling > beyond_horizon(2 * headroom))
    entry.books.emplace_back(Ceiling{beyond_horizon(headroom * 3 / 2)});
}

}  // namespace tickgrid
