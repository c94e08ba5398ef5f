// Text that may come from anybody, made fit to be shown.
#pragma once

#include <string>
#include <string_view>

namespace tickgrid {

/// The text, or at most that many of its bytes and then "...". It is never cut inside a character.
std::string shortened(std::string_view text, std::size_t most_bytes);

/// The text, with U+FFFD for each byte that is no part of a character.
std::string as_valid_utf8(std::string_view text);

}  // namespace tickgrid
