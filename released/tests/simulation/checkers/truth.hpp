#pragma once

#include <map>

#include "grid/scenario.hpp"
#include "grid/window.hpp"
#include "protocol/excerpt.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// Published state equals the reference's, and a query's answer is one whole tick of it. Which inputs a run has is
/// known only at its end, so claims are collected and checked then.
class TruthChecker {
 public:
  explicit TruthChecker(const Scenario& scenario) : scenario_(scenario) {}

  void claim_summary(Tick tick, const grid::TickSummary& summary);
  void claim_cells(Tick tick, const grid::Window& window, std::span<const Bytes> parts);
  /// A client was told that this input is durable and bound to its tick.
  void claim_input(Input input) { acknowledged_.push_back(std::move(input)); }
  /// Its checkpoint must be the reference's, and it must have every input through that tick.
  void claim_excerpt(const Excerpt& excerpt);

  void check(std::span<const Input> inputs) const;

 private:
  struct Claims {
    std::optional<grid::TickSummary> summary;
    std::vector<std::pair<grid::Window, grid::Ledger>> windows;
    /// How many inputs of this tick and earlier ones each excerpt had.
    std::vector<std::ptrdiff_t> input_counts;
  };

  grid::Ledger sum_rows(const Bytes& rows) const;
  void check_inputs(std::span<const Input> inputs) const;

  const Scenario& scenario_;
  std::map<Tick, Claims> claims_;
  std::vector<Input> acknowledged_;
};

}  // namespace tickgrid::sim
