#include "protocol/coordinator/ticks/downlink.hpp"

#include "base/hash.hpp"
#include "protocol/codec.hpp"
#include "protocol/routing/router.hpp"

namespace tickgrid::protocol {
namespace {

/// A larger update goes directly. Its bytes cost more than the message, and its copies share them.
constexpr u64 kMostWrappedDeltaBytes = 16 * KiB;
/// Enough for a checkpoint's order among a thousand machines, which every spare is sent.
constexpr u64 kMostSharedDeltaBytes = 128 * KiB;

}  // namespace

bool is_large_cluster(const FailureDetector& detector, const CoordinatorOptions& options) {
  return detector.workers().size() + detector.stores().size() > options.most_direct_senders;
}

void Downlink::note_batch(Instant now, const Address& aggregator) {
  const auto [known, is_new] = groups_.try_emplace(aggregator);
  if (is_new || now - known->second.answered_at >= kConfirmAfter) replies_[aggregator];
}

void Downlink::note_heartbeat(Instant now, const Address& sender, const Address& aggregator) {
  const auto [known, is_new] = routes_.try_emplace(sender);
  Route& route = known->second;
  route.aggregator = aggregator;
  route.heard_at = now;
  if (is_new || !aggregator.empty()) route.offer_at = now + kOfferAggregatorAfter;
  if (!aggregator.empty()) join(route, aggregator);
}

void Downlink::offer_aggregator(Instant now, const Address& sender) {
  Route& route = routes_.at(sender);
  if (now < route.offer_at || (route.group.empty() && !is_large_cluster(detector_, options_))) return;
  route.offer_at = now + kOfferAggregatorAfter;
  const Address aggregator = choose_aggregator(now, sender);
  if (aggregator.empty()) return;
  groups_.try_emplace(aggregator, Group{.answered_at = now});
  join(route, aggregator);
  replies_[aggregator].invited.push_back(sender);
}

void Downlink::join(Route& route, const Address& aggregator) {
  if (route.group == aggregator) return;
  if (!route.group.empty()) --groups_.at(route.group).size;
  if (!aggregator.empty()) ++groups_.at(aggregator).size;
  route.group = aggregator;
}

/// One that is close to the sender; of those, a group that has room, or else a new one, or else the smallest. A sender
/// that cannot reach one is offered another.
Address Downlink::choose_aggregator(Instant now, const Address& sender) {
  const Address& current = routes_.at(sender).group;
  ++offers_;
  const bool is_routed = routing::is_routing(options_.router);
  const u32 most_members =
      is_routed && !groups_.contains(sender) ? options_.aggregator_group * 3 / 2 : options_.aggregator_group;
  Address best;
  std::tuple<bool, bool, u32, bool, u64> best_rank;
  for (const auto& [id, heard] : detector_.stores()) {
    const Address& store = heard.heartbeat.location.address;
    if (store == sender || heard.heartbeat.leaving || now - heard.at >= kHeardLately) continue;
    const auto group = groups_.find(store);
    const u32 size = group != groups_.end() ? group->second.size : 0;
    // An aggregator joins a distant group, since a close one would be opened for it alone.
    const bool is_far = is_routed && !groups_.contains(sender) && !options_.router->are_close(sender, store);
    const std::tuple rank(store == current, is_far, size >= most_members ? size : 0, size == 0,
                          hash_pair(offers_, raw(id)));
    if (best.empty() || rank < best_rank) std::tie(best, best_rank) = std::tie(store, rank);
  }
  return best;
}

void Downlink::send(const Address& to, Message message) {
  const auto route = routes_.find(to);
  const auto* update = std::get_if<ScheduleUpdate>(&message);
  const bool is_large = update != nullptr && update->delta.size() > kMostWrappedDeltaBytes;
  if (route == routes_.end() || route->second.aggregator.empty() || is_large)
    return effects_.send(to, Lane::control, std::move(message));
  replies_[route->second.aggregator].items.push_back({to, wrap(std::move(message))});
}

bool Downlink::share(const Address& to, const ScheduleUpdate& update) {
  if (!routing::is_routing(options_.router) || update.delta.size() > kMostSharedDeltaBytes) return false;
  const auto route = routes_.find(to);
  if (route == routes_.end() || route->second.aggregator.empty()) return false;
  std::vector<BatchReply::Item>& items = replies_[route->second.aggregator].items;
  const std::string head = encode_message(update).head;
  const auto same = std::ranges::find_if(items, [&](const BatchReply::Item& item) {
    return item.message.head == head && item.message.body == update.delta.text();
  });
  same != items.end() ? same->also_to.push_back(to) : items.push_back({to, wrap(update)});
  return true;
}

void Downlink::flush(Instant now) {
  for (auto& [aggregator, reply] : std::exchange(replies_, {})) {
    groups_.at(aggregator).answered_at = now;
    effects_.send(aggregator, Lane::control, std::move(reply));
  }
  if (now >= forget_at_) forget_silent(now);
}

void Downlink::forget_silent(Instant now) {
  forget_at_ = now + kDeadAfter;
  for (auto route = routes_.begin(); route != routes_.end();) {
    const bool is_silent = now - route->second.heard_at > kDeadAfter;
    if (is_silent) join(route->second, {});
    route = is_silent ? routes_.erase(route) : std::next(route);
  }
  std::erase_if(groups_, [&](const auto& group) { return group.second.size == 0; });
}

}  // namespace tickgrid::protocol
