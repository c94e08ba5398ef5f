#include "wildfire/events/input_parts.hpp"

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

std::vector<std::string> InputParts::inputs_for(const std::string& keys, std::string_view text,
                                                std::size_t most_bytes) {
  std::vector<std::string> inputs;
  std::string names;
  for (const std::size_t letters = most_bytes - kBytesBesideText; text.size() > letters; text.remove_prefix(letters)) {
    const std::string part(text.substr(0, letters));
    inputs.push_back(R"({"kind":"part","cells":")" + part + "\"}");
    names += (names.empty() ? "\"" : ",\"") + checksum_of(part) + '"';
  }
  inputs.push_back('{' + keys + R"("parts":[)" + names + R"(],"cells":")" + std::string(text) + "\"}");
  return inputs;
}

std::string InputParts::cancellation_of(const Settings& part, Tick tick) {
  return R"({"kind":"part","cancels":")" + checksum_of(part["cells"].text()) + R"(","of_tick":)" +
         std::to_string(tick) + '}';
}

void InputParts::add(const Settings& part, Tick tick) {
  if (const auto checksum = part.find("cancels")) {
    const auto cancelled = unused_.find({checksum->text(), part["of_tick"].integer(0, UINT32_MAX)});
    if (cancelled != unused_.end()) unused_.erase(cancelled);
    return;
  }
  const auto text = std::make_shared<const std::string>(part["cells"].text());
  if (text->size() < kFewestLetters) part["cells"].refuse("is cut short; copy the log's line as it is");
  unused_.emplace(std::pair(checksum_of(*text), tick), text);
}

std::string InputParts::take_text(const Settings& last, Tick tick) {
  std::string text;
  for (const Settings& name : last["parts"].list()) {
    const auto part = unused_.lower_bound({name.text(), 0});
    if (part == unused_.end() || part->first > std::pair(name.text(), tick))
      name.refuse(
          R"(that part is missing or changed; keep each line of the kind "part" before this, in no later tick)");
    text += *unused_.extract(part).mapped();
  }
  return text + last["cells"].text();
}

}  // namespace tickgrid::models::fire
