// A live input, as it comes from POST /v1/inputs.
#include "fuzz/fuzz.hpp"

namespace tickgrid::fuzz {

std::vector<std::string> seeds() {
  return {R"({"spot": {"rounds": 2, "keys": [[0, 5000, 6000, 12, 0], [40, 5030, 6000, 30, 5]]}})"};
}

void try_input(std::string_view input) {
  for (const Scenario& scenario : scenarios()) {
    try {
      add_input(*scenario.kernel->clone(), input, 3);
    } catch (const UserError&) {
    }
  }
}

}  // namespace tickgrid::fuzz
