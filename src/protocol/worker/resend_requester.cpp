#include "protocol/worker/resend_requester.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/hash.hpp"
#include "partition/neighbours.hpp"

namespace tickgrid {
namespace {

constexpr std::size_t kRelaysAtOnce = 2;
/// After so many attempts the sender is probably waiting itself, and requests become rarer.
constexpr u32 kEagerAttempts = 8;
constexpr Duration kFreeRequestEvery = 100ms;
/// While frames keep coming, the links are busy and not stalled, and requests would only add to that. So a request
/// needs a silence of this share of the wait so far.
constexpr int kSilenceShare = 3;
/// When many are missing, the fault is not one link's, and requests to them all would only add to it.
constexpr std::size_t kMostSendersAtOnce = 16;

}  // namespace

bool RetryBudget::spend(Instant now) {
  if (now >= next_free_) {
    next_free_ = now + kFreeRequestEvery;
    return true;
  }
  if (requests_ < 1) return false;
  requests_ -= 1;
  return true;
}

void ResendTimeout::back_off(Tick tick) {
  if (tick <= backed_off_for_) return;
  backed_off_for_ = tick;
  timeout_ = std::min(2 * timeout_, kLongest);
}

ResendRequester::ResendRequester(const WorkerContext& context, RetryBudget& budget, Tick tick, Instant now,
                                 Duration timeout)
    : context_(&context),
      budget_(&budget),
      tick_(tick),
      timeout_(timeout),
      began_(now),
      next_(now + 3 * timeout),
      doubtful_{context.options.self.machine} {
  // In time for two attempts before the next tick is due, if there is such time.
  if (context.paced && context.metronome.running() && context.metronome.due(tick + 1) > now) {
    next_ = std::max(now + timeout, context.metronome.due(tick + 1) - 3 * ResendTimeout::kShortest / 2);
  }
}

Instant ResendRequester::advance(Instant now, const Neighbours& neighbours, const FrameReceiver& receiver,
                                 Effects& effects) {
  const std::vector<WorkerId> missing = receiver.missing(neighbours);
  if (std::exchange(missing_, missing.size()) > missing.size())
    next_ = std::max(next_, now + std::min<Duration>((now - began_) / kSilenceShare, ResendTimeout::kLongest));
  if (now < next_) return next_;
  const Roster& roster = *context_->schedule.layout_at(tick_).roster;
  for (const WorkerId id : missing) doubtful_.insert(find_member(roster, id)->machine);

  for (std::size_t n = 0; n < std::min(missing.size(), kMostSendersAtOnce); ++n) {
    const WorkerId id = missing[(hash_pair(attempts_, tick_) + n) % missing.size()];
    const Member& sender = *find_member(roster, id);
    if (sender.machine == context_->options.self.machine) continue;
    if (!budget_->spend(now)) break;
    const std::vector<const Member*> relays = relays_to(sender, neighbours);
    for (std::size_t way = 0; way < std::min(kRelaysAtOnce, relays.size()); ++way) {
      const u64 turn = hash_pair(raw(id), raw(context_->id())) + attempts_ * kRelaysAtOnce + way;
      const Address& relay = relays[turn % relays.size()]->address;
      const ResendRequest request{context_->schedule.generation(), tick_, context_->id(),
                                  receiver.first_missing_from(id), relay};
      effects.send(relay, Lane::tick, Relay{sender.address, Lane::tick, request});
    }
  }
  if (++attempts_ == kEagerAttempts) {
    effects.info("frames_overdue", fmt::format("tick {}: {} of {} neighbours are unheard: {}", tick_, missing.size(),
                                               neighbours.senders.size(),
                                               fmt::join(missing | std::views::transform(raw<WorkerId>), " ")));
  }
  const Duration pause = timeout_ * (1 + std::max(attempts_, kEagerAttempts) - kEagerAttempts);
  return next_ = now + std::min(pause, ResendTimeout::kLongest);
}

void ResendRequester::note(const Frame& frame, const Address& from, const FrameReceiver& receiver) {
  if (attempts_ == 0 || frame.tick != tick_ || !frame.last) return;
  const Member* sender = find_member(*context_->schedule.layout_at(tick_).roster, frame.sender);
  const bool is_news = frame.sequence >= receiver.first_missing_from(frame.sender);
  if (sender != nullptr && sender->address != from && is_news) budget_->credit_rescue();
}

/// One worker on each machine whose frames came in good time; if possible only those that have links to both ends
/// already.
std::vector<const Member*> ResendRequester::relays_to(const Member& sender, const Neighbours& neighbours) const {
  const Layout& layout = context_->schedule.layout_at(tick_);
  std::vector<WorkerId> common;
  std::ranges::set_intersection(
      neighbours.senders,
      owners_within_reach(layout.table, layout.table.ranges_of(sender.id), context_->kernel->schema().reach),
      std::back_inserter(common));
  std::set<std::string_view> taken(doubtful_.begin(), doubtful_.end());
  std::vector<const Member*> relays;
  for (const std::vector<WorkerId>* candidates : {&std::as_const(common), &neighbours.senders}) {
    if (relays.size() > 2 * kRelaysAtOnce) break;
    for (const WorkerId id : *candidates) {
      if (const Member* member = find_member(*layout.roster, id); taken.insert(member->machine).second)
        relays.push_back(member);
    }
  }
  return relays;
}

}  // namespace tickgrid
