#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// With two replicas, has a checkpoint's tick computed a second time before it is saved, if some shard has had only one
/// replica since the saved tick. A crew replays the whole grid from that, beside the ticks. Where the workers lack the
/// memory or the time, the checkpoint is saved as unchecked. See journal/bugs/bug-lone-replicas-tick-is-saved.md.
class SaveCheck {
 public:
  explicit SaveCheck(const LeaderContext& context) : context_(context) {}

  /// Follows the checkpoint that the log has ordered. `load` is what the grid is thought to hold. Returns an alarm if
  /// the replay has come out differently.
  std::optional<Alarm> review(Instant now, std::span<const RangeLoad> load);
  /// Returns whether a review is due at once.
  bool handle(Instant now, const RebuildProgress& progress);
  void abandon();

  /// Whether the ticks from the saved one to that checkpoint's were all computed twice. Nothing until that is settled.
  std::optional<bool> verdict() const;

 private:
  struct Subject {
    Generation generation{};
    LogIndex saved_order{};
    Tick tick = kNoTick;

    friend bool operator==(Subject, Subject) = default;
  };
  struct Helper {
    Member member;
    u64 steps = 0;
    std::optional<grid::TickSummary> summary;
  };
  struct Attempt {
    RebuildOrder order;
    std::map<Incarnation, Helper> crew;
    Instant progressed_at;
    Instant ordered_at = Instant::min();
    std::string failure;
  };

  /// Nothing unless a checkpoint is under way, and its tick is recorded.
  std::optional<Subject> find_subject() const;
  /// Those who could be in a crew, the fittest first.
  std::vector<const WorkerHeartbeat*> find_candidates() const;
  /// As few as can do it quickly without making a tick late. Empty if it cannot be done.
  std::vector<const WorkerHeartbeat*> choose_crew(const RangeLoad& grid) const;
  void begin(Instant now, std::span<const RangeLoad> load);
  void send_chunks(const Member& member, const Ranges& ranges) const;
  std::optional<Alarm> supervise(Instant now);
  std::optional<Alarm> compare();
  void end_attempt();
  void give_up(std::string_view why);

  const LeaderContext& context_;
  std::optional<Subject> subject_;
  std::optional<bool> verdict_;
  Instant begun_at_;
  std::optional<Attempt> attempt_;
  u32 attempts_ = 0;
  /// They have failed an attempt at this subject.
  std::set<Incarnation> failed_;
  u64 orders_ = 0;
};

}  // namespace tickgrid::protocol
