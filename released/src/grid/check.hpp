// Whether a model keeps the rules on which determinism rests. It is stepped in several ways at once, and each way must
// agree with the plain one after every tick.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/job.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

class Check {
 public:
  /// The same model, made or run in another way that must not matter, such as on several threads.
  struct Variant {
    std::string how;  ///< such as "with sse2 instructions"
    std::shared_ptr<const Kernel> model;
    JobRunner runner;
  };

  Check(const std::shared_ptr<const Kernel>& model, const std::vector<Variant>& variants);
  ~Check();

  /// For a twin: the model, but kept ignorant of each input that is added to it until that input's tick, as a worker
  /// may be.
  static std::unique_ptr<Kernel> learning_at_each_tick(const std::shared_ptr<const Kernel>& model);

  /// The ways that are compared with the plain one, in words.
  std::vector<std::string> configurations() const;

  /// Steps tick 0, then tick 1, and so on. Returns what is wrong, if anything, and must then not be called again.
  std::optional<std::string> step();

 private:
  class Run;

  /// The first is the plain one.
  std::vector<std::unique_ptr<Run>> runs_;
  Tick next_tick_ = 0;
};

}  // namespace tickgrid::grid
