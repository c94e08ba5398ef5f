#include "protocol/coordinator/durability/log_loss_guard.hpp"

#include "base/hash.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"

namespace tickgrid::protocol {
namespace {

/// When the seal limit comes within its headroom of the horizon, it is raised to 1.5 times the headroom. It is lowered
/// if it is more than twice the headroom ahead, since after a crash every tick up to the limit counts as a replay.
constexpr Tick kLeastHeadroomTicks = 4;
/// The next leader owes all those ticks, which may be far slower than the present ones. It is twice the longest lead.
constexpr Tick kMostHeadroomTicks = 128;
/// Bounds the claims that are kept while no quorum answers. Beyond this number, the newest claim is updated in place.
constexpr std::size_t kMostClaims = 64;
/// Well below the time for which a standby lets the head stand still.
constexpr Duration kAnswersDueIn = 200ms;
static_assert(kUrgentBatchDelay + kDraftEvery < kClaimToSeal, "a new leader calls the roll before its first seal");
constexpr Duration kCallAgainAfter = 2s;
/// Each store that starts needs a new roll call, during which nothing is sealed, and a thousand may start in a minute.
constexpr Duration kLeastBetweenRollCalls = 500ms;
static_assert(2 * kAnswersDueIn < kLeastBetweenRollCalls);
/// If the stores hear no coordinator, the lead changes hands this often.
constexpr Duration kLongestRollCall = 10s;
constexpr u64 kLogBytesPerSecond = 8 * MiB;

/// Of the witnesses. What the other stores have seen can contradict a log, but not confirm one.
std::size_t count_stores(const LeaderContext& context, auto&& counts) {
  return std::ranges::count_if(context.metadata().stores,
                               [&](const StoreLocation& store) { return store.is_lasting && counts(store); });
}

bool has_witnessed(const LeaderContext& context, StoreId store, LogIndex index) {
  const auto& heard = context.detector.stores();
  return heard.contains(store) && heard.at(store).heartbeat.witnessed.index >= index &&
         !heard.at(store).heartbeat.lacks_essentials;
}

/// Whether this holds for as many of the former witnesses as a pending change of their list needs.
bool holds_for_former_quorum(const RunMetadata& metadata, auto&& holds) {
  const auto counts = [&](const StoreLocation* store) { return holds(*store); };
  return std::cmp_greater_equal(std::ranges::count_if(metadata.former_witnesses(), counts),
                                metadata.witness_change.quorum);
}

/// How many of the listed witnesses must witness a change of their list.
std::size_t quorum_for_change(const RunMetadata& metadata) {
  return std::min(count_witnesses(metadata), assured_quorum(count_witnesses(metadata)));
}

/// What the entry does to the list of witnesses. It is not pending if it does nothing.
WitnessChange find_witness_change(const RunState& log, const Entry& entry) {
  WitnessChange change{.entry = successor(log.position().index)};
  const std::vector<StoreLocation>& listed = log.metadata().stores;
  const auto note = [&](StoreId store, bool is_witness) {
    const auto before = std::ranges::find(listed, store, &StoreLocation::id);
    const bool was_witness = before != listed.end() && before->is_lasting;
    if (is_witness && !was_witness) change.joined.push_back(store);
    if (was_witness && !is_witness) change.left.push_back(*before);
  };
  for (const MetadataChange& one : entry.metadata) {
    if (const auto* store = std::get_if<StoreLocation>(&one)) note(store->id, store->is_lasting);
    if (const auto* gone = std::get_if<Retirement>(&one)) note(gone->store, false);
  }
  std::ranges::sort(change.joined);
  if (!change.joined.empty() || !change.left.empty()) change.quorum = quorum_for_change(log.metadata());
  return change;
}

}  // namespace

LogLossGuard::LogLossGuard(LeaderContext& context, Instant now) : context_(context) {
  note_claims();
  call_roll(now);
}

void LogLossGuard::count_roll() {
  if (trust_.is_confirming() && confirms_log()) confirm();
}

void LogLossGuard::call_roll(Instant now) {
  trust_.reopen();
  // A leader that was frozen hears the stores before it hears etcd.
  if (now - context_.log.confirmed_at() > kDeadAfter) note_lapse();
  context_.has_operators_word = false;
  answered_.clear();
  called_at_ = now;
  roll_call_.number = hash_pair(raw(context_.options.incarnation), now.time_since_epoch().count()) | 1;
  for (const auto& [id, heard] : context_.detector.stores()) {
    note_newcomer(heard.heartbeat);
    context_.downlink.send(heard.heartbeat.location.address, roll_call_);
  }
}

bool LogLossGuard::may_call_roll(Instant now) const {
  return now >= called_at_ + kLeastBetweenRollCalls || !is_large_cluster(context_.detector, context_.options);
}

bool LogLossGuard::awaits_answers(Instant now) const {
  return !trust_.is_trusted() && now - called_at_ < kAnswersDueIn;
}

bool LogLossGuard::is_unheard() const {
  // Its calls may be queued behind copies of the log for workers that have restarted.
  const std::chrono::milliseconds queued(1000 * context_.log.head().log_bytes / kLogBytesPerSecond);
  const auto& detector = context_.detector.stores();
  const auto ignores_calls = [&](const auto& store) {
    const auto& [id, heard] = store;
    if (!answered_.contains(id)) return !trust_.is_trusted() && heard.heartbeat_at - called_at_ > kLongestRollCall;
    return heard.heartbeat_at - answered_.at(id) > kCallAgainAfter + kDeadAfter + queued;
  };
  return std::cmp_greater(2 * std::ranges::count_if(detector, ignores_calls), detector.size());
}

const StoreHeartbeat* LogLossGuard::answer_of(StoreId store) const {
  const auto heard = context_.detector.stores().find(store);
  if (heard == context_.detector.stores().end() || !answered_.contains(store)) return nullptr;
  return is_new(heard->second.heartbeat) ? nullptr : &heard->second.heartbeat;
}

std::size_t LogLossGuard::count_answers(LogIndex witnessed) const {
  return count_stores(context_, [&](const StoreLocation& store) {
    const StoreHeartbeat* answer = answer_of(store.id);
    return answer != nullptr && answer->witnessed.index >= witnessed;
  });
}

bool LogLossGuard::take_operators_word(const std::set<StoreId>& lost) {
  count_roll();
  if (trust_.is_confirming() && hears_enough(lost)) {
    context_.effects.warn("log_trusted", "the stores cannot confirm the log, and the operator has vouched for it");
    confirm();
  }
  context_.has_operators_word = trust_.is_trusted();
  return trust_.is_trusted();
}

void LogLossGuard::confirm() {
  trust_.confirm();
  has_watched_etcd_ = true;
  trusted_era_ = context_.etcd.era();
  record_era();
  vouch_for_newcomers();
  if (!claims_.empty()) call_witnesses();
}

void LogLossGuard::record_era() {
  if (!context_.awaits_upgrade()) context_.log.note_trusted_in(trusted_era_);
}

bool LogLossGuard::hears_enough(const std::set<StoreId>& lost) const {
  // etcd may have lost so many entries that the log lists no store at all.
  const auto lives = [&](const auto& answer) {
    const StoreHeartbeat* heartbeat = answer_of(answer.first);
    return heartbeat != nullptr && heartbeat->location.is_lasting;
  };
  if (std::cmp_less(std::ranges::count_if(answered_, lives), kQuorum)) return false;
  const std::size_t all = count_stores(context_, [&](const StoreLocation& store) { return !lost.contains(store.id); });
  const std::size_t heard = count_answers();
  const std::size_t gone = count_stores(context_, [&](const StoreLocation& store) {
    return context_.detector.has_given_up_on(store.id) && !lost.contains(store.id);
  });
  // A store with an empty disk has witnessed nothing, so it counts only once every store has been heard. Likewise for
  // exactly half of the stores: they overlap every majority, but must also be enough for a copyset.
  const bool enough = all == 0 || 2 * heard > all || (2 * heard == all && heard >= kCopies);
  return 2 * count_answers(LogIndex{1}) > all || (enough && heard + gone == all);
}

/// If all are copies, the run has been moved as a whole. Folders that are moved while etcd runs on say nothing of its
/// disks.
std::size_t LogLossGuard::count_copies() const {
  if (has_watched_etcd_) return 0;
  const std::size_t copies = count_stores(context_, [&](const StoreLocation& store) {
    const StoreHeartbeat* answer = answer_of(store.id);
    return answer != nullptr && answer->is_copy && answer->witnessed.index != LogIndex{};
  });
  return copies == count_answers(LogIndex{1}) ? 0 : copies;
}

/// Nothing on a volume shows that it was restored, so an empty disk does not use up the allowance for an old one.
/// That holds under any leader, since one whose machine was suspended cannot tell that it has missed anything.
std::size_t LogLossGuard::count_suspect_disks(std::size_t may_be_old) const {
  if (is_refounded()) return may_be_old;
  // A new run's log may list only one so far. The first start then waits for all the others, which can contradict it.
  if (!context_.begun() && count_witnesses(context_.metadata()) < kQuorum) return 0;
  const std::size_t empty = count_answers() - count_answers(LogIndex{1});
  const std::size_t restored = may_be_old > empty ? 1 : 0;
  const std::size_t old = std::max(count_copies(), restored);
  return old == 0 ? 0 : empty + old;
}

bool LogLossGuard::allows_for_old_disks() const {
  const std::size_t all = count_witnesses(context_.metadata());
  const std::size_t heard = count_answers();
  const std::size_t may_be_old = count_stores(context_, [&](const StoreLocation& store) {
    const StoreHeartbeat* answer = answer_of(store.id);
    return answer != nullptr && !answer->is_current;
  });
  // A log that ends in an older format may have gone on in it, with a bare majority.
  const auto& links = context_.log.links();
  const bool is_older = links.empty() || links.back().entry.stored_hash;
  return outweighs_old_disks(all, is_older ? majority_of(all) : assured_quorum(all), heard, may_be_old,
                             count_suspect_disks(may_be_old));
}

/// An empty store agrees with any log, even another run's. The rest must share a store with every majority.
bool LogLossGuard::has_evidence() const {
  return 2 * count_answers(LogIndex{1}) >= count_witnesses(context_.metadata());
}

bool LogLossGuard::finds_stores_empty() const {
  const std::size_t empty = count_answers() - count_answers(LogIndex{1});
  return trust_.is_confirming() && hears_enough() && !has_evidence() &&
         2 * empty > count_witnesses(context_.metadata());
}

std::string_view LogLossGuard::grounds_for_suspicion() const {
  if (!trust_.is_confirming() || !hears_enough() || allows_for_old_disks()) return {};
  if (is_refounded()) return "etcd was founded again from one disk";
  const std::size_t all = count_witnesses(context_.metadata());
  const std::size_t empty = count_answers() - count_answers(LogIndex{1});
  if (const std::size_t copies = count_copies(); copies > 0 && 2 * (copies + empty) >= all)
    return "too many of the stores' folders are copies or empty";
  return count_answers() == all ? "a store is empty, and another may have been restored from a snapshot" : "";
}

std::vector<u32> LogLossGuard::stores_awaited() const {
  std::vector<u32> ids;
  if (!trust_.is_confirming() || !hears_enough()) return ids;
  for (const StoreLocation& store : context_.metadata().stores) {
    if (store.is_lasting && answer_of(store.id) == nullptr) ids.push_back(raw(store.id));
  }
  return ids;
}

bool LogLossGuard::has_witnesses() const {
  const auto usable = [&](const StoreLocation& store) { return context_.detector.is_usable(store); };
  return trust_.is_trusted() && are_quorum(count_stores(context_, usable), context_.metadata()) &&
         (is_change_witnessed() || holds_for_former_quorum(context_.metadata(), usable));
}

bool LogLossGuard::is_witnessed(LogIndex index) const {
  const auto is_witness = [&](const StoreLocation& store) { return has_witnessed(context_, store.id, index); };
  return are_quorum(count_stores(context_, is_witness), context_.metadata()) && is_change_witnessed();
}

std::vector<u32> LogLossGuard::stores_behind() const {
  std::vector<u32> ids;
  if (claims_.empty()) return ids;
  for (const StoreLocation& store : context_.metadata().stores) {
    if (store.is_lasting && !has_witnessed(context_, store.id, claims_.front().entry)) ids.push_back(raw(store.id));
  }
  const WitnessChange& change = context_.metadata().witness_change;
  for (const StoreLocation& store : change.left) {
    if (!has_witnessed(context_, store.id, change.entry)) ids.push_back(raw(store.id));
  }
  return ids;
}

bool LogLossGuard::is_new(const StoreHeartbeat& heartbeat) const {
  const auto known = newcomers_.find(heartbeat.location.id);
  return !heartbeat.is_current && (known == newcomers_.end() || known->second.incarnation != heartbeat.incarnation);
}

bool LogLossGuard::keeps_waiting(Instant now, const StoreHeartbeat& heartbeat) {
  if (!is_new(heartbeat) || !trust_.is_trusted() || !context_.begun()) return false;
  if (std::ranges::count(context_.metadata().stores, heartbeat.location.id, &StoreLocation::id) > 0) return false;
  // One of two cannot carry on anyway, and the operator may want this one in the other's place.
  const auto is_lost = [&](const StoreLocation& store) { return context_.detector.has_given_up_on(store.id); };
  if (count_witnesses(context_.metadata()) == kQuorum && count_stores(context_, is_lost) > 0) return false;
  // Stores that have just been lost are still on the roll.
  const Instant since = waiting_since_.try_emplace(heartbeat.location.id, now).first->second;
  const auto& detector = context_.detector.stores();
  const auto is_up = [&](const StoreLocation& store) {
    return detector.contains(store.id) && detector.at(store.id).heartbeat_at >= since;
  };
  if (!are_quorum(count_stores(context_, is_up), context_.metadata())) return true;
  waiting_since_.erase(heartbeat.location.id);
  return false;
}

void LogLossGuard::note_newcomer(const StoreHeartbeat& heartbeat) {
  if (is_new(heartbeat)) newcomers_[heartbeat.location.id] = {heartbeat.incarnation, context_.log.writes_begun() + 1};
}

void LogLossGuard::hear(Instant now, const StoreHeartbeat& heartbeat) {
  note_newcomer(heartbeat);
  essentials_.hear(heartbeat);
  if (heartbeat.roll_call == roll_call_.number) answered_[heartbeat.location.id] = now;
  // An answer may be lost, or be dropped because a later heartbeat has overtaken it. A store that has answered is
  // called again only to see that the leader is still heard, which can wait for a batch.
  const auto answer = answered_.find(heartbeat.location.id);
  const bool is_awaited = answer == answered_.end();
  if (is_awaited || now - answer->second > kCallAgainAfter)
    context_.downlink.send(heartbeat.location.address, RollCall{roll_call_.number, is_awaited});
  // Many answers are counted once in each of the leader's reviews, and not again for each one.
  if (!is_large_cluster(context_.detector, context_.options)) count_roll();
  if (trust_.is_trusted() && needs_call(now, heartbeat))
    call_witness(heartbeat, heartbeat.witnessed.index < std::min(LogIndex{1}, context_.state().position().index));
}

bool LogLossGuard::needs_call(Instant now, const StoreHeartbeat& heartbeat) const {
  // A new process follows no assignment until it has been called, even if it has nothing more to witness.
  if (!heartbeat.is_current || heartbeat.assignment == LogIndex{} || essentials_.is_wanting(heartbeat)) return true;
  if (heartbeat.witnessed == context_.state().position()) return false;
  if (heartbeat.witnessed.index < relied_on_ || !is_large_cluster(context_.detector, context_.options)) return true;
  // Among many stores, entries on which nothing relies can wait for the next call.
  const auto lacking = context_.log.links_after(heartbeat.witnessed.index);
  return !lacking.empty() && lacking.front().committed_at < now - kSealLimitHeadroom;
}

void LogLossGuard::confirmed() {
  if (trust_.is_trusted()) essentials_.review();
  if (trust_.is_trusted()) vouch_for_newcomers();
}

void LogLossGuard::vouch_for_newcomers() {
  for (const auto& [id, heard] : context_.detector.stores()) {
    const auto newcomer = newcomers_.find(id);
    if (heard.heartbeat.is_current || newcomer == newcomers_.end()) continue;
    if (newcomer->second.write <= context_.log.writes_confirmed() && !std::exchange(newcomer->second.is_told, true))
      call_witness(heard.heartbeat, false);
  }
}

void LogLossGuard::committed(const Entry& entry) {
  record_era();
  essentials_.follow_log();
  note_claims();
  const bool is_news = !claims_.empty() && claims_.back().entry == entry.index;
  // Stores wait for these before they are listed.
  const bool opens_list = entry.index == LogIndex{1} || entry.index == context_.metadata().witness_change.entry;
  const bool is_urgent = is_news || opens_list || has_any<Commanded, RefusedInput, Withdrawal>(entry);
  if (is_urgent || has_any<Rehome, Retirement, StoreLocation>(entry)) relied_on_ = entry.index;
  if (is_urgent && trust_.is_trusted()) call_witnesses();
}

void LogLossGuard::note_claims() {
  const RunMetadata& metadata = context_.metadata();
  const Witnessed facts = context_.state().facts();
  for (Claim& claim : claims_) claim.facts = claim.facts.within(facts);
  while (!claims_.empty() && claims_.front().facts.within(metadata.witnessed) == claims_.front().facts)
    claims_.pop_front();
  if (facts == (claims_.empty() ? metadata.witnessed : claims_.back().facts)) return;
  if (claims_.size() == kMostClaims) claims_.pop_back();
  claims_.push_back({context_.state().position().index, facts});
}

void LogLossGuard::call_witnesses() const {
  for (const auto& [id, heard] : context_.detector.stores()) call_witness(heard.heartbeat, true);
}

void LogLossGuard::call_witness(const StoreHeartbeat& heartbeat, bool urgent) const {
  const StoredLog& log = context_.log;
  if (is_new(heartbeat) || log.contradicts(heartbeat.witnessed, heartbeat.provenance)) return;
  const auto newcomer = newcomers_.find(heartbeat.location.id);
  const bool is_current =
      newcomer != newcomers_.end() && newcomer->second.incarnation == heartbeat.incarnation && newcomer->second.is_told;
  context_.downlink.send(heartbeat.location.address,
                         Witness{log.state().position(), urgent, log.provenance(), heartbeat.incarnation, is_current,
                                 essentials_.for_store(heartbeat), context_.metadata().witnessed.saved_tick,
                                 context_.metadata().highest_recorded});
}

Witnessed LogLossGuard::witnessed() const {
  const auto open = std::ranges::find_if(claims_, [&](const Claim& claim) { return !is_witnessed(claim.entry); });
  Witnessed facts = context_.metadata().witnessed;
  for (const Claim& claim : std::ranges::subrange(claims_.begin(), open)) {
    const Witnessed before = std::exchange(facts, claim.facts);
    if (facts.checkpoint == before.checkpoint) continue;
    if (context_.copy_counts.may_announce(facts.checkpoint) && essentials_.is_catalogue_kept(claim.entry)) continue;
    // Only the saved tick waits for its manifest, which may be large.
    facts.saved_tick = before.saved_tick;
    facts.checkpoint = before.checkpoint;
  }
  // Claims queue behind a checkpoint that waits, and the last is then replaced even if it has been logged.
  facts.inputs = std::max(facts.inputs, context_.metadata().witnessed.inputs);
  facts.seal_limit = std::max(facts.seal_limit, context_.metadata().witnessed.seal_limit);
  return facts;
}

bool LogLossGuard::is_change_witnessed() const {
  const LogIndex entry = context_.metadata().witness_change.entry;
  return holds_for_former_quorum(context_.metadata(),
                                 [&](const StoreLocation& store) { return has_witnessed(context_, store.id, entry); });
}

/// Before the first generation a reader waits for every lasting machine, whichever its log lists.
bool LogLossGuard::may_change_witnesses() const {
  if (!context_.begun()) return true;
  const auto usable = [&](const StoreLocation& store) { return context_.detector.is_usable(store); };
  // The run's own build could not read a WitnessChange.
  return !context_.awaits_upgrade() && is_change_witnessed() &&
         count_stores(context_, usable) >= quorum_for_change(context_.metadata());
}

/// Each must be a witness before it is listed, or after a crash it would pass for one that has lost its disk.
void LogLossGuard::hold_back_new_stores(Entry& entry) const {
  if (!has_any<StoreLocation>(entry)) return;
  const std::vector<StoreLocation>& listed = context_.metadata().stores;
  const bool is_open = may_change_witnesses();
  std::erase_if(entry.metadata, [&](const MetadataChange& change) {
    const auto* store = std::get_if<StoreLocation>(&change);
    if (store == nullptr || std::ranges::count(listed, store->id, &StoreLocation::id) > 0) return false;
    return !is_open || !has_witnessed(context_, store->id, LogIndex{1}) ||
           is_new(context_.detector.stores().at(store->id).heartbeat);
  });
}

void LogLossGuard::propose(Entry& entry) const {
  const WitnessChange& logged = context_.metadata().witness_change;
  if (WitnessChange change = find_witness_change(context_.state(), entry); change.is_pending() && context_.begun())
    entry.metadata.emplace_back(std::move(change));
  else if (logged.is_pending() && is_change_witnessed())
    entry.metadata.emplace_back(WitnessChange{.entry = logged.entry});
  // A manifest displaces a checkpoint that has not been announced, so the announcement goes before it.
  const auto manifest =
      std::ranges::find_if(entry.metadata, [](const auto& change) { return std::holds_alternative<Manifest>(change); });
  if (const Witnessed facts = witnessed(); facts != context_.metadata().witnessed)
    entry.metadata.emplace(manifest, facts);
}

Tick LogLossGuard::highest_horizon(const Entry& entry) const {
  const Witnessed facts = witnessed();
  const std::vector<Input>& inputs = context_.schedule().inputs();
  const Input* first = facts.inputs < inputs.size() ? &inputs[facts.inputs] : find_change<Input>(entry.schedule);
  return first != nullptr ? std::min(facts.seal_limit, first->tick) : facts.seal_limit;
}

void LogLossGuard::move_seal_limit(Tick horizon, Tick limit, Duration tick, Entry& entry) const {
  const Tick headroom = std::clamp<Tick>(kSealLimitHeadroom / (tick + 1ns), kLeastHeadroomTicks, kMostHeadroomTicks);
  const auto beyond_horizon = [&](Tick ticks) {
    return std::max({horizon, context_.must_reach() + 1, std::min(horizon + ticks, limit)});
  };
  const Tick seal_limit = context_.metadata().seal_limit;
  if (seal_limit < beyond_horizon(headroom) || seal_limit > beyond_horizon(2 * headroom))
    entry.metadata.emplace_back(SealLimit{beyond_horizon(headroom * 3 / 2)});
}

}  // namespace tickgrid::protocol
