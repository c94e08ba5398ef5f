#include "protocol/store/essentials_copy.hpp"

namespace tickgrid::protocol::store {
namespace {

constexpr Duration kLongestTimeout = 8s;

bool follows(const Witness& later, const Witness& earlier) {
  return later.position.index > earlier.position.index ||
         (later.position == earlier.position && later.essentials != earlier.essentials);
}

}  // namespace

void EssentialsCopy::start_from(LogPosition position, const Essentials& essentials) {
  witnessed_ = {.position = position, .essentials = essentials};
  has_changed_ = true;
}

bool EssentialsCopy::is_news(const Witness& witness) const {
  return witnessed_ && follows(witness, writing_ ? *writing_ : *witnessed_);
}

void EssentialsCopy::hear(Instant now, const Address& from, const Witness& witness) {
  if (witness.position == LogPosition{}) return;
  if (follows(witness, heard_.witness) || witness.position == heard_.witness.position) heard_ = {from, witness};
  // Only a call makes it ask again. Calls queue behind the answer, and none come while the leader is out of reach.
  if (!request_ || now - request_->sent_at < (from == target_.from ? timeout_ : kShortestTimeout)) return;
  // Nobody may have those pieces any more. It has promised nothing about them, so even an earlier position will do.
  heard_ = {from, witness};
  aim_at_heard();
  request_.reset();
  has_given_up_ = has_changed_ = true;
  timeout_ = std::min(2 * timeout_, kLongestTimeout);
}

void EssentialsCopy::handle(const PieceReply& piece) {
  if (!request_ || piece.hash != request_->hash) return;
  Buffer whole;
  if (const auto known = files_.pieces().find(piece.goes_on_from); known != files_.pieces().end())
    whole.append(known->second.span());
  whole.append(piece.bytes.span());
  const Bytes bytes = whole.share();
  if (!is_piece(piece.hash, bytes)) return;
  if (!request_->is_repeat) timeout_ = std::max(timeout_ * 3 / 4, kShortestTimeout);
  request_.reset();
  files_.add(piece.hash, bytes);
}

void EssentialsCopy::advance(Instant now) {
  const bool is_done = holds_target_ && !is_news(target_.witness);
  if (is_done || heard_.witness.essentials.chains() == target_.witness.essentials.chains()) aim_at_heard();
  has_changed_ |= files_.take_change();
  if (witnessed_ && files_.is_loaded() && std::exchange(has_changed_, false)) take_stock(now);
  files_.advance(now);
}

void EssentialsCopy::aim_at_heard() {
  if (heard_.witness.essentials != target_.witness.essentials) {
    holds_target_ = false;
    has_changed_ = true;
  }
  target_ = heard_;
}

void EssentialsCopy::take_stock(Instant now) {
  const Pieces& pieces = files_.pieces();
  const auto is_synced = [&](u64 hash) { return files_.is_synced(hash); };
  const Essentials& own = witnessed_.value().essentials;
  holds_witnessed_ = own != Essentials{} && std::ranges::all_of(chains_of(pieces, own), is_synced);
  const std::vector<u64> wanted = chains_of(pieces, target_.witness.essentials);
  holds_target_ = std::ranges::all_of(wanted, is_synced);

  const auto missing = std::ranges::find_if(wanted, [&](u64 hash) { return !pieces.contains(hash); });
  if (request_ || missing == wanted.end()) return;
  request_ = {*missing, now, std::exchange(has_given_up_, false)};
  const u64 known = writing_ ? writing_->essentials.inputs : own.inputs;
  effects_.send(target_.from, Lane::control,
                PieceRequest{self_, *missing, known, pieces.contains(known) ? pieces.at(known).size() : 0});
}

Witness EssentialsCopy::begin_write() { return writing_.emplace(target_.witness); }

/// After a write that failed, the file may name the old pieces or the new, so all stay until one has worked.
void EssentialsCopy::end_write(bool is_synced) {
  const Witness written = std::exchange(writing_, std::nullopt).value();
  if (!is_synced || std::exchange(witnessed_, written).value().essentials == written.essentials) return;
  holds_witnessed_ = has_changed_ = true;
  std::set<u64> live;
  for (const Essentials& essentials : {written.essentials, target_.witness.essentials})
    std::ranges::copy(chains_of(files_.pieces(), essentials), std::inserter(live, live.end()));
  files_.keep_only(live);
}

}  // namespace tickgrid::protocol::store
