// The two ends of a flow. They number its pieces, so that it arrives in order and once, whichever ways they take.
#pragma once

#include <deque>

#include "protocol/codec.hpp"
#include "protocol/timing.hpp"

namespace tickgrid::protocol::routing {

/// No more than this of one flow is on its way through hubs.
inline constexpr u64 kWindowBytes = 1 * MiB;

class Outflow {
 public:
  explicit Outflow(u64 id) : id_(id) {}

  void push(Message message);
  /// The next piece, unless that many bytes are on their way already. Its addresses are left to the caller.
  std::optional<Parcel> next_piece(u64 window_bytes);
  Parcel probe() const { return {.kind = Parcel::Kind::probe, .flow = id_, .number = round_, .oldest = oldest_}; }
  /// Returns whether that is news.
  bool acknowledge(u64 next);
  /// Whether this answers a probe since which nothing has arrived, though pieces were sent before it.
  bool was_overtaken(const Parcel::Ack& ack) const { return ack.probe == round_ && sent_ > 0; }
  /// The pieces that are on their way will be sent again.
  void rewind();

  u64 id() const { return id_; }
  bool is_idle() const { return pieces_.empty(); }
  u64 bytes_on_their_way() const { return sent_bytes_; }

 private:
  struct Piece {
    std::string head;
    Bytes body;
    u64 bytes_left = 0;

    u64 weight() const { return sizeof(Piece) + head.size() + body.size(); }
  };

  u64 id_;
  /// Those that have not been acknowledged. The first is number `oldest_`, and the first `sent_` are on their way.
  std::deque<Piece> pieces_;
  u64 oldest_ = 0;
  std::size_t sent_ = 0;
  u64 sent_bytes_ = 0;
  /// Rises whenever the answers to earlier probes become out of date.
  u64 round_ = 0;
};

class Inflow {
 public:
  explicit Inflow(u64 id) : ack_{id} {}

  /// Returns the message that this piece completes. A piece that is out of turn is dropped, and will come again.
  std::optional<Message> accept(Parcel& parcel);
  Parcel::Ack take_ack();

  u64 id() const { return ack_.flow; }
  bool is_amid_message() const { return !head_.empty(); }
  /// Whether the sender is, or soon will be, waiting for an acknowledgement.
  bool owes_ack_at_once() const { return ack_.probe || ack_.is_lost || unacknowledged_bytes_ >= kWindowBytes / 4; }

 private:
  Parcel::Ack ack_;
  u64 unacknowledged_bytes_ = 0;
  std::string head_;
  Buffer body_;
};

}  // namespace tickgrid::protocol::routing
