#include "base/utf8.hpp"

#include <array>
#include <bit>

#include "base/basics.hpp"

namespace tickgrid {
namespace {

bool continues(char byte) { return (u8(byte) & 0xc0) == 0x80; }

/// The length of the character with which the text begins, or 0 if it begins with none.
std::size_t character_bytes(std::string_view text) {
  const auto length = std::size_t(std::countl_one(u8(text.front())));
  if (length == 0) return 1;
  if (length == 1 || length > 4 || length > text.size()) return 0;
  u32 code = u8(text.front()) & (0x7fU >> length);
  for (const char byte : text.substr(1, length - 1)) {
    if (!continues(byte)) return 0;
    code = code << 6 | (u8(byte) & 0x3fU);
  }
  constexpr std::array<u32, 5> kLeastOfLength{0, 0, 0x80, 0x800, 0x10000};
  const bool is_surrogate = code >= 0xd800 && code <= 0xdfff;
  return code >= kLeastOfLength.at(length) && code <= 0x10ffff && !is_surrogate ? length : 0;
}

}  // namespace

std::string shortened(std::string_view text, std::size_t most_bytes) {
  if (text.size() <= most_bytes) return std::string(text);
  while (most_bytes > 0 && continues(text[most_bytes])) --most_bytes;
  return std::string(text.substr(0, most_bytes)) + "...";
}

std::string as_valid_utf8(std::string_view text) {
  std::string valid;
  while (!text.empty()) {
    const std::size_t length = character_bytes(text);
    valid += length > 0 ? text.substr(0, length) : "\xef\xbf\xbd";
    text.remove_prefix(length > 0 ? length : 1);
  }
  return valid;
}

}  // namespace tickgrid
