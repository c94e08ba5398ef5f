#include "protocol/store/aggregator.hpp"

namespace tickgrid::protocol::store {

Aggregator::Aggregator(const std::vector<Address>& coordinators, Effects& effects) : effects_(effects) {
  for (const Address& coordinator : coordinators) coordinators_[coordinator];
}

/// After so long a freeze, the senders have turned elsewhere, and some may have died.
void Aggregator::pass_time(Instant now) {
  if (now - std::exchange(ran_at_, now).value_or(now) <= kDeadAfter) return;
  stale_until_ = now + kHeartbeatInterval;
  for (auto& [address, destination] : coordinators_) destination = {.answered_at = destination.answered_at};
}

void Aggregator::handle(Instant now, const Address& sender, const ToAggregator& message) {
  pass_time(now);
  if (now < stale_until_) return;
  for (auto& [address, destination] : coordinators_) {
    if (!message.coordinator.empty() && message.coordinator != address) continue;
    destination.batch.items.push_back({sender, {}, message.message});
    destination.arrivals.push_back(now);
    destination.send_at = std::min(destination.send_at, now + (message.urgent ? kUrgentBatchDelay : kBatchDelay));
  }
  const auto last = confirmations_.find(sender);
  if (last == confirmations_.end() || now - last->second.at >= kConfirmAfter || last->second.reached != reached(now))
    tell(now, sender, {});
}

void Aggregator::handle(Instant now, const Address& coordinator, BatchReply reply) {
  const auto destination = coordinators_.find(coordinator);
  if (destination == coordinators_.end()) return;
  destination->second.answered_at = now;
  std::map<Address, FromAggregator> news;
  for (const Address& invited : reply.invited) news[invited].invites = true;
  for (BatchReply::Item& item : reply.items) {
    for (const Address& other : item.also_to) news[other].messages.push_back(item.message);
    news[item.to].messages.push_back(std::move(item.message));
  }
  for (auto& [address, its_news] : news) {
    its_news.origin = coordinator;
    tell(now, address, std::move(its_news));
  }
}

Instant Aggregator::advance(Instant now) {
  pass_time(now);
  Instant next = kNever;
  for (auto& [address, destination] : coordinators_) {
    if (now >= destination.send_at) {
      for (std::size_t i = 0; i < destination.arrivals.size(); ++i)
        destination.batch.items[i].age = now - destination.arrivals[i];
      effects_.send(address, Lane::control, std::move(destination.batch));
      destination = {.answered_at = destination.answered_at};
      std::erase_if(confirmations_, [&](const auto& each) { return now - each.second.at >= kConfirmAfter; });
    }
    next = std::min(next, destination.send_at);
  }
  return next;
}

std::vector<Address> Aggregator::reached(Instant now) const {
  std::vector<Address> addresses;
  for (const auto& [address, destination] : coordinators_) {
    if (destination.answered_at && now - *destination.answered_at <= kAggregatorTimeout) addresses.push_back(address);
  }
  return addresses;
}

void Aggregator::tell(Instant now, const Address& sender, FromAggregator news) {
  news.reached = reached(now);
  confirmations_[sender] = {now, news.reached};
  effects_.send(sender, Lane::control, std::move(news));
}

}  // namespace tickgrid::protocol::store
