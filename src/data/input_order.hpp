// Within a tick, the order of the inputs matters: an observation erases an ignition that comes before it.
#pragma once

#include <functional>
#include <map>

#include "protocol/log/log.hpp"

namespace tickgrid::data {

/// The first tick that has other inputs in the two, or has them in another order. Both ascend by tick.
std::optional<Tick> first_difference(std::span<const protocol::Input> one, std::span<const protocol::Input> other);

/// A run's inputs in their order, while some are dropped and others added.
class InputOrder {
 public:
  /// A line of a file, as the log would have it. A large one has several parts.
  struct Line {
    Tick tick = 0;
    std::vector<std::string> parts;
    /// Otherwise it is no repeat, even if the run has the same in that tick.
    bool names_tick = true;
  };

  explicit InputOrder(std::vector<protocol::Input> inputs, std::span<const protocol::Vacancy> vacancies = {});

  /// Returns false if there is no input with its tick and its key.
  bool drop(const protocol::Input& input);

  /// The lines ascend by tick, and keep their order. Call it once. A part that the run has already stays as it is.
  /// One that was dropped returns to its place. Any other takes the place of one that drop() has taken from its tick,
  /// or else goes just before the next line that has a place, or else last in its tick.
  /// One that returns counts as the run's own again if `needs_no_trial` says so of its text.
  void add(std::span<const Line> lines, const std::function<bool(const std::string&)>& needs_no_trial = {});

  std::vector<protocol::Input> inputs() const;
  /// For each of inputs(), the number of the line that has added it.
  std::vector<std::optional<std::size_t>> lines() const;
  /// There is a limit to them, beyond which those of the earliest ticks are forgotten.
  std::vector<protocol::Vacancy> vacancies() const;

 private:
  struct Slot {
    /// Nothing in a vacancy, which has the next two instead.
    std::optional<protocol::Input> input;
    u64 hash = 0;
    bool is_just_vacated = false;
    std::optional<std::size_t> line;
  };
  struct Part;

  static void find_own_slots(const std::vector<Slot>& slots, std::span<Part> parts);
  static std::vector<Slot> merge(Tick tick, std::vector<Slot> slots, std::span<const Part> parts);

  std::map<Tick, std::vector<Slot>> ticks_;
};

}  // namespace tickgrid::data
