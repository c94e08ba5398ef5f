#pragma once

#include <memory>

#include "net/links/common.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::net {

/// One lane to one peer. It dials whenever it has something to send and no connection, and reports each failure as a
/// LinkBroken, with which all that was waiting is dropped.
class Outbound : public std::enable_shared_from_this<Outbound> {
 public:
  struct Condition {
    /// It is backlogged although the peer is acknowledging bytes.
    bool queueing = false;
    bool stalled = false;
  };

  Outbound(LinkCommon& common, Address peer, protocol::Lane lane);

  /// Nothing is written to the socket until flush().
  void push(protocol::Message message, Instant now);
  void flush();
  /// Stops probing the peer until the next push(). In a large cluster most links are idle, and their probes add up.
  void stop_probing();

  /// Instead of any push(). It dials, and later tells the Hello::process that has answered, if any.
  void ask_who_answers(std::function<void(std::optional<u64>)> tell);
  void break_unless_to(u64 process);

  /// Asks the kernel what the peer has acknowledged since the last call.
  Condition poll(Instant now);
  /// When that is next needed, if it awaits an acknowledgement.
  Instant poll_at(Instant now) const;

  /// Whether anything that was pushed had not been acknowledged at the last poll, or has been pushed since.
  bool awaits_acknowledgement() const { return unacknowledged_bytes_ > 0 || sending(); }
  /// How many of the pushed bytes the peer cannot read yet.
  u64 undelivered_bytes() const;
  /// Whether a message would leave at once, and be likely to arrive.
  bool is_clear(Instant now) const;

  const Address& peer() const { return peer_; }
  protocol::Lane lane() const { return lane_; }
  /// Whether it has anything that the kernel has not taken yet.
  bool sending() const { return !queue_.empty() || write_scheduled_; }
  Instant last_used() const { return last_used_; }

 private:
  /// Makes a handler that does nothing if the link is gone or has broken since, and breaks it on a LinkError.
  template <class Step>
  auto in_this_attempt(Step step);

  bool is_caught_up(Instant now) const {
    return !awaits_acknowledgement() || now - owed_since_ < protocol::kBackloggedAfter;
  }
  bool is_moving(Instant now) const { return now - acknowledged_at_ < protocol::kBackloggedAfter; }
  SendQueue& writable() { return introduction_ ? *introduction_ : queue_; }
  void dial();
  void connect(const Tcp::endpoint& endpoint);
  void greet();
  void time_out_after(Duration timeout);
  void watch();
  bool read_answer();
  void write();
  void update_gauges();
  void fail(const LinkError& error);

  LinkCommon& common_;
  const Address peer_;
  const protocol::Lane lane_;
  SendQueue queue_;
  PartOfSum held_bytes_{common_.counts_of(lane_).held_bytes};
  PartOfSum connected_{common_.shared.dialled_links};
  /// At least as much as the frames in the queue hold. They share that memory with their sender, which keeps them and
  /// would queue them all again after a break, so breaking the link for their sake would free nothing and never end.
  u64 frame_bytes_ = 0;
  Instant last_used_;
  /// When it last went from having nothing unacknowledged to having something.
  Instant owed_since_;
  Instant acknowledged_at_;
  /// In the kernel: those at the last poll, and those that have been written since.
  u64 unacknowledged_bytes_ = 0;

  u64 attempt_ = 0;
  bool attempting_ = false;
  Instant next_dial_;
  asio::steady_timer timer_;
  Tcp::socket socket_;
  std::unique_ptr<Channel> channel_;
  std::optional<HelloReader> answer_;  ///< until the peer's hello has come
  /// Holds the hello alone until the answer has shown that the peer is there, since a guess or a name may be stale.
  std::optional<SendQueue> introduction_;
  std::optional<u64> reached_process_;
  std::function<void(std::optional<u64>)> tell_who_answers_;
  bool is_guess_ = false;
  /// A peer that is dialled by an alias answers with another name, so it can be reached only without guessing.
  Haste haste_ = Haste::may_guess;
  bool write_scheduled_ = false;
  bool unprobed_ = false;
};

}  // namespace tickgrid::net
