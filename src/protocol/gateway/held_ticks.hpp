#pragma once

#include <deque>
#include <map>

#include "protocol/gateway/options.hpp"
#include "protocol/gateway/tick_log.hpp"
#include "protocol/job_handle.hpp"

namespace tickgrid::protocol::gateway {

/// With two replicas, a tick that rests on one's word is held until the other agrees, or its mark is on the disk. So no
/// power cut loses what clients were told. Marks that stay for a while are synced unasked, which spares the ticks of a
/// reserve the wait. See journal/bugs/bug-reboot-hides-a-wrong-tick.md.
class HeldTicks {
 public:
  using Place = std::pair<Generation, Tick>;

  HeldTicks(const GatewayOptions& options, Effects& effects);

  /// Offers the record at once if there is no disk to wait for.
  void add(Instant now, const TickRecord& record, const Effort& effort, TickLog& ticks);
  /// For a record of the log that has overtaken its held tick.
  std::optional<Effort> effort_of(const TickRecord& record) const;
  void discard() { held_.clear(); }
  void handle(const JobDone& done);
  /// Offers the ticks that need wait no longer, which those through `agreed` do not. Returns when to be called next.
  Instant advance(Instant now, Place agreed, bool is_paced, TickLog& ticks);

 private:
  using Marks = std::map<Tick, PublishedMark>;
  struct Held {
    TickRecord record;
    Effort effort;
    Instant since;
  };

  Marks read_marks() const;
  bool awaits_disk(Instant now, Tick tick) const;
  /// Without `all`, only the marks that have stayed since the last look are added to the disk's.
  void sync(Instant now, bool all);

  const GatewayOptions& options_;
  std::deque<Held> held_;
  /// At the last look.
  Marks seen_;
  Instant next_look_ = Instant::min();
  /// What the disk holds, if that is known, and what the job is writing.
  std::optional<Marks> synced_;
  Marks syncing_;
  JobHandle job_;
  Instant job_began_at_;
  bool has_failed_ = false;
};

}  // namespace tickgrid::protocol::gateway
