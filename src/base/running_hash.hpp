#pragma once

#include <memory>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid {

/// hash_text() of a text that comes in parts.
class RunningHash {
 public:
  RunningHash();
  RunningHash(const RunningHash&) = delete;
  RunningHash& operator=(const RunningHash&) = delete;
  ~RunningHash();

  void reset();
  void add(std::string_view part);
  u64 value() const;
  u64 bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid
