#include "checkers/truth.hpp"

#include "base/hash.hpp"
#include "checkers/promise.hpp"
#include "grid/packed_rows.hpp"
#include "grid/reference.hpp"

namespace tickgrid::sim {
namespace {

std::ptrdiff_t count_through(std::span<const Input> inputs, Tick tick) {
  demand(std::ranges::is_sorted(inputs, {}, &Input::tick), "inputs", "{} inputs are out of order", inputs.size());
  return std::ranges::upper_bound(inputs, tick, {}, &Input::tick) - inputs.begin();
}

}  // namespace

void TruthChecker::claim_excerpt(const Excerpt& excerpt) {
  const Manifest& checkpoint = excerpt.checkpoint.value();
  claim_summary(checkpoint.tick, checkpoint.summary);
  claims_[checkpoint.tick].input_counts.push_back(count_through(excerpt.inputs, checkpoint.tick));
}

void TruthChecker::claim_summary(Tick tick, const grid::TickSummary& summary) {
  std::optional<grid::TickSummary>& first = claims_[tick].summary;
  demand(first.value_or(summary) == summary, "replay", "tick {} is published with two different summaries", tick);
  first = summary;
}

void TruthChecker::claim_cells(Tick tick, const grid::Window& window, std::span<const Bytes> parts) {
  const Schema& schema = scenario_.kernel->schema();
  // The rows are counted before they are joined, which would hide one that came twice.
  grid::Ledger rows{0, sum_rows(grid::join_rows(parts, schema, window)).hash};
  for (const Bytes& part : parts) rows.count += grid::count_rows(part.span(), grid::row_bytes(schema)).value();
  claims_[tick].windows.emplace_back(window, rows);
}

void TruthChecker::check(std::span<const Input> inputs) const {
  check_inputs(inputs);
  grid::Reference reference(*scenario_.kernel);
  for (const Input& input : inputs) reference.add_input(input.json, input.tick);
  Tick stepped = kNoTick;
  grid::TickSummary summary;
  for (const auto& [tick, claims] : claims_) {
    demand(tick >= 0 && tick < scenario_.ticks, "state", "the run has no tick {}", tick);
    for (; stepped < tick; ++stepped) summary = reference.step();
    const grid::TickSummary claimed = claims.summary.value_or(summary);
    demand(claimed.applied == summary.applied, "exactly-once", "tick {} applied {} messages, not the reference's {}",
           tick, claimed.applied.count, summary.applied.count);
    demand(claimed == summary, "state", "tick {} differs from the reference", tick);
    for (const std::ptrdiff_t count : claims.input_counts)
      demand(count == count_through(inputs, tick), "snapshot", "a copy of tick {} has {} inputs", tick, count);
    for (const auto& [window, rows] : claims.windows) {
      const grid::Ledger expected = sum_rows(reference.capture(window));
      demand(rows == expected, "whole-answer", "an answer for tick {} has {} rows that are not the reference's {}",
             tick, rows.count, expected.count);
    }
  }
}

void TruthChecker::check_inputs(std::span<const Input> inputs) const {
  std::map<std::string, const Input*> by_key;
  for (const Input& input : inputs)
    demand(by_key.emplace(input.key, &input).second, "inputs", "input {} is in the log twice", input.key);
  for (const Input& input : acknowledged_) {
    const auto logged = by_key.find(input.key);
    demand(logged != by_key.end(), "inputs", "input {} was acknowledged and is not in the log", input.key);
    demand(logged->second->tick == input.tick && logged->second->json == input.json, "inputs",
           "input {} was acknowledged for tick {} and is logged for {}", input.key, input.tick, logged->second->tick);
  }
}

grid::Ledger TruthChecker::sum_rows(const Bytes& rows) const {
  const std::size_t length = grid::row_bytes(scenario_.kernel->schema());
  grid::Ledger sum;
  for (std::size_t at = 0; at < rows.size(); at += length) sum += {1, hash_bytes(rows.slice(at, length).span())};
  return sum;
}

}  // namespace tickgrid::sim
