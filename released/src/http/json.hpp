#pragma once

#include <boost/json/value.hpp>
#include <cmath>
#include <string>

#include "protocol/ids.hpp"

namespace tickgrid::http {

namespace json = boost::json;

/// One line, with 12.5 where the library would write 1.25E1.
std::string json_text(const json::value& value);

/// The same JSON without its white space, and with every number spelt as it was. Throws a Problem if it is not JSON.
std::string minify(std::string_view text);

inline json::value json_tick(Tick tick) { return tick == kNoTick ? json::value() : json::value(tick); }
inline double json_ms(Duration duration) { return std::round(in_ms(duration) * 1000) / 1000; }

}  // namespace tickgrid::http
