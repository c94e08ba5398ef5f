#pragma once

#include <map>

#include "protocol/gateway/client.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::gateway {

/// Commands on their way to the leader. Each is repeated until it is answered or its time is up, but a large one only
/// when it may have been lost: its copies would queue behind each other.
///
/// An order, or a word for the log, holds only for the state in which it was given. Its fence names that state, and
/// never moves. If the client names none, it is the one that this gateway knew as the request arrived.
class Commands {
 public:
  /// Numbers start at `first_number`, which must be far from those of any other gateway or incarnation.
  explicit Commands(u64 first_number) : next_number_(first_number) {}

  void ask(Instant now, RequestId request, FencedCommand command, Answers& answers);
  void note_last_order(Instant now, LogIndex entry);
  /// Its client has gone. An order is then repeated no more.
  void cancel(RequestId request);
  void note_roll_call(u64 roll_call) { roll_call_ = roll_call; }
  /// Reports an alarm to the leader. Unlike a client's command, it is repeated without a time limit.
  void raise(Instant now, Alarm alarm, Generation generation);
  /// Whether the leader has yet to take one.
  bool is_raising() const;

  /// A refusal from before `term` is ignored, since the leader of that term is asked too, and may accept.
  void handle(const CommandReply& reply, Term term, Answers& answers);
  /// Call this when the leader has changed, or the link to it has broken.
  void send_again(Instant when);

  /// An input or a save is acknowledged only once it is in `log`, so that this gateway's next answer shows it.
  Instant advance(Instant now, const Address& leader, const RunState& log, Tick published, Effects& effects,
                  Answers& answers);

 private:
  struct Pending {
    std::optional<RequestId> request;
    Command::Action action;
    Instant next_send;
    Instant deadline;
    std::optional<u64> fence;
    bool is_fenced_by_client = false;
    std::optional<Done> done;
    std::string obstacle = "no leader has answered";
    bool is_stopping = false;
    Generation raised_in{};
    /// For an input that has parts: whether the leader has asked for them, and how many the log had at the last look.
    bool owes_parts = false;
    std::size_t logged_parts = 0;
  };

  Command message_for(u64 number, Pending& pending, const RunState& log, Tick published) const;
  static std::optional<Result> result_of(u64 number, const Pending& pending, Instant now, const RunState& log);

  std::map<u64, Pending> pending_;
  u64 next_number_;
  u64 roll_call_ = 0;
  std::optional<LogIndex> last_order_;
  Instant last_order_heard_at_ = Instant::min();
};

}  // namespace tickgrid::protocol::gateway
