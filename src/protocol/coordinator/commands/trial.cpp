#include "protocol/coordinator/commands/trial.hpp"

#include "protocol/codec.hpp"
#include "protocol/essentials.hpp"

namespace tickgrid::protocol {
namespace {

/// Both processes run one program, so plain values travel as their bytes.
template <class Value>
std::string bytes_of(const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class Value>
Value value_in(std::string_view bytes) {
  ensure(bytes.size() == sizeof(Value), "a trial is damaged");
  return read_value<Value>(reinterpret_cast<const std::byte*>(bytes.data()));
}

/// False if the model fails, which the trial itself will then report.
bool do_all_commute(const Kernel& model, std::span<const Input> inputs, const Sandbox& sandbox) try {
  bool all = false;
  const auto ask = [&] { all = std::ranges::all_of(inputs, [&](const Input& one) { return commutes(model, one); }); };
  sandbox ? sandbox(ask, std::as_writable_bytes(std::span(&all, 1))) : ask();
  return all;
} catch (const std::exception&) {
  return false;
}

/// The figures of an InputBudget.
std::array<u64*, 7> figures_of(InputBudget& room) {
  return {&room.log_bytes,      &room.input_memory_bytes, &room.most_input_memory_bytes,
          &room.capacity_bytes, &room.free_bytes,         &room.workers,
          &room.growth_bytes};
}

struct Patch {
  Range range;
  partition::Estimate load;
};

/// It is a list of records, which borrow the form of inputs. Their keys say what they hold.
std::string pack(const Trial& trial) {
  std::vector<Input> records{{trial.last_tick, "share", bytes_of(trial.room.message_share)},
                             {0, "earlier", pack_inputs(trial.start.earlier)},
                             {0, "inputs", pack_inputs(trial.inputs)},
                             {0, "later", pack_inputs(trial.start.later)}};
  InputBudget room = trial.room;
  for (Tick n = 0; const u64* figure : figures_of(room)) records.push_back({n++, "figure", bytes_of(*figure)});
  for (const auto& [key, enclosure] : trial.enclosures) {
    const Command command{.action = Command::AddInput{key, {}, enclosure.parts, {}, enclosure.survey}};
    records.push_back({0, "enclosure", encode_message(command).head});
  }
  const auto add_patch = [&](Range range, const partition::Estimate& load) {
    records.push_back({0, "held", bytes_of(Patch{range, load})});
  };
  if (trial.room.held) trial.room.held->for_each(add_patch);
  return pack_inputs(records);
}

Trial unpack(std::string_view packed) {
  Trial trial;
  const auto held = std::make_shared<partition::LoadMap>();
  trial.room.held = held;
  for (const Input& record : unpack_inputs(packed)) {
    if (record.key == "share") {
      trial.room.message_share = value_in<double>(record.json);
      trial.last_tick = record.tick;
    }
    if (record.key == "figure") *figures_of(trial.room).at(record.tick) = value_in<u64>(record.json);
    if (record.key == "earlier") trial.start.earlier = unpack_inputs(record.json);
    if (record.key == "inputs") trial.inputs = unpack_inputs(record.json);
    if (record.key == "later") trial.start.later = unpack_inputs(record.json);
    if (record.key == "held") held->append(value_in<Patch>(record.json).range, value_in<Patch>(record.json).load);
    if (record.key == "enclosure") {
      const Message message = decode_message(record.json, {}).value();
      const auto& input = std::get<Command::AddInput>(std::get<Command>(message).action);
      trial.enclosures[input.key] = {input.parts, input.survey};
    }
  }
  return trial;
}

}  // namespace

VettedBatch Trial::run(const Sandbox& sandbox) const {
  const std::shared_ptr<const Kernel> so_far = with_inputs(*start.model, start.earlier);
  if (!whole || start.later.empty() || !do_all_commute(*so_far, inputs, sandbox))
    return vet(*so_far, inputs, room, last_tick, sandbox, enclosures, start.later);

  VettedBatch batch = vet(*whole, inputs, room, last_tick, sandbox, enclosures);
  std::vector<Input> taken;
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    const bool is_rehearsed = enclosures.contains(inputs[n].key) && !enclosures.at(inputs[n].key).parts.empty();
    if (!batch.refusals[n] && !is_rehearsed) taken.push_back(inputs[n]);
  }
  batch.model_so_far = with_inputs(*so_far, taken);
  return batch;
}

VettedBatch Trial::run_after(const std::function<void(std::string_view)>& try_in_new_process,
                             ModelAtPlace from_bare) const {
  Trial elsewhere{std::move(from_bare), {}, enclosures, room, last_tick};
  const auto failure_of = [&](std::vector<Input> tried) {
    elsewhere.inputs = std::move(tried);
    return refusal_from([&] {
      try_in_new_process(pack(elsewhere));
      return std::optional<CommandReply>();
    });
  };
  std::vector<std::optional<CommandReply>> refusals(inputs.size());
  Trial here{start, inputs, enclosures, room, last_tick};
  if (const std::optional<CommandReply> of_all = failure_of(inputs)) {
    here.inputs.clear();
    for (std::size_t n = 0; n < inputs.size(); ++n) {
      here.inputs.push_back(inputs[n]);
      refusals[n] = inputs.size() == 1 ? of_all : failure_of(here.inputs);
      if (refusals[n]) here.inputs.pop_back();
    }
  }
  VettedBatch batch = here.run({});
  for (auto next = batch.refusals.begin(); std::optional<CommandReply> & refusal : refusals) {
    if (!refusal) refusal = *next++;
  }
  batch.refusals = std::move(refusals);
  return batch;
}

void run_packed_trial(std::shared_ptr<const Kernel> bare, std::string_view packed) {
  Trial trial = unpack(packed);
  trial.start.model = std::move(bare);
  trial.run({});
}

}  // namespace tickgrid::protocol
