#include "fuzz/fuzz.hpp"

namespace tickgrid::fuzz {

std::vector<std::string> seeds() {
  std::vector<std::string> texts;
  for (const Scenario& scenario : scenarios()) texts.push_back(scenario.text);
  return texts;
}

void try_input(std::string_view input) try { scenario_of(input); } catch (const UserError&) {
}

}  // namespace tickgrid::fuzz
