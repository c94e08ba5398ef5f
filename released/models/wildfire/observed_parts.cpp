#include "wildfire/observed_parts.hpp"

#include <boost/crc.hpp>

namespace tickgrid::models::fire {
namespace {

/// For the keys, and for the checksums of 80 parts.
constexpr std::size_t kBytesBesideText = 2048;
/// So few parts fit in a log that copying the model stays quick.
constexpr std::size_t kFewestLetters = 16'384;

std::string checksum_of(std::string_view text) {
  boost::crc_optimal<64, 0x42F0E1EBA9EA3693, UINT64_MAX, UINT64_MAX, true, true> crc_64_xz;
  crc_64_xz.process_bytes(text.data(), text.size());
  return std::to_string(crc_64_xz.checksum());
}

}  // namespace

std::vector<std::string> ObservedParts::inputs_for(std::string_view text, std::span<const double> seen_s,
                                                   std::size_t most_bytes) {
  std::vector<std::string> inputs;
  std::string names;
  for (const std::size_t letters = most_bytes - kBytesBesideText; text.size() > letters; text.remove_prefix(letters)) {
    const std::string part(text.substr(0, letters));
    inputs.push_back(R"({"kind":"part","cells":")" + part + "\"}");
    names += (names.empty() ? "\"" : ",\"") + checksum_of(part) + '"';
  }
  std::string times;
  for (const double time_s : seen_s)
    times += (times.empty() ? R"("seen_s":[)" : ",") + std::to_string(std::int64_t(time_s));
  if (!times.empty()) times += "],";
  inputs.push_back(R"({"kind":"observed",)" + times + R"("parts":[)" + names + R"(],"cells":")" + std::string(text) +
                   "\"}");
  return inputs;
}

void ObservedParts::add(const Settings& part, Tick tick) {
  const auto text = std::make_shared<const std::string>(part["cells"].text());
  if (text->size() < kFewestLetters) part["cells"].refuse("is cut short; copy the log's line as it is");
  unused_.emplace(std::pair(checksum_of(*text), tick), text);
}

std::string ObservedParts::take_text(const Settings& observed, Tick tick) {
  std::string text;
  for (const Settings& name : observed["parts"].list()) {
    const auto part = unused_.lower_bound({name.text(), 0});
    if (part == unused_.end() || part->first > std::pair(name.text(), tick))
      name.refuse(
          R"(that part is missing or changed; keep each line of the kind "part" before this, in no later tick)");
    text += *unused_.extract(part).mapped();
  }
  return text + observed["cells"].text();
}

}  // namespace tickgrid::models::fire
