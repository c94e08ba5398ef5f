#include "protocol/log/schedule.hpp"

#include <algorithm>
#include <utility>

#include "protocol/input_in_parts.hpp"
#include "protocol/memory/inputs.hpp"

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

Layout layout_of(Restart restart) {
  ensure(restart.table.valid(), "a table does not cover the keys exactly once");
  Layout layout{restart.epoch, restart.first_tick, std::move(restart.table)};
  layout.set_roster(std::move(restart.roster));
  return layout;
}

}  // namespace

void Layout::set_roster(Roster members) {
  std::ranges::sort(members, {}, &Member::id);
  ensure(std::ranges::adjacent_find(members, {}, &Member::id) == members.end(), "two workers have one id");
  roster = std::make_shared<const Roster>(std::move(members));
  shards = std::make_shared<const ReplicaSets>(replica_sets_of(*roster));
}

const ReplicaSet& Layout::replicas_of(ShardId shard) const {
  const ReplicaSet* replicas = find_shard(*shards, shard);
  ensure(replicas != nullptr, "a range's owner is not in the roster");
  return *replicas;
}

const Copyset& CheckpointOrder::copyset_of(const Member& writer) const {
  ensure(!copysets.empty(), "a checkpoint has no copysets");
  // Where all the members of a copyset begin one, each of those is meant for the machine of its first store.
  const auto begun_by = [&](const std::string& machine) {
    return std::ranges::find(copysets, machine, [](const Copyset& stores) -> auto& { return stores.front().machine; });
  };
  const auto begins_one = [&](const StoreLocation& store) { return begun_by(store.machine) != copysets.end(); };
  if (const auto own = begun_by(writer.machine); own != copysets.end() && std::ranges::all_of(*own, begins_one))
    return *own;
  // Otherwise the writers take turns, as far as their machines leave a choice.
  const std::size_t rank = std::ranges::lower_bound(writers, writer.id) - writers.begin();
  for (std::size_t tried = 0; tried < copysets.size(); ++tried) {
    const Copyset& stores = copysets[(rank + tried) % copysets.size()];
    if (std::ranges::count(stores, writer.machine, &StoreLocation::machine) > 0) return stores;
  }
  // There may be fewer writers than copysets, so each checkpoint begins elsewhere.
  return copysets[(rank + hash_pair(raw(id), 0) % copysets.size()) % copysets.size()];
}

std::vector<Portion> CheckpointOrder::portions_of(const Member& writer) const {
  const auto own = std::ranges::equal_range(portions, writer.id, {}, &Portion::writer);
  if (!own.empty()) return {own.begin(), own.end()};
  return {{writer.id, u32(&copyset_of(writer) - copysets.data())}};
}

std::vector<Copyset> CheckpointOrder::copysets_of(const Member& writer) const {
  std::vector<Copyset> found;
  for (const Portion& portion : portions_of(writer)) found.push_back(copysets.at(portion.copyset));
  return found;
}

const WriterPair* CheckpointOrder::pair_of(WorkerId writer) const {
  const auto found = std::ranges::find_if(
      pairs, [&](const WriterPair& pair) { return pair.first.worker == writer || pair.second.worker == writer; });
  return found != pairs.end() ? &*found : nullptr;
}

const StoreLocation& CheckpointOrder::location_of(StoreId store) const {
  for (const Copyset& stores : copysets) {
    if (const auto found = std::ranges::find(stores, store, &StoreLocation::id); found != stores.end()) return *found;
  }
  throw Violation("a pair's store is in no copyset");
}

Layout Layout::after(const Cutover& cutover) const {
  const bool is_rebuilt = !cutover.lost.empty();
  ensure(cutover.epoch == successor(epoch) && cutover.first_tick >= first_tick + (is_rebuilt ? 0 : 1),
         "an epoch is out of order");
  Layout next{cutover.epoch, cutover.first_tick, table.after(cutover.moves), roster, shards, is_rebuilt};
  if (cutover.joining.empty() && cutover.leaving.empty()) return next;

  Roster members = *roster;
  for (const ShardId shard : cutover.leaving) {
    // A worker that has restarted may join with a part of its old shard.
    ensure(is_rebuilt || next.table.ranges_of(shard).empty(), "a shard leaves while it owns a range");
    std::erase_if(members, [&](const Member& member) { return member.shard == shard; });
  }
  for (const Member& joiner : cutover.joining) {
    ensure(find_shard(*shards, joiner.shard) == nullptr, "a worker joins a shard that has begun without it");
    members.push_back(joiner);
  }
  next.set_roster(std::move(members));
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

bool Schedule::is_draining(ShardId shard) const {
  const auto drains = [&](const partition::Move& move) {
    return move.source == shard && move.reason == partition::MoveReason::drain;
  };
  return !cutovers_.empty() && std::ranges::any_of(cutovers_.back().moves, drains);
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
    last_disputable_ = settled_ = last_unpaired_ = recorded();
  };
  const auto add_input = [&](const Input& input) {
    ensure(input.tick > horizon(), "an input is bound to a sealed tick");
    if (const std::optional<std::size_t> place = cancelled_place(input.key)) cancel_part(*place, input.json);
    inputs_.push_back(input);
    count_bytes(input);
  };
  const auto seal = [&](const Seal& next) {
    ensure(next.horizon >= horizon() && next.recorded >= recorded(), "the horizon goes back");
    const auto is_unpaired = [&](const Layout& layout) {
      return layout.first_tick <= next.recorded && !std::ranges::all_of(*layout.shards, &ReplicaSet::is_pair);
    };
    if (std::ranges::any_of(layouts_, is_unpaired)) last_unpaired_ = next.recorded;
    seal_ = next;
    if (recorded() >= last_disputable_) settled_ = recorded();
    while (layouts_.size() > 1 && layouts_[1].first_tick <= recorded()) {
      layouts_.pop_front();
      cutovers_.pop_front();
    }
  };
  std::visit(Overloaded{restart, [&](const Cutover& cutover) { cut_over(cutover); }, add_input, seal,
                        [&](const CheckpointOrder& order) { checkpoint_ = order; },
                        [&](const Spares& spares) { spares_ = spares; }, [&](Drop dropped) { drop(dropped.worker); },
                        [&](const Rebuild& rebuilt) { rebuild(rebuilt); }},
             change);
}

void Schedule::cut_over(const Cutover& cutover) {
  const bool is_at_rest = cutover.first_tick == horizon() && recorded() + 1 == horizon();
  ensure(!layouts_.empty() && (cutover.lost.empty() ? cutover.first_tick > horizon() : is_at_rest),
         "an epoch starts in a sealed tick");
  if (!cutover.lost.empty()) {
    const auto is_lost = [&](const Member& one) { return std::ranges::count(cutover.lost, one.id) > 0; };
    edit_members([&](Roster& members) { std::erase_if(members, is_lost); });
    if (checkpoint_ && checkpoint_->tick >= recorded()) checkpoint_.reset();
  }
  layouts_.push_back(newest().after(cutover));
  cutovers_.push_back(cutover);
}

void Schedule::drop(WorkerId worker) {
  const ReplicaSet* replicas = replicas_with(worker);
  ensure(replicas != nullptr && replicas->is_pair(), "a shard's last replica is dropped");
  last_disputable_ = horizon();
  edit_members([&](Roster& members) { std::erase_if(members, [&](const Member& one) { return one.id == worker; }); });
}

void Schedule::rebuild(const Rebuild& rebuild) {
  const ReplicaSet* replicas = replicas_with(rebuild.lost);
  ensure(replicas != nullptr && !replicas->is_pair() && replicas->shard == rebuild.heir.shard,
         "an heir replaces a worker that is not its shard's only one");
  ensure(rebuild.heir.rebuilt_at >= recorded() && rebuild.heir.rebuilt_at > replicas->members.front()->rebuilt_at,
         "an heir begins too early");
  edit_members([&](Roster& members) {
    std::ranges::replace_if(
        members, [&](const Member& one) { return one.id == rebuild.lost; }, rebuild.heir);
  });
  checkpoint_.reset();
}

void Schedule::edit_members(const std::function<void(Roster&)>& edit) {
  std::shared_ptr<const Roster> replaced;
  const Layout* before = nullptr;
  for (Layout& layout : layouts_) {
    if (std::exchange(replaced, layout.roster) == layout.roster) {
      std::tie(layout.roster, layout.shards) = std::tie(before->roster, before->shards);
    } else {
      Roster members = *layout.roster;
      edit(members);
      layout.set_roster(std::move(members));
    }
    before = &layout;
  }
  for (Cutover& cutover : cutovers_) edit(cutover.joining);
}

const ReplicaSet* Schedule::replicas_with(WorkerId worker) const {
  for (const Layout& layout : layouts_) {
    if (const Member* member = find_member(*layout.roster, worker)) return &layout.replicas_of(member->shard);
  }
  return nullptr;
}

/// It keeps its place and its tick, so that whatever counts inputs stays right.
void Schedule::cancel_part(std::size_t place, const std::string& cancellation) {
  ensure(place < inputs_.size() && whole_of_part(clients_key(inputs_[place])), "what is cancelled is no part");
  Input& part = inputs_[place];
  input_log_bytes_ -= logged_bytes(part);
  input_memory_bytes_ -= protocol::input_memory_bytes(part);
  part.key.resize(part.key.size() - clients_key(part).size());
  part.json = cancellation;
  part.json.shrink_to_fit();
  count_bytes(part);
}

void Schedule::count_bytes(const Input& input) {
  input_log_bytes_ += logged_bytes(input);
  input_memory_bytes_ += protocol::input_memory_bytes(input);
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

}  // namespace tickgrid::protocol
