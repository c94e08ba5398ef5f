#include "protocol/worker/frames/relay_sender.hpp"

#include "base/backoff.hpp"
#include "base/hash.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Backoff kPauses{.first = 3 * kPollLinksEvery, .most_doublings = 7};
/// A stall often affects several of a machine's paths, so a few relays are tried in turn before the pause doubles.
constexpr u32 kAttemptsPerDoubling = 3;

/// A copy is not repeated before it has had the time to arrive.
constexpr u64 kCopiedBytesPerMs = 128 * KiB;

/// Each relay passes on one copy before it can notice that the target has stopped. Senders know different parts of a
/// large group, so they all keep to the same few of its members. Empty if the target is in no group.
std::vector<ShardId> agreed_relays(const WorkerContext& context, const Layout& layout, const Member& target) {
  const std::vector<ShardId> group =
      partition::find_forwarding(layout.table, layout.table, context.kernel->schema().reach, target.shard, {},
                                 forwarding_options(context, layout))
          .group;
  std::vector<std::pair<u64, ShardId>> shuffled;
  for (const Member& member : *layout.roster) {
    if (member.machine != target.machine && std::ranges::binary_search(group, member.shard))
      shuffled.emplace_back(hash_pair(hash_text(target.address), raw(member.id)), member.shard);
  }
  std::ranges::sort(shuffled);
  std::vector<ShardId> relays;
  for (const auto& [order, shard] : shuffled) {
    if (relays.size() < kAttemptsPerDoubling) relays.push_back(shard);
  }
  std::ranges::sort(relays);
  return relays;
}

}  // namespace

void RelaySender::heard_from(const Frame& frame, const Address& from) {
  const Member* sender = find_member(*context_.schedule.layouts().front().roster, frame.sender);
  if (sender == nullptr) sender = find_member(*context_.schedule.newest().roster, frame.sender);
  if (sender == nullptr) return;
  if (sender->address == from)
    ways_in_.erase(from);
  else
    ways_in_[sender->address] = from;
}

void RelaySender::go_round(const Roster& lost, Tick rest_tick) {
  for (const Member& worker : lost) replaced_through_[worker.address] = rest_tick;
}

void RelaySender::note_finished_tick(Instant now) {
  // The markers of the second hop must not wait out a pause that grew before they were sent.
  if (std::exchange(must_forward_, frames_.must_forward()) && !must_forward_) {
    for (auto& [link, attempts] : attempts_) {
      if (attempts.count > 0) attempts = {.count = 1, .cut_until = attempts.cut_until};
    }
  }
  if (std::exchange(tick_, frames_.finished_tick()) == frames_.finished_tick()) return;
  std::erase_if(replaced_through_, [&](const auto& worker) { return worker.second < tick_; });
  first_copy_at_ = now + kMostWaitToRelay;
  if (context_.paced && context_.clock.running() && now < context_.clock.due(tick_ + 1))
    first_copy_at_ = std::min(first_copy_at_, context_.clock.due(tick_ + 1) - kTimeToRelay);
  // A link that needed copies in the last tick gets them at once, if it is still stalled.
  std::erase_if(attempts_, [&](const auto& link) { return link.second.count == 0 && now >= link.second.cut_until; });
  for (auto& [link, attempts] : attempts_) attempts = {.cut_until = attempts.cut_until};
}

void RelaySender::advance(Instant now) {
  credit_.earn(now, frames_.sent_bytes());
  note_finished_tick(now);
  // A worker that has left the roster may have forgotten the table, but by then its frames are not needed.
  if (tick_ == kNoTick || tick_ < context_.schedule.recorded()) return stalled_.clear();
  const auto due = [&](const auto& link) {
    const Instant next_at =
        attempts_.try_emplace(link.first, Attempts{.next_at = first_copy_at_}).first->second.next_at;
    // Reports are small, and need no credit.
    if (link.second.lane == Lane::control) return next_at;
    // A path that is silent is waiting for a retransmission, whatever the queues. One that moves may be in a queue.
    if (credit_.allows_copy(link.second.is_moving))
      return link.second.is_moving && allowance_ > 0s ? std::max(next_at, first_copy_at_ + allowance_) : next_at;
    return link.second.is_moving ? kNever : std::max(next_at, first_copy_at_) + kPathCutAfter;
  };
  while (!stalled_.empty()) {
    const auto& first = *std::ranges::min_element(stalled_, {}, due);
    if (now < due(first) || send_copies(now, first.first, first.second.undelivered_bytes)) break;
  }
  stalled_.clear();
}

bool RelaySender::send_copies(Instant now, const PeerLink& link, u64 bytes) {
  Attempts& attempts = attempts_.at(link);
  attempts.next_at = now + kPauses.after(attempts.count / kAttemptsPerDoubling);
  std::vector<Relay> copies = copies_for(link, bytes);
  if (copies.empty()) return false;
  const bool is_cut = now >= first_copy_at_ + kPathCutAfter || now < attempts.cut_until;
  if (!is_cut && replaced_through_.contains(link.first)) return false;
  if (!is_cut && link.second == Lane::tick && frames_.has_second_source(link.first)) return false;
  // With forwarding, a relay may have sent the peer nothing lately, and then cannot tell that the peer has stopped.
  const bool relays_are_blind = link.first != context_.leader && !neighbours_.forwarding.group.empty();
  const bool may_have_stopped = !is_cut && !ways_in_.contains(link.first);
  if (may_have_stopped && relays_are_blind && attempts.count >= kAttemptsPerDoubling) return false;
  if (is_cut) attempts.cut_until = now + kPathStaysCutFor;
  ++attempts.count;
  const Member* relay = choose_relay(now, link, is_cut, relays_are_blind);
  if (relay == nullptr) return false;
  ++attempts.tried[relay->id];
  u64 copied_bytes = 0;
  for (Relay& copy : copies) {
    if (const auto* frame = std::get_if<Frame>(&copy.message)) copied_bytes += frame->batches.size();
    effects_.send(relay->address, Lane::tick, std::move(copy));
  }
  if (copied_bytes > 0) credit_.spend(copied_bytes);
  attempts.next_at += 1ms * (copied_bytes / kCopiedBytesPerMs);
  effects_.debug(link.second == Lane::tick ? "frames_relayed" : "report_relayed", link.first);
  return true;
}

std::vector<Relay> RelaySender::copies_for(const PeerLink& link, u64 bytes) const {
  const auto& [peer, lane] = link;
  std::vector<Relay> copies;
  if (lane == Lane::control) {
    for (Report& report : reports_.sent_to(peer)) copies.push_back({peer, std::move(report)});
    if (const ProfileReport* profile = reports_.profile_sent_to(peer)) copies.push_back({peer, *profile});
  } else {
    for (Frame& frame : frames_.last_sent_to(peer, bytes)) {
      frame.ships_tiles = false;  // Its receipt would time the wrong link.
      copies.push_back({peer, std::move(frame)});
    }
  }
  return copies;
}

bool RelaySender::seems_cut_off(Instant now, const Address& worker) const {
  const auto attempts = attempts_.find({worker, Lane::tick});
  return ways_in_.contains(worker) || (attempts != attempts_.end() && now < attempts->second.cut_until);
}

const Member* RelaySender::choose_relay(Instant now, const PeerLink& link, bool is_cut, bool are_blind) const {
  const Layout& layout = context_.schedule.layout_at(tick_ + 1);
  const auto target = std::ranges::find(*layout.roster, link.first, &Member::address);
  const std::string& own_machine = context_.options.self.machine;
  const std::string& far_machine = target != layout.roster->end() ? target->machine : own_machine;
  if (target != layout.roster->end() && far_machine == own_machine) return {};
  // A copy would have to pass the slow link too, and would only crowd it further.
  if (link.second == Lane::tick && (context_.has_slow_link(own_machine) || context_.has_slow_link(far_machine)))
    return {};
  std::vector<ShardId> common;
  if (is_cut || !(link.second == Lane::tick || are_blind) || target == layout.roster->end()) {
    common = neighbours_.receivers;
  } else {
    if (neighbours_.forwarding.group.size() > kAttemptsPerDoubling) common = agreed_relays(context_, layout, *target);
    if (common.empty()) common = neighbours_.shared_with(target->shard, context_.kernel->schema().reach);
  }
  const std::map<WorkerId, u32>& tried = attempts_.at(link).tried;
  const u64 seed = hash_text(link.first);
  const auto way_in = ways_in_.find(link.first);
  const Member* best = nullptr;
  std::tuple<bool, bool, u32, bool, u64> best_rank;
  for (const Member& member : *layout.roster) {
    if (member.machine == own_machine || member.machine == far_machine) continue;
    const bool is_common = is_cut || std::ranges::binary_search(common, member.shard);
    const bool is_proven = way_in != ways_in_.end() && way_in->second == member.address;
    if (stalled_.contains({member.address, Lane::tick}) || !(is_common || is_proven || are_blind)) continue;
    // Machines that are cut off together often have consecutive ids, so the order is shuffled. It is the same for all
    // senders, so that a peer which has stopped gets its needless copies through few relays, which soon notice.
    // A relay that sends the peer nothing cannot notice, so it is used only if there is no other.
    const std::tuple rank(seems_cut_off(now, member.address), !is_common && !is_proven,
                          tried.contains(member.id) ? tried.at(member.id) : 0, !is_proven,
                          hash_pair(seed, raw(member.id)));
    if (best == nullptr || rank < best_rank) std::tie(best, best_rank) = std::tuple(&member, rank);
  }
  return best;
}

}  // namespace tickgrid::protocol
