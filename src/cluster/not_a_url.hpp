#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <string>

#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {

inline constexpr std::array kGdalsRemotes{"/vsis3/",  "/vsigs/",    "/vsiaz/",   "/vsiadls/",
                                          "/vsioss/", "/vsiswift/", "/vsicurl/", "/vsihdfs/"};

/// Returns the text, or throws a UserError if it is a URL. As a path, s3://fires would name the local folder `s3:`.
inline std::string not_a_url(const std::string& text) {
  const auto is_of_scheme = [](unsigned char c) { return std::isalnum(c) != 0 || c == '+' || c == '-' || c == '.'; };
  const std::string scheme(text.begin(), std::ranges::find_if_not(text, is_of_scheme));
  // Libraries for paths, such as Python's, leave only one of the two slashes. GDAL writes /vsis3/fires.
  const bool is_url = !scheme.empty() && text.compare(scheme.size(), 2, ":/") == 0;
  const bool is_gdals = std::ranges::any_of(kGdalsRemotes, [&](const char* start) { return text.starts_with(start); });
  if (!is_url && !is_gdals) return text;
  throw UserError(fmt::format("takes no URL, such as {}...; files must be on a mounted file system",
                              is_url ? scheme + "://" : text.substr(0, text.find('/', 1) + 1)));
}

}  // namespace tickgrid::cluster
