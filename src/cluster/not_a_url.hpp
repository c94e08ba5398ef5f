#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <string>

#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {

/// Returns the text, or throws a UserError if it is a URL. As a path, s3://fires would name the local folder `s3:`.
inline std::string not_a_url(const std::string& text) {
  const auto is_of_scheme = [](unsigned char c) { return std::isalnum(c) != 0 || c == '+' || c == '-' || c == '.'; };
  const std::string scheme(text.begin(), std::ranges::find_if_not(text, is_of_scheme));
  if (scheme.empty() || text.compare(scheme.size(), 3, "://") != 0) return text;
  throw UserError(fmt::format("takes no URL, such as {}://...; files must be on a mounted file system", scheme));
}

}  // namespace tickgrid::cluster
