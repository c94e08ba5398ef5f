// For a model that needs its imported pages to tell whether a live input makes sense.
#pragma once

#include "tickgrid/geometry.hpp"
#include "tickgrid/pages.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {

/// Such a model derives from this, publicly.
class Judging {
 public:
  virtual ~Judging() = default;

  /// May refuse the input that add_input() has just taken. For a line of --inputs, which may be a run's log, that is
  /// only a warning. It may read any page, until it returns.
  virtual void judge_input(const Settings& input, Tick tick, const Pages& pages) const = 0;
};

}  // namespace tickgrid
