#include "protocol/worker/relay_sender.hpp"

#include <cmath>

#include "base/hash.hpp"
#include "partition/neighbours.hpp"

namespace tickgrid {
namespace {

constexpr Duration kFirstPause = 3 * kPollLinksEvery;
/// A stall often takes several of a machine's paths, so a few relays are tried in turn before the pause doubles.
constexpr u32 kAttemptsPerDoubling = 3;
constexpr u32 kMostDoublings = 7;
/// A path that has held a tick up for this long seems to be cut. Its copies then wait no longer for credit, and any
/// worker may relay them. Until then only the neighbours of both ends do, since they notice if the target itself has
/// stopped.
constexpr Duration kCutAfter = 2s;
/// A path that was cut is taken to be so until it has needed no copy for this long.
constexpr Duration kCutLasts = 5s;

/// Behind a deep queue every link looks stalled, and unlimited copies would take all of its capacity. So they may add
/// this share to the frames. The small rate on top keeps the ticks going while a path stays cut.
constexpr double kRelayedShare = 1.0 / 8;
constexpr double kFreeBytesPerMs = 256;
/// Nothing is earned while a tick stands still, so a worker may save up what it earns in about this long.
constexpr Duration kSavingTime = 5s;
constexpr double kShareKeptForSilentPaths = 7.0 / 8;
/// A copy is not repeated before it has had the time to arrive.
constexpr u64 kCopiedBytesPerMs = 128 * KiB;

/// Most peers that are slow to acknowledge are only busy, and catch up by themselves. So the first copy waits for this
/// long after the step, unless it would then arrive too late for the next tick.
constexpr Duration kLongestWait = 60ms;
constexpr Duration kTimeToRelay = 15ms;

}  // namespace

void RelaySender::earn_credit(Instant now) {
  const u64 sent_bytes = frames_.sent_bytes() - std::exchange(credited_bytes_, frames_.sent_bytes());
  const Duration elapsed = std::clamp(now - std::exchange(credited_at_, now), 0ns, kSavingTime);
  const double earned_bytes = kRelayedShare * double(sent_bytes) + kFreeBytesPerMs * in_ms(elapsed);
  most_credit_bytes_ = most_credit_bytes_ * std::exp(-in_ms(elapsed) / in_ms(kSavingTime)) + earned_bytes;
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, most_credit_bytes_);
}

void RelaySender::note_finished_tick(Instant now) {
  if (std::exchange(tick_, frames_.finished_tick()) == frames_.finished_tick()) return;
  first_copy_at_ = now + kLongestWait;
  if (context_.paced && context_.metronome.running() && now < context_.metronome.due(tick_ + 1))
    first_copy_at_ = std::min(first_copy_at_, context_.metronome.due(tick_ + 1) - kTimeToRelay);
  // A link that needed copies in the last tick gets them at once, if it is still stalled.
  std::erase_if(attempts_, [&](const auto& link) { return link.second.count == 0 && now >= link.second.cut_until; });
  for (auto& [link, attempts] : attempts_) attempts = {.cut_until = attempts.cut_until};
}

/// Reports are small, and need no credit.
bool RelaySender::can_afford(const LinkStalled& link) const {
  return link.lane == Lane::control ||
         credit_bytes_ > (link.is_moving ? kShareKeptForSilentPaths * most_credit_bytes_ : 0);
}

void RelaySender::advance(Instant now) {
  earn_credit(now);
  note_finished_tick(now);
  // A worker that has left the roster may have forgotten the table, but by then its frames are not needed.
  if (tick_ == kNoTick || tick_ < context_.schedule.recorded()) return stalled_.clear();
  const auto due = [&](const auto& link) {
    const Instant next_at =
        attempts_.try_emplace(link.first, Attempts{.next_at = first_copy_at_}).first->second.next_at;
    if (can_afford(link.second)) return next_at;
    return link.second.is_moving ? kNever : std::max(next_at, first_copy_at_) + kCutAfter;
  };
  while (!stalled_.empty()) {
    const auto& first = *std::ranges::min_element(stalled_, {}, due);
    if (now < due(first) || send_copies(now, first.first, first.second.undelivered_bytes)) break;
  }
  stalled_.clear();
}

bool RelaySender::send_copies(Instant now, const Link& link, u64 bytes) {
  Attempts& attempts = attempts_.at(link);
  attempts.next_at = now + kFirstPause * (1 << std::min(attempts.count / kAttemptsPerDoubling, kMostDoublings));
  std::vector<Relay> copies = copies_for(link, bytes);
  if (copies.empty()) return false;
  const bool is_cut = now >= first_copy_at_ + kCutAfter || now < attempts.cut_until;
  if (is_cut) attempts.cut_until = now + kCutLasts;
  const std::vector<const Member*> relays = relays_for(link, is_cut);
  const u64 turn = hash_pair(raw(context_.id()), hash_text(link.first)) + attempts.count++;
  if (relays.empty()) return false;
  u64 copied_bytes = 0;
  for (Relay& copy : copies) {
    if (const auto* frame = std::get_if<Frame>(&copy.message)) copied_bytes += frame->batches.size();
    effects_.send(relays[turn % relays.size()]->address, Lane::tick, std::move(copy));
  }
  if (copied_bytes > 0) credit_bytes_ = std::max(credit_bytes_, 0.0) - double(copied_bytes);
  attempts.next_at += 1ms * (copied_bytes / kCopiedBytesPerMs);
  effects_.debug(link.second == Lane::tick ? "frames_relayed" : "report_relayed", link.first);
  return true;
}

std::vector<Relay> RelaySender::copies_for(const Link& link, u64 bytes) const {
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

std::vector<const Member*> RelaySender::relays_for(const Link& link, bool is_cut) const {
  const Layout& layout = context_.schedule.layout_at(tick_ + 1);
  const auto target = std::ranges::find(*layout.roster, link.first, &Member::address);
  const std::string& own_machine = context_.options.self.machine;
  const std::string& far_machine = target != layout.roster->end() ? target->machine : own_machine;
  if (target != layout.roster->end() && far_machine == own_machine) return {};
  // A copy would have to pass the slow link too, and would only crowd it further.
  if (link.second == Lane::tick && (context_.has_slow_link(own_machine) || context_.has_slow_link(far_machine)))
    return {};
  std::vector<WorkerId> common = neighbours_.receivers;
  if (link.second == Lane::tick && target != layout.roster->end()) {
    const std::vector<WorkerId> theirs =
        owners_within_reach(layout.table, layout.table.ranges_of(target->id), context_.kernel->schema().reach);
    std::erase_if(common, [&](WorkerId id) { return !std::ranges::binary_search(theirs, id); });
  }
  std::vector<const Member*> relays;
  for (const Member& member : *layout.roster) {
    if (member.machine == own_machine || member.machine == far_machine) continue;
    if (stalled_.contains({member.address, Lane::tick})) continue;
    if (is_cut || std::ranges::binary_search(common, member.id)) relays.push_back(&member);
  }
  return relays;
}

}  // namespace tickgrid
