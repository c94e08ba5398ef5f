#include "checkers/log.hpp"

#include "checkers/promise.hpp"
#include "protocol/log/log_copy.hpp"

namespace tickgrid::sim {

std::optional<Entry> LogChecker::commit(const Transaction& transaction) {
  Head head;
  for (const auto& [key, value] : transaction.puts) {
    if (key == "head") head = decode_head(value).value();
    // A large entry comes in parts, of which only the last moves the head.
    if (key.starts_with("log/")) unfinished_entry_ = (key.ends_with("/0000") ? "" : unfinished_entry_) + value;
  }
  demand(head.term >= term_, "fencing", "the leader of term {} writes after that of term {}", raw(head.term),
         raw(term_));
  term_ = head.term;
  if (head.position == state_.position()) return std::nullopt;
  demand(head.position.index > state_.position().index, "fencing", "the log's end goes back to entry {}",
         raw(head.position.index));
  const auto entry = decode<Entry>(unfinished_entry_);
  apply(entry);
  return entry;
}

void LogChecker::apply(const Entry& entry) {
  const LogPosition end = state_.position();
  demand(entry.index == successor(end.index) && entry.previous_hash == end.hash, "fencing",
         "entry {} is written to a log that ends at {}", raw(entry.index), raw(end.index));
  const Epoch before = state_.schedule().layouts().empty() ? Epoch{} : state_.schedule().layouts().front().epoch;
  state_.apply(entry);
  const Schedule& schedule = state_.schedule();
  horizons_[schedule.generation()] = schedule.horizon();
  highest_saved_ = std::max(highest_saved_, state_.saved_tick());
  for (const Layout& layout : schedule.layouts())
    if (!epochs_.contains(layout.epoch)) epochs_[layout.epoch] = {schedule.generation(), layout};

  for (const ScheduleChange& change : entry.schedule) {
    if (const auto* rebuild = std::get_if<Rebuild>(&change)) {
      for (auto& [epoch, logged] : epochs_) {
        const bool is_current = epoch >= before && find_shard(*logged.layout.shards, rebuild->heir.shard) != nullptr;
        if (is_current) logged.heirs.insert(rebuild->heir.address);
      }
    }
    const auto* restart = std::get_if<Restart>(&change);
    if (restart == nullptr) continue;
    demand(restart->first_tick == state_.saved_tick() + 1, "saved", "the run resumes at tick {} with tick {} saved",
           restart->first_tick, state_.saved_tick());
    demand(epochs_.at(restart->epoch).generation == restart->generation, "ownership", "epoch {} is issued twice",
           raw(restart->epoch));
  }
}

void LogChecker::check_sealed(Generation generation, Tick tick) const {
  const auto horizon = horizons_.find(generation);
  demand(horizon != horizons_.end() && tick < horizon->second, "sealed",
         "tick {} of generation {} is run before the next is sealed", tick, raw(generation));
}

void LogChecker::check_frame(const Frame& frame, const Address& to) const {
  check_sealed(frame.generation, frame.tick);
  check_epoch(frame.epoch, frame.tick + 1);
  const EpochRecord& logged = epochs_.at(frame.epoch);
  const bool to_member = std::ranges::find(*logged.layout.roster, to, &Member::address) != logged.layout.roster->end();
  demand(logged.generation == frame.generation && (to_member || logged.heirs.contains(to)), "ownership",
         "a frame goes to {}, which epoch {} lacks", to, raw(frame.epoch));
}

void LogChecker::check_record(const TickRecord& record) const {
  check_sealed(record.generation, record.tick);
  check_epoch(record.epoch, record.tick);
}

void LogChecker::check_epoch(Epoch epoch, Tick tick) const {
  const auto logged = epochs_.find(epoch);
  demand(logged != epochs_.end(), "ownership", "epoch {} is not in the log", raw(epoch));
  const auto next = std::next(logged);
  const bool ended = next != epochs_.end() && next->second.generation == logged->second.generation &&
                     next->second.layout.first_tick <= tick;
  demand(logged->second.layout.first_tick <= tick && !ended, "ownership", "tick {} is not in epoch {}", tick,
         raw(epoch));
}

void LogChecker::check_table(Epoch epoch, Tick first_tick, const partition::Table& table) const {
  check_epoch(epoch, first_tick);
  const Layout& layout = epochs_.at(epoch).layout;
  demand(layout.first_tick == first_tick && layout.table == table, "ownership", "epoch {} has two tables", raw(epoch));
}

void LogChecker::check_called_saved(Tick tick) const {
  demand(tick <= highest_saved_, "saved", "tick {} is called saved before its manifest is in the log", tick);
}

void LogChecker::check_acknowledged(const Input& input) const {
  demand(std::ranges::count(state_.schedule().inputs(), input.key, &Input::key) > 0, "inputs",
         "input {} is acknowledged before it is in the log", input.key);
}

}  // namespace tickgrid::sim
