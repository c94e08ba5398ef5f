// What few models need. Such a model derives from one of these, publicly. Any thread may call them at any time.
#pragma once

#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// For live inputs that are too large for the log.
class Condensing {
 public:
  virtual ~Condensing() = default;

  /// Inputs of at most `most_bytes` of JSON each, with no white space, that are logged in its place, in order. The last
  /// has its effect. The others must have none, as a failure may leave them without it. Empty if it cannot be done.
  /// It is asked of a model that has had no input.
  virtual std::vector<std::string> condense(const Settings& input, std::size_t most_bytes) const = 0;
};

struct NamedPlace {
  std::string name;
  Point cell;
};

struct PlaceHistory {
  std::optional<float> arrival_s;
  std::string field;
  std::vector<float> values;  ///< of that field, in each tick from 0 on
};

/// For places whose history the model keeps in the memos of their tiles, and GET /v1/places serves.
class Watching {
 public:
  virtual ~Watching() = default;

  virtual std::span<const NamedPlace> places() const = 0;
  /// `memo` is that of the place's tile in that tick, and empty if there is no such tile.
  virtual PlaceHistory history(std::size_t place, std::span<const std::byte> memo, Tick tick) const = 0;
};

/// For an ensemble's members, whose inputs were accepted by a run that was not varied.
class Varying {
 public:
  virtual ~Varying() = default;

  /// Throws a UserError if the model cannot follow what its inputs and its variation make together.
  virtual void check_variation() const = 0;
};

/// Those that a model has. They live as long as its kernel.
struct Extras {
  const Condensing* condensing = nullptr;
  const Watching* watching = nullptr;
  const Varying* varying = nullptr;
};

/// A kernel that may have some.
class WithExtras {
 public:
  virtual ~WithExtras() = default;
  virtual Extras extras() const = 0;
};

inline Extras extras_of(const Kernel& kernel) {
  const auto* const with = dynamic_cast<const WithExtras*>(&kernel);
  return with != nullptr ? with->extras() : Extras{};
}

}  // namespace tickgrid
