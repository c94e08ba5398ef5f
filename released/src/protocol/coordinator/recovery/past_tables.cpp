#include "protocol/coordinator/recovery/past_tables.hpp"

namespace tickgrid::protocol {
namespace {

/// They are sent in one message. A cluster with more rows than this has survivors enough for a crew.
constexpr std::size_t kMostRows = 32'768;

}  // namespace

void PastTables::note(const Schedule& schedule, Tick saved, Tick published) {
  const bool is_new_generation = std::exchange(generation_, schedule.generation()) != schedule.generation();
  if (is_new_generation || schedule.layouts().front().first_tick > known_through_ + 1) tables_.clear();
  for (const Layout& layout : schedule.layouts()) {
    if (layout.first_tick <= published && (tables_.empty() || layout.first_tick > tables_.back().first_tick))
      tables_.push_back({layout.first_tick, schedule.layout_at(layout.first_tick).table});
  }
  known_through_ = published;
  while (tables_.size() > 1 &&
         (tables_[1].first_tick <= saved + 1 || tables_.size() * tables_.front().table.rows.size() > kMostRows))
    tables_.pop_front();
}

std::vector<PastTable> PastTables::between(Tick first, Tick last) const {
  if (tables_.empty() || tables_.front().first_tick > first || known_through_ < last) return {};
  return {std::prev(std::ranges::upper_bound(tables_, first, {}, &PastTable::first_tick)),
          std::ranges::upper_bound(tables_, last, {}, &PastTable::first_tick)};
}

}  // namespace tickgrid::protocol
