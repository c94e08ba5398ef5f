// An input that is logged after parts of its own. See Command::AddInput.
#pragma once

#include <fmt/format.h>

#include <charconv>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Null unless it is an input that has parts.
inline const Command::AddInput* input_in_parts(const Command::Action& action) {
  const auto* input = std::get_if<Command::AddInput>(&action);
  return input != nullptr && !input->parts.empty() ? input : nullptr;
}

/// A leader that cannot answer this without them replies `not_found`.
inline Command::AddInput with_parts_withheld(const Command::AddInput& input) { return {input.key, input.json, {""}}; }
inline bool withholds_parts(const Command::AddInput& input) { return !input.parts.empty() && input.parts[0].empty(); }

/// No client's key can hold a line break.
inline constexpr std::string_view kPartKey = "\npart ";

/// `whole` is the hash_of_input() of the input that the part precedes. `left` counts the parts from it on.
inline std::string key_of_part(u64 whole, std::size_t left) {
  return fmt::format("{}{:016x} {}", kPartKey, whole, left);
}

/// Nothing unless the key is a part's.
inline std::optional<u64> whole_of_part(std::string_view key) {
  if (!key.starts_with(kPartKey)) return std::nullopt;
  u64 whole = 0;
  std::from_chars(key.data() + kPartKey.size(), key.data() + key.size(), whole, 16);
  return whole;
}

inline constexpr std::string_view kCancellationKey = "\ncancels ";

/// For the input that cancels the part at that place among the schedule's inputs. See Condensing::cancel().
inline std::string key_of_cancellation(std::size_t place) { return fmt::format("{}{}", kCancellationKey, place); }

/// Nothing unless the key is a cancellation's, of this very run.
inline std::optional<std::size_t> cancelled_place(std::string_view key) {
  if (!key.starts_with(kCancellationKey)) return std::nullopt;
  std::size_t place = 0;
  std::from_chars(key.data() + kCancellationKey.size(), key.data() + key.size(), place);
  return place;
}

/// Whether any of them has changed one that came before them.
inline bool cancels_any(std::span<const Input> inputs) {
  return std::ranges::any_of(inputs, [](const Input& input) { return cancelled_place(input.key).has_value(); });
}

}  // namespace tickgrid::protocol
