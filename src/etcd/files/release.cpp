#include "etcd/files/release.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tickgrid::etcd {

std::optional<Release> parse_release(const std::string& text) {
  Release release;
  std::istringstream words(text);
  (words >> release.major).ignore() >> release.minor;
  words.ignore() >> release.patch;
  return text.starts_with(to_text(release)) ? std::optional(release) : std::nullopt;
}

std::string to_text(Release release) { return fmt::format("{}.{}.{}", release.major, release.minor, release.patch); }

std::optional<Release> first_good_release(Release release) {
  const auto* first = std::ranges::find(kFirstGoodReleases, release.series(), &Release::series);
  return first != kFirstGoodReleases.end() ? std::optional(*first) : std::nullopt;
}

}  // namespace tickgrid::etcd
