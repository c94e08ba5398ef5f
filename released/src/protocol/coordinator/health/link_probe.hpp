#pragma once

#include "protocol/coordinator/failure_detector.hpp"

namespace tickgrid::protocol {

/// Tests the link of a machine that holds no tiles, or that is at one end of a long wait. A probe is in time if
/// the link carries it both ways within a tick's budget, and a full one has half of a usual tick's bytes. The probes
/// use the leader's link too, so those under way together are no larger than one that is full.
class LinkProbe {
 public:
  /// One probe confirms this, and it takes several in a row to overturn it.
  enum class Presumed : u8 { slow, sound };
  static constexpr u32 kProbes = 10;

  LinkProbe(Effects& effects, std::string own_machine) : effects_(effects), own_machine_(std::move(own_machine)) {}

  void set_test(u64 bytes, Duration budget);
  /// Begins or continues the machine's test, unless too many are under way. Returns whether it has passed, once that is
  /// known.
  std::optional<bool> test(Instant now, const std::string& machine, const FailureDetector& detector, Presumed presumed,
                           u32 probes = kProbes);
  void handle(Instant now, const Probe& reply);

 private:
  /// A path can carry short packets well, and long ones badly.
  static constexpr u64 kLeastFullBytes = 4 * KiB;

  struct Test {
    Presumed presumed{};
    bool is_of_own_machine = false;
    u64 bytes = 0;
    u32 probes_to_overturn = 0;
    Instant continued_at;
    Instant sent_at;
    u64 id = 0;
    /// The probes that have gone against the presumption.
    u32 against = 0;
    bool awaits_answer = false;
    std::optional<bool> passed;
  };

  Address far_end(const Member& worker, const FailureDetector& detector) const;
  Duration time_limit(const Test& test) const;
  void note(Test& test, bool is_in_time);
  u64 bytes_in_flight(Instant now) const;

  Effects& effects_;
  std::string own_machine_;
  u64 bytes_ = kLeastFullBytes;
  Duration budget_ = 100ms;
  std::map<std::string, Test> tests_;
  u64 late_from_own_ = 0;
  u64 last_id_ = 0;
};

}  // namespace tickgrid::protocol
