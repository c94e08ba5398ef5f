#include "protocol/schedule.hpp"

#include <algorithm>

#include "protocol/memory/inputs.hpp"

namespace tickgrid {
namespace {

Layout layout_of(Restart restart) {
  ensure(restart.table.valid(), "a table does not cover the keys exactly once");
  return {restart.epoch, restart.first_tick, std::move(restart.table),
          std::make_shared<const Roster>(std::move(restart.roster))};
}

}  // namespace

const Member* find_member(const Roster& roster, WorkerId id) {
  const auto found = std::ranges::lower_bound(roster, id, {}, &Member::id);
  return found != roster.end() && found->id == id ? &*found : nullptr;
}

const Copyset& CheckpointOrder::copyset_of(const Member& writer) const {
  const auto home = std::ranges::find_if(copysets, [&](const Copyset& stores) {
    return std::ranges::count(stores, writer.machine, &StoreLocation::machine) > 0;
  });
  return home != copysets.end() ? *home : copysets.at(raw(writer.id) % copysets.size());
}

Layout Layout::after(const Cutover& cutover) const {
  ensure(cutover.epoch == successor(epoch) && cutover.first_tick > first_tick, "an epoch is out of order");
  Layout next{cutover.epoch, cutover.first_tick, table.after(cutover.moves), roster};
  if (cutover.joining.empty() && cutover.leaving.empty()) return next;

  Roster members = *roster;
  for (const WorkerId id : cutover.leaving) {
    ensure(next.table.ranges_of(id).empty(), "a worker leaves while it owns a range");
    std::erase_if(members, [&](const Member& member) { return member.id == id; });
  }
  members.insert(members.end(), cutover.joining.begin(), cutover.joining.end());
  std::ranges::sort(members, {}, &Member::id);
  ensure(std::ranges::adjacent_find(members, {}, &Member::id) == members.end(), "two workers have one id");
  next.roster = std::make_shared<const Roster>(std::move(members));
  return next;
}

Schedule::Schedule(ScheduleImage image)
    : generation_(image.oldest.generation),
      generation_first_tick_(image.generation_first_tick),
      cutovers_(image.cutovers.begin(), image.cutovers.end()),
      inputs_(std::move(image.inputs)),
      checkpoint_(std::move(image.checkpoint)),
      seal_(image.seal),
      spares_(std::move(image.spares)) {
  for (const Input& input : inputs_) count_bytes(input);
  if (generation_ == Generation{}) return;
  layouts_.push_back(layout_of(std::move(image.oldest)));
  for (const Cutover& cutover : cutovers_) layouts_.push_back(newest().after(cutover));
}

ScheduleImage Schedule::image() const {
  ScheduleImage image{
      generation_first_tick_, {}, {cutovers_.begin(), cutovers_.end()}, inputs_, checkpoint_, seal_, spares_};
  if (!layouts_.empty()) {
    const Layout& oldest = layouts_.front();
    image.oldest = {generation_, oldest.epoch, oldest.first_tick, oldest.table, *oldest.roster};
  }
  return image;
}

void Schedule::apply(const ScheduleChange& change) {
  const auto restart = [&](const Restart& next) {
    ensure(next.generation == successor(generation_), "a generation is out of order");
    generation_ = next.generation;
    generation_first_tick_ = next.first_tick;
    layouts_ = {layout_of(next)};
    cutovers_.clear();
    checkpoint_.reset();
    seal_ = {.horizon = next.first_tick, .recorded = next.first_tick - 1};
  };
  const auto cut_over = [&](const Cutover& cutover) {
    ensure(!layouts_.empty() && cutover.first_tick > horizon(), "an epoch starts in a sealed tick");
    layouts_.push_back(newest().after(cutover));
    cutovers_.push_back(cutover);
  };
  const auto add_input = [&](const Input& input) {
    ensure(input.tick > horizon(), "an input is bound to a sealed tick");
    inputs_.push_back(input);
    count_bytes(input);
  };
  const auto seal = [&](const Seal& next) {
    ensure(next.horizon >= horizon() && next.recorded >= recorded(), "the horizon goes back");
    seal_ = next;
    while (layouts_.size() > 1 && layouts_[1].first_tick <= recorded()) {
      layouts_.pop_front();
      cutovers_.pop_front();
    }
  };
  std::visit(Overloaded{restart, cut_over, add_input, seal, [&](const CheckpointOrder& order) { checkpoint_ = order; },
                        [&](const Spares& spares) { spares_ = spares; }},
             change);
}

void Schedule::count_bytes(const Input& input) {
  input_log_bytes_ += logged_bytes(input);
  input_memory_bytes_ += tickgrid::input_memory_bytes(input);
}

const Layout& Schedule::layout_at(Tick tick) const {
  const auto later = std::ranges::upper_bound(layouts_, tick, {}, &Layout::first_tick);
  ensure(later != layouts_.begin() && tick <= horizon(), "a tick's table is not known");
  return *std::prev(later);
}

std::vector<const Roster*> Schedule::rosters() const {
  std::vector<const Roster*> distinct;
  for (const Layout& layout : layouts_) {
    if (distinct.empty() || distinct.back() != layout.roster.get()) distinct.push_back(layout.roster.get());
  }
  return distinct;
}

bool Schedule::awaits_commit() const {
  return !cutovers_.empty() && cutovers_.back().pauses && cutovers_.back().first_tick == horizon();
}

}  // namespace tickgrid
