#pragma once

#include "protocol/coordinator/failure_detector.hpp"

namespace tickgrid::protocol {

/// Tests the link of a machine that holds no tiles, so that a link which is still slow delays no tick. The link passes
/// if it carries a usual tick's bytes, half of them each way, within a tick's budget, several times in a row. One
/// machine is tested at a time, since the probes use the leader's link too.
class LinkProbe {
 public:
  explicit LinkProbe(Effects& effects) : effects_(effects) {}

  void set_test(u64 bytes, Duration budget);
  /// Begins or continues the machine's test, if no other is under way. Returns whether it has passed, once that is
  /// known.
  std::optional<bool> test(Instant now, const std::string& machine, const FailureDetector& detector);
  void handle(Instant now, const Probe& reply);

 private:
  struct Test {
    std::string machine;
    Instant sent_at;
    u32 answered = 0;
    bool awaits_answer = false;
  };

  /// The first probe may have to make the link.
  Duration time_limit() const { return test_->answered == 0 ? 10 * budget_ : budget_; }

  Effects& effects_;
  u64 bytes_ = 0;
  Duration budget_ = 100ms;
  std::optional<Test> test_;
  u64 last_id_ = 0;
};

}  // namespace tickgrid::protocol
