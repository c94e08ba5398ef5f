#pragma once

#include "protocol/coordinator/failure_detector.hpp"

namespace tickgrid::protocol {

/// Tests the link of a machine that holds no tiles, or that is at one end of a long wait. A probe is in time if
/// the link carries it both ways within a tick's budget, and a full one has half of a usual tick's bytes. The probes
/// use the leader's link too, so those under way together are no larger than one that is full.
class LinkProbe {
 public:
  /// One probe confirms this. A link that is presumed slow passes with ten in a row. One that is presumed sound fails
  /// if all are late for two seconds, both before and after some machine at work has passed. Otherwise the slow link
  /// may be the leader's, or all may be full.
  ///
  /// A slow link makes every full probe late, and a busy host only some. Where it may be either, the test passes with
  /// ten in time, unless at some point more have been late than in time.
  enum class Presumed : u8 { slow, slow_or_busy, sound };

  LinkProbe(Effects& effects, std::string own_machine) : effects_(effects), own_machine_(std::move(own_machine)) {}

  void set_test(u64 bytes, Duration budget);
  /// Begins or continues the machine's test, unless too many are under way. Returns whether it has passed, once that is
  /// known.
  std::optional<bool> test(Instant now, const std::string& machine, const FailureDetector& detector, Presumed presumed);
  void handle(Instant now, const Probe& reply);

 private:
  /// A path can carry short packets well, and long ones badly.
  static constexpr u64 kLeastFullBytes = 4 * KiB;

  struct Test {
    Presumed presumed{};
    bool is_of_own_machine = false;
    u64 bytes = 0;
    /// It only serves to compare the others with, and one late probe ends it.
    bool is_control = false;
    Instant continued_at;
    Instant sent_at;
    u64 id = 0;
    /// The probes that have gone against the presumption, and when the first of them was sent.
    u32 against = 0;
    Instant against_since;
    /// The late probes that have been put down to a busy host.
    u32 excused = 0;
    /// Whether a control had passed since then, when the latest was sent.
    bool follows_control = false;
    /// Whether the link carries a worker's frames too.
    bool is_at_work = false;
    bool awaits_answer = false;
    std::optional<bool> passed;
  };

  Address far_end(const Member& worker, const FailureDetector& detector) const;
  Duration time_limit(const Test& test) const;
  void note(Instant now, Test& test, bool is_in_time);
  u64 bytes_in_flight(Instant now) const;
  std::optional<bool> go_on(Instant now, const std::string& machine, const FailureDetector& detector, Test fresh);
  void test_a_control(Instant now, const FailureDetector& detector);

  Effects& effects_;
  std::string own_machine_;
  u64 bytes_ = kLeastFullBytes;
  Duration budget_ = 100ms;
  std::map<std::string, Test> tests_;
  /// When a full probe of a machine at work was last in time.
  Instant control_passed_at_ = Instant::min();
  u64 controls_ = 0;
  u64 late_from_own_ = 0;
  u64 last_id_ = 0;
};

}  // namespace tickgrid::protocol
