#pragma once

#include <memory>

#include "grid/tally.hpp"
#include "grid/window.hpp"

namespace tickgrid {

class Shard;

/// The single-machine run, which defines what every cluster must publish: one shard that owns all keys.
class Reference {
 public:
  explicit Reference(const Kernel& model);
  ~Reference();

  /// The input's tick must not have been stepped yet.
  void add_input(std::string_view json, Tick tick);

  /// Steps tick 0, then tick 1, and so on.
  Tally step();

  /// The window's rows in the tick that was stepped last.
  Bytes capture(const Window& window) const;

 private:
  std::unique_ptr<Kernel> kernel_;
  std::unique_ptr<Shard> shard_;
  Tick next_tick_ = 0;
};

}  // namespace tickgrid
