#include "data/run_source.hpp"

#include <boost/json/parse.hpp>

namespace tickgrid::data {

std::string_view select_records(std::string_view lines, Tick first, Tick last) {
  const auto bytes_before = [&](Tick tick) {
    std::size_t at = 0;
    for (std::size_t end = 0; (end = lines.find('\n', at)) != std::string_view::npos; at = end + 1) {
      if (boost::json::parse(lines.substr(at, end - at)).at("tick").as_int64() >= tick) break;
    }
    return at;
  };
  lines.remove_prefix(bytes_before(first));
  return lines.substr(0, bytes_before(last + 1));
}

}  // namespace tickgrid::data
