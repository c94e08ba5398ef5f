// The releases of etcd whose files and ways we know. journal/etcd-3-5.md says how they differ.
#pragma once

#include <array>
#include <compare>
#include <optional>
#include <string>

#include "base/basics.hpp"

namespace tickgrid::etcd {

struct Release {
  u32 major = 0;
  u32 minor = 0;
  u32 patch = 0;

  Release series() const { return {major, minor}; }

  friend auto operator<=>(Release, Release) = default;
};

/// Of each series. Before 3.4.21, etcd applies entries that it has not synced, so a sound database could be ahead of
/// its log. The first releases of 3.5 could lose writes, and none before this one has been tested.
inline constexpr std::array kFirstGoodReleases{Release{3, 4, 21}, Release{3, 5, 16}};

/// Of a text that begins like "3.5.16".
std::optional<Release> parse_release(const std::string& text);
std::string to_text(Release release);

/// The first good release of its series, if we know that series.
std::optional<Release> first_good_release(Release release);

}  // namespace tickgrid::etcd
