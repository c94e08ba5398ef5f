#include "protocol/worker/exchange.hpp"

#include "partition/neighbours.hpp"
#include "protocol/worker/weighing.hpp"

namespace tickgrid {
namespace {

constexpr Duration kOverdueAfter = 15ms;
/// A packet costs as much as many kilobytes, so less mail than this waits for more, or for the marker.
constexpr u64 kWorthSendingBytes = 48 * KiB;
constexpr u64 kDetourShare = 8;
constexpr u64 kMostDetourBytes = 16 * MiB;
constexpr std::size_t kSpiltPieces = 1024;

}  // namespace

void Neighbours::find(const WorkerContext& context, Tick tick) {
  const Layout& now = context.schedule.layout_at(tick);
  const Layout& next = context.schedule.layout_at(tick + 1);
  if (now.epoch == epoch && next.epoch == next_epoch) return;
  epoch = now.epoch;
  next_epoch = next.epoch;
  const auto ranges_in = [&](const Layout& layout) {
    return context.member_in(layout) != nullptr ? layout.table.ranges_of(context.id()) : Ranges{};
  };
  owned = ranges_in(now);
  owned_next = ranges_in(next);
  on_one_machine =
      std::ranges::count(*next.roster, context.options.self.machine, &Member::machine) == std::ssize(*next.roster);
  const u32 reach = context.kernel->schema().reach;
  senders = owners_within_reach(now.table, owned_next, reach);
  receivers = epoch == next_epoch ? senders : owners_within_reach(next.table, owned, reach);
  std::erase(senders, context.id());
  std::erase(receivers, context.id());
}

void Arrivals::add(Frame frame) {
  if (frame.tick < awaited_tick_) return;
  if (frame.tick == awaited_tick_) last_sender_ = frame.sender;
  FromSender& from = ticks_[frame.tick][frame.sender];
  if (frame.sequence < from.next || from.waiting.contains(frame.sequence)) return;
  frame.parcels = admit(frame.tick, std::move(frame.parcels));
  from.waiting.emplace(frame.sequence, std::move(frame));
}

Bytes Arrivals::admit(Tick tick, Bytes mail) {
  // Tiles are told by their header, since a frame that comes by a detour does not say that it ships them.
  if (mail.size() < sizeof(ParcelHeader) || read_value<ParcelHeader>(mail.data()).contents == Contents::tiles)
    return mail;
  Intake& intake = intakes_[tick];
  intake.mail_bytes += mail.size();
  if (intake.mail_bytes <= most_mail_bytes_) return mail;
  const std::vector<Parcel> parcels = format_.parse(mail.span());
  intake.spilt = summarise(overlay(intake.spilt, mail_by_block(parcels)), {}, kSpiltPieces);
  return {};
}

std::vector<WorkerId> Arrivals::missing(const Neighbours& neighbours) const {
  std::vector<WorkerId> senders = neighbours.senders;
  if (const auto tick = ticks_.find(awaited_tick_); tick != ticks_.end()) {
    std::erase_if(senders, [&](WorkerId sender) {
      const auto from = tick->second.find(sender);
      return from != tick->second.end() && from->second.complete;
    });
  }
  return senders;
}

u32 Arrivals::first_missing_from(WorkerId sender) const {
  const auto tick = ticks_.find(awaited_tick_);
  return tick != ticks_.end() && tick->second.contains(sender) ? tick->second.at(sender).next : 0;
}

std::vector<Bytes> Arrivals::take_parcels(const Neighbours& neighbours) {
  std::vector<Bytes> parcels = std::exchange(own_, {});
  for (auto& [sender, from] : ticks_[awaited_tick_]) {
    for (; !from.waiting.empty() && from.waiting.begin()->first == from.next; ++from.next) {
      Frame frame = std::move(from.waiting.extract(from.waiting.begin()).mapped());
      ensure(std::ranges::binary_search(neighbours.senders, sender), "a frame came from beyond the model's reach");
      ensure(frame.epoch == neighbours.next_epoch, "a frame was addressed by the wrong table");
      from.complete = frame.last;
      parcels.push_back(std::move(frame.parcels));
    }
  }
  return parcels;
}

void Arrivals::close_tick() {
  intakes_.erase(awaited_tick_);
  ticks_.erase(awaited_tick_++);
}

void Departures::begin(Tick tick) {
  tick_ = tick;
  counts_ = {};
  sequences_.clear();
}

Carrier::Route Departures::route(TileKey key) const {
  const Table& table = context_.schedule.layout_at(tick_ + 1).table;
  const std::size_t row = table.row_at(key);
  return {raw(table.rows[row].worker), table.range_of(row).end};
}

void Departures::carry(Sack sack) {
  const WorkerId to{sack.destination};
  if (sack.tile_bytes == 0) counts_.mail_bytes += sack.parcels.size();
  counts_.spilt |= counts_.mail_bytes > most_mail_bytes_;
  if (counts_.spilt && sack.tile_bytes == 0) return;
  if (to == context_.id()) return arrivals_.add_own(std::move(sack.parcels));

  ensure(std::ranges::binary_search(neighbours_.receivers, to), "a message is for a worker beyond the model's reach");
  counts_.cross_worker += format_.messages_in(sack.parcels.span());
  counts_.moved_bytes += sack.tile_bytes;
  if (sack.tile_bytes > 0) {
    Shipment& shipment = shipments_.try_emplace({tick_, to}, Shipment{context_.options.stopwatch()}).first->second;
    shipment.bytes += sack.tile_bytes;
    ++shipment.receipts_due;
  }
  send(to, {.ships_tiles = sack.tile_bytes > 0, .parcels = std::move(sack.parcels)});
}

Departures::Counts Departures::finish() {
  for (const WorkerId receiver : neighbours_.receivers) send(receiver, {.last = true});
  finished_tick_ = tick_;
  note_deliveries();
  return counts_;
}

void Departures::send(WorkerId to, Frame frame) {
  frame.generation = context_.schedule.generation();
  frame.epoch = neighbours_.next_epoch;
  frame.tick = tick_;
  frame.sender = context_.id();
  frame.sequence = sequences_[to]++;
  const Member* member = find_member(*context_.schedule.layout_at(tick_ + 1).roster, to);
  ensure(member != nullptr, "a range's owner is not in the roster");
  Sent& sent = kept_[{to, tick_}];
  sent.to = member->address;
  if (frame.last) sent.overdue_at = context_.options.stopwatch() + kOverdueAfter;
  detour_bytes_ = std::min(detour_bytes_ + frame.parcels.size() / kDetourShare, kMostDetourBytes);
  sent.held_bytes += frame.parcels.size();
  const bool goes_now = frame.last || frame.ships_tiles || sent.held_bytes >= kWorthSendingBytes;
  sent.frames.push_back(std::move(frame));
  if (!goes_now) return;
  for (; sent.released < sent.frames.size(); ++sent.released)
    effects_.send(sent.to, Lane::tick, sent.frames[sent.released]);
  sent.held_bytes = 0;
}

void Departures::resend_to(const Address& peer) {
  for (const auto& [key, sent] : kept_) {
    if (sent.to != peer) continue;
    effects_.debug("frames_resent", peer);
    for (const Frame& frame : sent.frames) effects_.send(peer, Lane::tick, frame);
  }
}

void Departures::handle(Instant now, const Plea& plea) {
  const auto sent = kept_.find({plea.receiver, plea.tick});
  if (sent == kept_.end() || now < sent->second.overdue_at) return;
  sent->second.overdue_at = now + kOverdueAfter;
  for (Frame frame : sent->second.frames) {
    if (frame.sequence < plea.sequence) continue;
    if (frame.parcels.size() > detour_bytes_) return;
    detour_bytes_ -= frame.parcels.size();
    frame.ships_tiles = false;  // its receipt would time the wrong link
    effects_.send(plea.relay, Lane::tick, Detour{sent->second.to, Lane::tick, std::move(frame)});
  }
  effects_.debug("frames_detoured", sent->second.to);
}

void Departures::heard_from(WorkerId worker, Tick tick) {
  kept_.erase(kept_.lower_bound({worker, kNoTick}), kept_.lower_bound({worker, std::max(tick, kNoTick)}));
}

void Departures::forget_through(Tick tick) {
  std::erase_if(kept_, [&](const auto& entry) { return entry.first.second <= tick; });
  shipments_.erase(shipments_.begin(), shipments_.lower_bound({tick, {}}));
}

void Departures::handle(const Receipt& receipt) {
  const auto found = shipments_.find({receipt.tick, receipt.receiver});
  if (found == shipments_.end() || found->second.receipts_due == 0) return;
  --found->second.receipts_due;
  found->second.last_receipt = context_.options.stopwatch();
  note_deliveries();
}

void Departures::note_deliveries() {
  std::erase_if(shipments_, [&](const auto& entry) {
    const auto& [key, shipment] = entry;
    if (key.first > finished_tick_ || shipment.receipts_due > 0) return false;
    deliveries_.push_back({key.first, key.second, shipment.bytes, shipment.last_receipt - shipment.began});
    return true;
  });
}

}  // namespace tickgrid
