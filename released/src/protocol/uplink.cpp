#include "protocol/uplink.hpp"

#include "protocol/codec.hpp"

namespace tickgrid::protocol {

void Uplink::send_heartbeat(Instant now, const Message& heartbeat, Effects& effects) {
  if (!reached_.empty() && now - confirmed_at_ > kAggregatorTimeout) {
    effects.info("aggregator_silent", aggregator_);
    reached_.clear();
  }
  // An aggregator that reaches nobody is still tried, since it may only have stalled.
  if (has_aggregator()) effects.send(aggregator_, Lane::control, ToAggregator{.message = wrap(heartbeat)});
  for (const Address& coordinator : coordinators_) {
    if (reaches(coordinator)) {
      sent_directly_at_.erase(coordinator);
      continue;
    }
    // A coordinator that has merely stalled would never catch up if the whole cluster now sent to it at the full rate.
    const auto [sent, is_first] = sent_directly_at_.try_emplace(coordinator, now);
    if (has_aggregator() && !is_first && now - sent->second < kBypassInterval) continue;
    sent->second = now;
    effects.send(coordinator, Lane::control, heartbeat);
  }
}

void Uplink::ask_for_ending(const std::function<std::optional<AskEnding>()>& question, Effects& effects) {
  if (!question || ++intervals_ % (kAskForEndingEvery / kHeartbeatInterval) != 0) return;
  const std::optional<AskEnding> asked = question();
  if (!asked) return;
  for (const Address& coordinator : coordinators_) send(coordinator, *asked, Urgency::with_heartbeats, effects);
}

void Uplink::send(const Address& coordinator, Message message, Urgency urgency, Effects& effects) const {
  if (!reaches(coordinator)) return effects.send(coordinator, Lane::control, std::move(message));
  effects.send(aggregator_, Lane::control,
               ToAggregator{coordinator, urgency == Urgency::at_once, wrap(std::move(message))});
}

std::vector<Received> Uplink::handle(Instant now, const Address& aggregator, const FromAggregator& news) {
  if (news.invites && !reaches(news.origin)) aggregator_ = aggregator;
  if (aggregator == aggregator_) {
    reached_ = news.reached;
    confirmed_at_ = now;
  }
  std::vector<Received> received;
  for (const WrappedMessage& wrapped : news.messages) {
    if (std::optional<Message> message = unwrap(wrapped)) received.push_back({news.origin, *std::move(message)});
  }
  return received;
}

void Uplink::handle(const LinkBroken& broken) {
  if (broken.peer == aggregator_ && broken.lane == Lane::control) reached_.clear();
}

}  // namespace tickgrid::protocol
