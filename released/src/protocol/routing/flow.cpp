#include "protocol/routing/flow.hpp"

namespace tickgrid::protocol::routing {
namespace {

/// A hub holds a whole piece before it passes it on, so large messages are cut up.
constexpr u64 kPieceBytes = kWindowBytes / 8;

}  // namespace

void Outflow::push(Message message) {
  auto [head, body] = encode_message(std::move(message));
  const u64 total = head.size() + body.size();
  if (total <= kPieceBytes) return pieces_.push_back({std::move(head), std::move(body)});
  for (u64 from = 0; from < total; from += kPieceBytes) {
    const u64 end = std::min(from + kPieceBytes, total);
    const u64 body_from = std::max<u64>(from, head.size());
    pieces_.push_back({from < head.size() ? head.substr(from, kPieceBytes) : std::string(),
                       end > body_from ? body.slice(body_from - head.size(), end - body_from) : Bytes{}, total - end});
  }
}

std::optional<Parcel> Outflow::next_piece(u64 window_bytes) {
  if (sent_ == pieces_.size() || sent_bytes_ >= window_bytes) return std::nullopt;
  const Piece& piece = pieces_[sent_];
  sent_bytes_ += piece.weight();
  return Parcel{.flow = id_,
                .number = oldest_ + sent_++,
                .oldest = oldest_,
                .head = piece.head,
                .body = piece.body,
                .bytes_left = piece.bytes_left};
}

bool Outflow::acknowledge(u64 next) {
  if (next <= oldest_ || next - oldest_ > pieces_.size()) return false;
  for (; oldest_ < next; ++oldest_) {
    if (sent_ > 0) {
      --sent_;
      sent_bytes_ -= pieces_.front().weight();
    }
    pieces_.pop_front();
  }
  ++round_;
  return true;
}

void Outflow::rewind() {
  sent_ = sent_bytes_ = 0;
  ++round_;
}

std::optional<Message> Inflow::accept(Parcel& parcel) {
  ack_.is_lost |= parcel.oldest > ack_.next;
  if (parcel.kind == Parcel::Kind::probe) ack_.probe = parcel.number;
  unacknowledged_bytes_ += parcel.head.size() + parcel.body.size();
  if (parcel.kind != Parcel::Kind::piece || ack_.is_lost || parcel.number != ack_.next) return std::nullopt;
  ++ack_.next;
  if (parcel.bytes_left > 0 || is_amid_message()) {
    head_ += parcel.head;
    if (body_.empty() && !parcel.body.empty())
      body_.reserve(parcel.body.size() + std::min<u64>(parcel.bytes_left, grid::kMaxWindowBytes));
    body_.append(parcel.body.span());
    if (parcel.bytes_left > 0) return std::nullopt;
    parcel.head = std::exchange(head_, {});
    parcel.body = body_.empty() ? Bytes{} : body_.share();
  }
  std::optional<Message> message = decode_message(parcel.head, std::move(parcel.body));
  ack_.is_lost = !message;
  return message;
}

Parcel::Ack Inflow::take_ack() {
  const Parcel::Ack ack = ack_;
  ack_.probe.reset();
  unacknowledged_bytes_ = 0;
  return ack;
}

}  // namespace tickgrid::protocol::routing
