// What each file of targets/ defines, and what they share.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "grid/scenario.hpp"

namespace tickgrid::fuzz {

/// Valid inputs to start from. They are made by the code, so they never fall out of date.
std::vector<std::string> seeds();

/// Catches the one exception with which its decoder may refuse. Any other, like a sanitizer's report, is a finding.
void try_input(std::string_view input);

inline constexpr const char* kGlider = "#C a glider\nx = 3, y = 3, rule = B3/S23\nbob$2bo$3o!\n";

/// A small scenario for each bundled model.
const std::vector<Scenario>& scenarios();
Scenario scenario_of(std::string_view text);

}  // namespace tickgrid::fuzz
