#pragma once

#include "protocol/worker/context.hpp"
#include "protocol/worker/rebuilding/sent_log.hpp"

namespace tickgrid::protocol {

/// The tables of the ticks after a rebuild's saved tick, in a form that a job can keep. The schedule has forgotten
/// those through its last tick, so they come from the worker's log or, if it has none, with the order.
class ReplayTables {
 public:
  ReplayTables(const Schedule& schedule, const std::shared_ptr<const RebuildOrder>& order, const SentLog* log)
      : schedule_(schedule), last_tick_(order->is_check() ? std::numeric_limits<Tick>::max() : order->last_tick) {
    for (const PastTable& past : order->tables) {
      ensure(past.table.valid(), kLacksTables);
      past_[past.first_tick] = {order, &past.table};
    }
    if (log == nullptr) return;
    for (const SentLog::LoggedTick& logged : log->ticks()) past_[logged.tick] = logged.table;
  }

  /// Throws if it lacks that.
  std::shared_ptr<const partition::Table> at(Tick tick) {
    if (tick > last_tick_) {
      const Layout& layout = schedule_.layout_at(tick);
      std::shared_ptr<const partition::Table>& table = sealed_[layout.epoch];
      return table ? table : table = std::make_shared<const partition::Table>(layout.table);
    }
    const auto later = past_.upper_bound(tick);
    ensure(later != past_.begin(), kLacksTables);
    return std::prev(later)->second;
  }

 private:
  static constexpr const char* kLacksTables = "lacks the tables of the ticks to be replayed";

  const Schedule& schedule_;
  Tick last_tick_;
  /// By their first ticks.
  std::map<Tick, std::shared_ptr<const partition::Table>> past_;
  std::map<Epoch, std::shared_ptr<const partition::Table>> sealed_;
};

}  // namespace tickgrid::protocol
