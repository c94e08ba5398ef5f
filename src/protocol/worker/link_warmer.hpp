#pragma once

#include <deque>
#include <map>

#include "protocol/worker/context.hpp"

namespace tickgrid {

/// Dials links before a tick needs them. While a fire grows, most pairs of machines become neighbours at some time, and
/// the first packet between two machines can take longer than the lookahead. So a worker keeps a link to one worker on
/// every other machine, spares included, and dials the rest of its neighbours when their epoch is sealed. See
/// journal/warm-links.md.
class LinkWarmer {
 public:
  LinkWarmer(const WorkerContext& context, Effects& effects) : context_(context), effects_(effects) {}

  void schedule_changed(Instant now);
  /// Returns when to be called next.
  Instant advance(Instant now);
  /// Whether it has dialled every machine at least once.
  bool is_ready() const { return is_ready_; }

 private:
  using Link = std::pair<Address, Lane>;

  void want_neighbours(Instant now, const Layout& layout, const Layout* before);
  /// For each other machine, the worker that has the same place among its workers as this one has here.
  std::vector<Address> counterparts() const;
  /// Returns whether the link has to be dialled, or is due to be refreshed.
  bool want(Instant now, const Link& link);

  const WorkerContext& context_;
  Effects& effects_;
  Epoch examined_{};
  bool is_ready_ = false;
  Instant next_review_ = Instant::min();
  std::map<Link, Instant> pinged_at_;
  std::deque<Link> to_ping_;
  Instant next_ping_ = Instant::min();
};

}  // namespace tickgrid
