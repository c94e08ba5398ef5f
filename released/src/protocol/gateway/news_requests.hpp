#pragma once

#include <deque>

#include "protocol/gateway/client.hpp"

namespace tickgrid::protocol::gateway {

/// Holds each AskNews until the leader has answered a question that was put after it came.
class NewsRequests {
 public:
  /// Well above the time between a leader's writes, and enough for a takeover.
  static constexpr Duration kPatience = 5s;

  void ask(Instant now, RequestId request) { waiting_.push_back({request, ++question_, now + kPatience}); }
  /// For the next GatewayBeat.
  u64 question() const { return question_; }
  bool is_empty() const { return waiting_.empty(); }

  void settle(u64 answered, Answers& answers) {
    for (; !is_empty() && waiting_.front().question <= answered; waiting_.pop_front())
      answers.push_back({{waiting_.front().request}, Done{}});
  }

  /// Refuses those that are overdue, or all of them if there is `trouble`.
  void give_up(Instant now, const std::string& problem, Answers& answers) {
    const std::string why = problem.empty() ? "no leader has confirmed that this gateway's log is up to date" : problem;
    for (; !is_empty() && (!problem.empty() || now >= waiting_.front().deadline); waiting_.pop_front())
      answers.push_back(unavailable(waiting_.front().request, why));
  }

 private:
  struct Waiting {
    RequestId request{};
    u64 question = 0;
    Instant deadline;
  };

  u64 question_ = 0;
  std::deque<Waiting> waiting_;
};

}  // namespace tickgrid::protocol::gateway
