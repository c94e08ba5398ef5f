#include "base/utf8.hpp"

#include <utf8cpp/utf8.h>

#include "base/basics.hpp"

namespace tickgrid {
namespace {

bool continues(char byte) { return (u8(byte) & 0xc0) == 0x80; }

}  // namespace

std::string shortened(std::string_view text, std::size_t most_bytes) {
  if (text.size() <= most_bytes) return std::string(text);
  while (most_bytes > 0 && continues(text[most_bytes])) --most_bytes;
  return std::string(text.substr(0, most_bytes)) + "...";
}

std::string as_valid_utf8(std::string_view text) {
  std::string valid;
  for (;;) {
    const auto length = std::size_t(utf8::find_invalid(text.begin(), text.end()) - text.begin());
    valid += text.substr(0, length);
    if (length == text.size()) return valid;
    valid += "\ufffd";
    text.remove_prefix(length + 1);
  }
}

}  // namespace tickgrid
