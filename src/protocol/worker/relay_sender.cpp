#include "protocol/worker/relay_sender.hpp"

#include "base/hash.hpp"
#include "partition/neighbours.hpp"

namespace tickgrid {
namespace {

constexpr Duration kFirstPause = 3 * kPollLinksEvery;
/// A stall often takes several of a machine's paths, so a few relays are tried in turn before the pause doubles.
constexpr u32 kAttemptsPerDoubling = 3;
constexpr u32 kMostDoublings = 7;

/// Behind a deep queue every link looks stalled, and unlimited copies would take all of its capacity. So they may add
/// this share to the frames. The small rate on top keeps the ticks going while a path stays cut.
constexpr double kRelayedShare = 1.0 / 8;
constexpr double kFreeBytesPerMs = 256;
constexpr double kMostCreditBytes = 8 * MiB;

}  // namespace

void RelaySender::earn_credit(Instant now) {
  const u64 sent_bytes = frames_.sent_bytes() - std::exchange(credited_bytes_, frames_.sent_bytes());
  const Duration elapsed = std::max(now - std::exchange(credited_at_, now), 0ns);
  const double earned_bytes = kRelayedShare * double(sent_bytes) + kFreeBytesPerMs * in_ms(elapsed);
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, kMostCreditBytes);
}

void RelaySender::advance(Instant now) {
  earn_credit(now);
  if (std::exchange(tick_, frames_.finished_tick()) != frames_.finished_tick()) attempts_.clear();
  // A worker that has left the roster may have forgotten the table, but by then its frames are not needed.
  if (tick_ < context_.schedule.recorded()) return stalled_.clear();
  const auto due = [&](const auto& link) { return attempts_[link.first].next_at; };
  for (std::size_t tried = 0; tried < stalled_.size() && tick_ != kNoTick && credit_bytes_ > 0; ++tried) {
    const auto& [link, bytes] = *std::ranges::min_element(stalled_, {}, due);
    Attempts& attempts = attempts_[link];
    if (now < attempts.next_at) break;
    attempts.next_at = now + kFirstPause * (1 << std::min(attempts.count / kAttemptsPerDoubling, kMostDoublings));
    std::vector<Relay> copies = copies_for(link, bytes);
    const std::vector<const Member*> relays = copies.empty() ? std::vector<const Member*>{} : relays_for(link);
    const u64 turn = hash_pair(raw(context_.id()), hash_text(link.first)) + attempts.count++;
    if (relays.empty()) continue;
    for (Relay& copy : copies) {
      if (const auto* frame = std::get_if<Frame>(&copy.message)) credit_bytes_ -= double(frame->batches.size());
      effects_.send(relays[turn % relays.size()]->address, Lane::tick, std::move(copy));
    }
    effects_.debug(link.second == Lane::tick ? "frames_relayed" : "report_relayed", link.first);
    break;
  }
  stalled_.clear();
}

std::vector<Relay> RelaySender::copies_for(const Link& link, u64 bytes) const {
  const auto& [peer, lane] = link;
  std::vector<Relay> copies;
  if (lane == Lane::control) {
    for (Report& report : reports_.sent_to(peer)) copies.push_back({peer, std::move(report)});
  } else {
    for (Frame& frame : frames_.last_sent_to(peer, bytes)) {
      frame.ships_tiles = false;  // Its receipt would time the wrong link.
      copies.push_back({peer, std::move(frame)});
    }
  }
  return copies;
}

std::vector<const Member*> RelaySender::relays_for(const Link& link) const {
  const Layout& layout = context_.schedule.layout_at(tick_ + 1);
  const auto target = std::ranges::find(*layout.roster, link.first, &Member::address);
  const std::string& own_machine = context_.options.self.machine;
  const std::string& far_machine = target != layout.roster->end() ? target->machine : own_machine;
  if (target != layout.roster->end() && far_machine == own_machine) return {};
  std::vector<WorkerId> ids = neighbours_.receivers;
  if (link.second == Lane::tick && target != layout.roster->end()) {
    // Only the target's own neighbours have links to it.
    const std::vector<WorkerId> theirs =
        owners_within_reach(layout.table, layout.table.ranges_of(target->id), context_.kernel->schema().reach);
    std::erase_if(ids, [&](WorkerId id) { return !std::ranges::binary_search(theirs, id); });
  }
  std::vector<const Member*> relays;
  for (const WorkerId id : ids) {
    const Member* member = find_member(*layout.roster, id);
    if (member == nullptr || member->machine == own_machine || member->machine == far_machine) continue;
    if (!stalled_.contains({member->address, Lane::tick})) relays.push_back(member);
  }
  return relays;
}

}  // namespace tickgrid
