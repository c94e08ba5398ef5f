#include <fstream>

#include "bundled.hpp"
#include "fuzz/fuzz.hpp"

namespace tickgrid::fuzz {

const std::vector<Scenario>& scenarios() {
  static const std::vector<Scenario> all = [] {
    std::ifstream tiny(TICKGRID_SOURCE_DIR "/scenarios/tiny.toml");
    return std::vector{scenario_of(std::string(std::istreambuf_iterator<char>(tiny), {})),
                       scenario_of("model = \"life\"\nseed = 1\nticks = 100\n[life]\npattern = \"glider.rle\"\n")};
  }();
  return all;
}

Scenario scenario_of(std::string_view text) {
  return grid::read_scenario("fuzz.toml", std::string(text), models::bundled(), [](const std::string& path) {
    return path == "glider.rle" ? std::optional<std::string>(kGlider) : std::nullopt;
  });
}

}  // namespace tickgrid::fuzz

extern "C" {

std::size_t LLVMFuzzerMutate(char* data, std::size_t size, std::size_t most);

std::size_t LLVMFuzzerCustomMutator(char* data, std::size_t size, std::size_t most, unsigned random) {
  constexpr unsigned kSeedEvery = 50;
  static const std::vector<std::string> seeds = tickgrid::fuzz::seeds();
  if (random % kSeedEvery != 0) return LLVMFuzzerMutate(data, size, most);
  return seeds[random / kSeedEvery % seeds.size()].copy(data, most);
}

int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  tickgrid::fuzz::try_input({data, size});
  return 0;
}
}
