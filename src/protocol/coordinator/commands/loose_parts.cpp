#include "protocol/coordinator/commands/loose_parts.hpp"

#include "base/document.hpp"
#include "protocol/input_in_parts.hpp"
#include "protocol/timing/heartbeats.hpp"

namespace tickgrid::protocol {
namespace {

/// A worker that still lacks an entry by then may not hear the leader at all.
constexpr Duration kTimeToHearOfRoom = 10 * kHeartbeatInterval;

/// The hash of the input that it is, or is a part of.
u64 whole_of(const Input& input) {
  const std::optional<u64> whole = whole_of_part(clients_key(input));
  return whole ? *whole : hash_of_input(clients_key(input), input.json);
}

/// None unless the model takes all the inputs without those parts. An amendment may have added their input again
/// without its key.
std::vector<Command::AddInput> cancellations_for(const Kernel& bare, std::vector<Input> inputs,
                                                 std::span<const std::size_t> places) try {
  // A model cannot tell equal parts of one tick apart, so in a replay it would forget the other input's.
  for (const std::size_t place : places) {
    const Input& part = inputs.at(place);
    const auto is_twin = [&](const Input& other) {
      return other.tick == part.tick && other.json == part.json && whole_of(other) != whole_of(part);
    };
    if (std::ranges::any_of(inputs, is_twin)) return {};
  }
  std::vector<Command::AddInput> cancellations;
  for (const std::size_t place : places) {
    Input& part = inputs.at(place);
    part.json = extras_of(bare).condensing->cancel(Document::from_json("input", part.json).root(), part.tick);
    if (part.json.empty()) return {};
    cancellations.push_back({key_of_cancellation(place), part.json});
  }
  const std::unique_ptr<Kernel> model = bare.clone();
  for (const Input& input : inputs) grid::add_input(*model, input.json, input.tick);
  return cancellations;
} catch (const std::exception&) {
  return {};
}

}  // namespace

void LooseParts::note(const Input& input, std::size_t place) {
  if (cancelled_place(input.key)) {
    cancelled_by_ = context_.state().position().index;
    if (place >= context_.schedule().inputs().size()) cancelled_by_ = successor(cancelled_by_);
    cancelled_at_.reset();
  } else if (const std::optional<u64> whole = whole_of_part(clients_key(input))) {
    places_[*whole].push_back(place);
  } else if (!places_.empty()) {
    places_.erase(whole_of(input));
  }
}

bool LooseParts::cancel_abandoned(const std::function<bool(u64 whole)>& is_waiting) {
  if (job_.running() || extras_of(*context_.scenario.kernel).condensing == nullptr) return job_.running();
  const std::vector<Input>& planned = context_.metadata().planned_inputs;
  const auto abandoned = std::ranges::find_if(places_, [&](const auto& parts) {
    const auto& [whole, places] = parts;
    // An amendment that drops an input refuses its key. To undo that takes these parts.
    const bool is_dropped = is_planned(context_.schedule().inputs().at(places.front())) &&
                            std::ranges::count(context_.metadata().refused_inputs, whole, &RefusedInput::hash) > 0;
    return !is_dropped && !is_waiting(whole) && std::ranges::find(planned, whole, whole_of) == planned.end();
  });
  if (abandoned == places_.end()) return false;
  std::vector<Input> inputs = context_.schedule().inputs();
  inputs.insert(inputs.end(), planned.begin(), planned.end());
  job_.start(
      serial_job("cancel_parts", [bare = context_.scenario.kernel, inputs = std::move(inputs),
                                  places = abandoned->second] { return cancellations_for(*bare, inputs, places); }));
  places_.erase(abandoned);
  return true;
}

std::vector<Command::AddInput> LooseParts::handle(JobOutput& output) {
  auto* cancellations = job_.output<std::vector<Command::AddInput>>(output);
  if (cancellations == nullptr || cancellations->empty()) return {};
  context_.effects.info("parts_cancelled", fmt::format("{}, whose input has not come", cancellations->size()));
  return std::move(*cancellations);
}

bool LooseParts::is_room_understated() {
  if (cancelled_by_ == LogIndex{}) return false;
  if (!cancelled_at_) cancelled_at_ = context_.log.confirmed_at();
  return std::ranges::any_of(context_.detector.workers(), [&](const auto& worker) {
    return worker.second.heartbeat.position.index < cancelled_by_ &&
           context_.log.confirmed_at() < *cancelled_at_ + kTimeToHearOfRoom;
  });
}

}  // namespace tickgrid::protocol
