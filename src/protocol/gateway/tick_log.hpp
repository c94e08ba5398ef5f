#pragma once

#include <deque>
#include <map>
#include <utility>

#include "protocol/gateway/client.hpp"

namespace tickgrid::protocol::gateway {

/// Puts tick records in order, whether they come directly or through the log, and keeps the recent ones.
class TickLog {
 public:
  /// The generation has published through `tick`, or starts after it. Has no effect if that is known already.
  void reach(Generation generation, Tick tick);
  /// Skips the ticks through `tick`, whose records are in archives.
  void skip_through(Tick tick);
  /// Forgets the ticks after this one, which a later generation is to compute anew.
  void withdraw_after(Tick tick);

  /// Publishes the record if it is next, holds it if it is early, and ignores it otherwise.
  void offer(const TickRecord& record, std::optional<Effort> effort = {});
  std::vector<Publication> take_published() { return std::exchange(published_, {}); }

  /// Forgets old records, but none after `archived`.
  void trim(Tick archived);

  /// The last tick that was published in the current generation, or the one that it started from.
  Tick current() const { return current_.second; }
  /// The highest tick that was published in any generation.
  Tick highest() const { return first_held_ + std::ssize(held_) - 1; }
  /// Whether the current tick has been forgotten. Its generation then publishes no more.
  bool is_withdrawn() const { return current() > highest(); }
  Tick first_held() const { return first_held_; }
  /// The tick's original record, if it is still held.
  const TickRecord* find(Tick tick) const;
  /// The tick that was published again with another summary. Nothing is published after it.
  std::optional<Tick> diverged() const { return diverged_; }

 private:
  using Place = std::pair<Generation, Tick>;

  void publish_next();

  Place current_{Generation{}, kNoTick};
  std::map<Place, Publication> early_;
  Tick first_held_ = 0;
  std::deque<TickRecord> held_;
  std::optional<Tick> diverged_;
  std::vector<Publication> published_;
};

}  // namespace tickgrid::protocol::gateway
