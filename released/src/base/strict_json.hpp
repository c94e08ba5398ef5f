// The reader of JSON whose meaning must be the same wherever it is read.
#pragma once

#include <boost/json/value.hpp>
#include <string_view>

namespace tickgrid {

/// How deep a live input may nest.
inline constexpr std::size_t kMostJsonDepth = 32;

/// Unlike boost::json::parse, it rounds each number to the nearest double, wherever it stands in the text, and refuses
/// an object that repeats a key. Throws a UserError that says what is wrong.
boost::json::value parse_strictly(std::string_view text, std::size_t most_depth = kMostJsonDepth);

/// The text of a member's value, in an object that parse_strictly has accepted. Empty if there is no such member.
std::string_view text_of_member(std::string_view object, std::string_view key);

}  // namespace tickgrid
