// Checks that a model follows the rules that make a run deterministic. The model is stepped in several configurations
// side by side, and after every tick each must agree with the baseline, which is one worker with one thread.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/job.hpp"
#include "tickgrid/detail/kernel.hpp"

namespace tickgrid::grid {

class Check {
 public:
  /// A further configuration, whose results must equal the baseline's.
  struct Variant {
    std::string how;  ///< such as "with sse2 instructions"
    std::shared_ptr<const Kernel> model;
    JobRunner runner;
  };

  Check(const std::shared_ptr<const Kernel>& model, const std::vector<Variant>& variants);
  ~Check();

  /// Describes each configuration that is compared with the baseline.
  std::vector<std::string> configurations() const;

  /// Steps tick 0, then tick 1, and so on. Returns what is wrong, if anything, and must then not be called again.
  std::optional<std::string> step();

 private:
  class Run;

  /// The first is the baseline.
  std::vector<std::unique_ptr<Run>> runs_;
  Tick next_tick_ = 0;
};

}  // namespace tickgrid::grid
