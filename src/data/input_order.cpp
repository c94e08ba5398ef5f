#include "data/input_order.hpp"

#include <boost/json.hpp>
#include <ranges>

#include "base/hash.hpp"
#include "base/strict_json.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

constexpr std::size_t kMostVacancies = 4096;

/// It is the same however the numbers are spelt, and the members ordered.
u64 hash_of(const json::value& value) {
  if (value.is_number()) return std::bit_cast<u64>(value.to_number<double>());
  u64 hash = raw(value.kind());
  if (value.is_array()) {
    for (const json::value& element : value.get_array()) hash = hash_pair(hash, hash_of(element));
  } else if (value.is_object()) {
    for (const auto& member : value.get_object()) hash += hash_pair(hash_text(member.key()), hash_of(member.value()));
  } else {
    hash = hash_text(json::serialize(value));
  }
  return hash;
}

u64 hash_of_meaning(const std::string& text) { return hash_of(parse_strictly(text)); }

/// Takes out the first of those that have the key.
template <class Key>
std::optional<std::size_t> take_first(std::multimap<Key, std::size_t>& slots, const Key& key) {
  const auto [first, end] = slots.equal_range(key);
  return first != end ? std::optional(slots.extract(first).mapped()) : std::nullopt;
}

}  // namespace

std::optional<Tick> first_difference(std::span<const protocol::Input> one, std::span<const protocol::Input> other) {
  const auto content = [](const protocol::Input& input) { return std::tie(input.tick, input.json); };
  const auto [in_one, in_other] = std::ranges::mismatch(one, other, {}, content, content);
  if (in_one == one.end()) return in_other != other.end() ? std::optional(in_other->tick) : std::nullopt;
  return in_other != other.end() ? std::min(in_one->tick, in_other->tick) : in_one->tick;
}

struct InputOrder::Part {
  const std::string& json;
  std::size_t line = 0;
  bool names_tick = true;
  /// Whether the run has it already.
  bool is_repeat = false;
  /// Whether the run has had it, until it was dropped.
  bool returns = false;
  bool is_own = false;
  /// The one in which it stands or stood, unless the file has it in another order.
  std::optional<std::size_t> slot;
};

InputOrder::InputOrder(std::vector<protocol::Input> inputs, std::span<const protocol::Vacancy> vacancies) {
  for (protocol::Input& input : inputs) {
    std::vector<Slot>& slots = ticks_[input.tick];
    slots.push_back({std::move(input)});
  }
  for (const protocol::Vacancy& vacancy : vacancies) {
    std::vector<Slot>& slots = ticks_[vacancy.tick];
    slots.insert(slots.begin() + std::ptrdiff_t(std::min<u64>(vacancy.place, slots.size())), {.hash = vacancy.hash});
  }
}

bool InputOrder::drop(const protocol::Input& input) {
  std::vector<Slot>& slots = ticks_[input.tick];
  const auto found =
      std::ranges::find_if(slots, [&](const Slot& one) { return one.input && one.input->key == input.key; });
  if (found == slots.end()) return false;
  *found = {.hash = hash_of_meaning(input.json), .is_just_vacated = true};
  return true;
}

void InputOrder::add(std::span<const Line> lines, const std::function<bool(const std::string&)>& needs_no_trial) {
  for (std::size_t number = 0; number < lines.size();) {
    const Tick tick = lines[number].tick;
    std::vector<Part> parts;
    for (; number < lines.size() && lines[number].tick == tick; ++number) {
      for (const std::string& part : lines[number].parts) parts.push_back({part, number, lines[number].names_tick});
    }
    std::vector<Slot>& slots = ticks_[tick];
    find_own_slots(slots, parts);
    for (Part& part : parts)
      part.is_own = part.returns && needs_no_trial && lines[part.line].parts.size() == 1 && needs_no_trial(part.json);
    slots = merge(tick, std::move(slots), parts);
  }
}

void InputOrder::find_own_slots(const std::vector<Slot>& slots, std::span<Part> parts) {
  std::multimap<std::string_view, std::size_t> taken;
  std::multimap<u64, std::size_t> vacant;
  for (std::size_t n = 0; n < slots.size(); ++n) {
    if (slots[n].input)
      taken.emplace(slots[n].input->json, n);
    else
      vacant.emplace(slots[n].hash, n);
  }
  for (std::size_t first_free = 0; Part & part : parts) {
    if (!part.names_tick) continue;
    std::optional<std::size_t> slot = take_first(taken, std::string_view(part.json));
    part.is_repeat = slot.has_value();
    if (!slot && !vacant.empty()) slot = take_first(vacant, hash_of_meaning(part.json));
    part.returns = slot && !part.is_repeat;
    if (!slot || *slot < first_free) continue;
    part.slot = slot;
    first_free = *slot + 1;
  }
}

std::vector<InputOrder::Slot> InputOrder::merge(Tick tick, std::vector<Slot> slots, std::span<const Part> parts) {
  std::vector<Slot> merged;
  auto next = slots.begin();
  const auto pass = [&](auto end) {
    merged.insert(merged.end(), std::move_iterator(std::exchange(next, end)), std::move_iterator(end));
  };
  auto anchor = parts.begin();
  auto vacated = slots.begin();
  // What was put in last, if no slot of its own was there for it.
  const Part* newcomer = nullptr;
  bool is_replacing = false;
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    anchor = std::find_if(std::max(anchor, part), parts.end(), [](const Part& one) { return one.slot.has_value(); });
    const auto limit = anchor != parts.end() ? slots.begin() + std::ptrdiff_t(*anchor->slot) : slots.end();
    if (part->slot) {
      pass(limit + 1);
      if (!part->is_repeat) merged.pop_back();
      newcomer = nullptr;
      is_replacing = false;
    } else if (!part->is_repeat && (newcomer == nullptr || newcomer->line != part->line)) {
      vacated = std::find_if(std::max(vacated, next), slots.end(), [](const Slot& one) { return one.is_just_vacated; });
      is_replacing |= vacated < limit;
      pass(vacated < limit ? vacated + 1 : is_replacing ? next : limit);
      newcomer = &*part;
    }
    if (part->is_repeat) continue;
    merged.push_back({.input = protocol::Input{.tick = tick, .json = part->json}});
    if (!part->is_own) merged.back().line = part->line;
  }
  pass(slots.end());
  return merged;
}

std::vector<protocol::Input> InputOrder::inputs() const {
  std::vector<protocol::Input> all;
  for (const Slot& slot : ticks_ | std::views::values | std::views::join) {
    if (slot.input) all.push_back(*slot.input);
  }
  return all;
}

std::vector<std::optional<std::size_t>> InputOrder::lines() const {
  std::vector<std::optional<std::size_t>> all;
  for (const Slot& slot : ticks_ | std::views::values | std::views::join) {
    if (slot.input) all.push_back(slot.line);
  }
  return all;
}

std::vector<protocol::Vacancy> InputOrder::vacancies() const {
  std::vector<protocol::Vacancy> all;
  for (const auto& [tick, slots] : ticks_) {
    for (std::size_t place = 0; place < slots.size(); ++place) {
      if (!slots[place].input) all.push_back({tick, place, slots[place].hash});
    }
  }
  if (all.size() > kMostVacancies) all.erase(all.begin(), all.end() - kMostVacancies);
  return all;
}

}  // namespace tickgrid::data
