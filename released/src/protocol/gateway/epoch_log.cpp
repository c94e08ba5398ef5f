#include "protocol/gateway/epoch_log.hpp"

namespace tickgrid::protocol::gateway {
namespace {

constexpr std::size_t kEpochsInStretch = 32;
constexpr std::size_t kHeldStretches = 64;

}  // namespace

EpochLog::EpochLog(const ScheduleImage& image) {
  if (image.oldest.generation == Generation{}) return;
  add(image.oldest);
  for (const Cutover& cutover : image.cutovers) add(cutover);
}

void EpochLog::follow(const ScheduleChange& change) {
  if (const auto* restart = std::get_if<Restart>(&change)) add(*restart);
  if (const auto* cutover = std::get_if<Cutover>(&change)) add(*cutover);
}

void EpochLog::add(const Restart& restart) {
  newest_ = restart.table;
  stretches_.push_back({{restart.epoch, restart.first_tick, newest_}});
}

void EpochLog::add(const Cutover& cutover) {
  ensure(!stretches_.empty(), "a cutover comes before any table");
  newest_ = newest_.after(cutover.moves);
  if (stretches_.back().cutovers.size() + 1 < kEpochsInStretch) {
    stretches_.back().cutovers.push_back({cutover.epoch, cutover.first_tick, cutover.moves});
  } else {
    stretches_.push_back({{cutover.epoch, cutover.first_tick, newest_}});
  }
}

void EpochLog::trim(Epoch archived) {
  while (stretches_.size() > kHeldStretches && stretches_[1].first.epoch <= successor(archived)) stretches_.pop_front();
}

std::optional<EpochTable> EpochLog::find(Epoch epoch) const {
  const auto later = std::ranges::upper_bound(stretches_, epoch, {}, [](const Stretch& s) { return s.first.epoch; });
  if (later == stretches_.begin()) return std::nullopt;
  const Stretch& stretch = *std::prev(later);
  EpochTable found = stretch.first;
  for (const Cutover& cutover : stretch.cutovers) {
    if (cutover.epoch > epoch) break;
    found = {cutover.epoch, cutover.first_tick, found.table.after(cutover.moves)};
  }
  if (found.epoch != epoch) return std::nullopt;
  return found;
}

}  // namespace tickgrid::protocol::gateway
