#include "protocol/coordinator/log_loss_guard.hpp"

namespace tickgrid::protocol {
namespace {

/// When the seal limit comes within its headroom of the horizon, it is raised to 1.5 times the headroom. It is lowered
/// if it is more than twice the headroom ahead, since after a crash every tick up to the limit counts as a replay.
constexpr Tick kLeastHeadroomTicks = 4;
/// Bounds the claims that are kept while no majority answers. Beyond this number, the newest claim is updated in place.
constexpr std::size_t kMostClaims = 64;

std::size_t count_stores(const LeaderContext& context, auto&& counts) {
  return std::ranges::count_if(context.metadata().stores, counts);
}

bool has_witnessed(const LeaderContext& context, StoreId store, LogIndex index) {
  const auto& heard = context.detector.stores();
  return heard.contains(store) && heard.at(store).heartbeat.witnessed.index >= index;
}

std::size_t count_witnesses(const LeaderContext& context, LogIndex index) {
  return count_stores(context, [&](const StoreLocation& store) { return has_witnessed(context, store.id, index); });
}

}  // namespace

bool LogLossGuard::trusts_log() {
  if (trusted_) return true;
  // etcd may have lost so many entries that the log lists no store at all.
  if (context_.detector.stores().size() < kQuorum) return false;
  const std::size_t all = context_.metadata().stores.size();
  const std::size_t heard = count_witnesses(context_, LogIndex{});
  const std::size_t gone =
      count_stores(context_, [&](const StoreLocation& store) { return context_.detector.has_given_up_on(store.id); });
  // A store with an empty disk has witnessed nothing, so it counts only once every store has been heard. Likewise for
  // exactly half of the stores: they overlap every majority, but must also be enough for a copyset.
  const bool enough = all == 0 || 2 * heard > all || (2 * heard == all && heard >= kCopies);
  trusted_ = is_witnessed(LogIndex{1}) || (enough && heard + gone == all);
  if (trusted_ && !claims_.empty()) call_witnesses();
  return trusted_;
}

bool LogLossGuard::has_witnesses() const {
  const auto usable = [&](const StoreLocation& store) { return context_.detector.is_usable(store); };
  return trusted_ && 2 * count_stores(context_, usable) > context_.metadata().stores.size();
}

bool LogLossGuard::is_witnessed(LogIndex index) const {
  return 2 * count_witnesses(context_, index) > context_.metadata().stores.size();
}

std::vector<u32> LogLossGuard::stores_behind() const {
  std::vector<u32> ids;
  if (claims_.empty()) return ids;
  for (const StoreLocation& store : context_.metadata().stores) {
    if (!has_witnessed(context_, store.id, claims_.front().entry)) ids.push_back(raw(store.id));
  }
  return ids;
}

void LogLossGuard::hear(Instant now, const StoreHeartbeat& heartbeat) {
  const auto lacking = context_.log.links_after(heartbeat.witnessed.index);
  // A Witness message may have been lost, so it is repeated. Entries on which nothing relies can wait for the next one.
  const bool is_awaited = !claims_.empty() && heartbeat.witnessed.index < claims_.back().entry;
  const bool is_behind = !lacking.empty() && lacking.front().committed_at < now - kSealLimitHeadroom;
  if (trusts_log() && (is_awaited || is_behind))
    context_.downlink.send(heartbeat.location.address, Witness{context_.state().position()});
}

void LogLossGuard::committed(const Entry& entry) {
  note_claims();
  const bool is_news = !claims_.empty() && claims_.back().entry == entry.index;
  if (is_news || find_change<Intent>(entry.metadata) != nullptr) call_witnesses();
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
  for (const auto& [id, heard] : context_.detector.stores()) {
    context_.downlink.send(heard.heartbeat.location.address, Witness{context_.state().position(), true});
  }
}

Witnessed LogLossGuard::witnessed() const {
  const auto open = std::ranges::find_if(claims_, [&](const Claim& claim) { return !is_witnessed(claim.entry); });
  return open == claims_.begin() ? context_.metadata().witnessed : std::prev(open)->facts;
}

void LogLossGuard::propose(Entry& entry) const {
  // Adding a store changes what a majority is, so nothing is declared witnessed in the same entry.
  if (find_change<StoreLocation>(entry.metadata) != nullptr) return;
  if (const Witnessed facts = witnessed(); facts != context_.metadata().witnessed) entry.metadata.emplace_back(facts);
}

Tick LogLossGuard::highest_horizon(const Entry& entry) const {
  const Witnessed facts = witnessed();
  const std::vector<Input>& inputs = context_.schedule().inputs();
  const Input* first = facts.inputs < inputs.size() ? &inputs[facts.inputs] : find_change<Input>(entry.schedule);
  return first != nullptr ? std::min(facts.seal_limit, first->tick) : facts.seal_limit;
}

void LogLossGuard::move_seal_limit(Tick horizon, Tick limit, Duration tick, Entry& entry) const {
  const Tick headroom = std::max<Tick>(kSealLimitHeadroom / (tick + 1ns), kLeastHeadroomTicks);
  const auto beyond_horizon = [&](Tick ticks) {
    return std::max({horizon, context_.must_reach() + 1, std::min(horizon + ticks, limit)});
  };
  const Tick seal_limit = context_.metadata().seal_limit;
  if (seal_limit < beyond_horizon(headroom) || seal_limit > beyond_horizon(2 * headroom))
    entry.metadata.emplace_back(SealLimit{beyond_horizon(headroom * 3 / 2)});
}

}  // namespace tickgrid::protocol
