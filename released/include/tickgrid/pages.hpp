// Large data that never changes, such as a landscape. A program turns the user's files into numbered pages, once and
// outside the workers, and each worker is sent only the pages that its tiles need.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tickgrid/settings.hpp"

namespace tickgrid {

using PageNumber = std::uint32_t;

inline constexpr std::size_t kMaxPageBytes = 64 * 1024;

/// A Python program, which is run in the scenario's folder unless its output is already known.
///
/// It writes records to descriptor 3, each a 32-bit little-endian length and that many bytes: the sources, the facts,
/// the attachment, then page 0, page 1 and so on. What it prints is shown to the user. To refuse the files it exits
/// with 2, and its last line is "KEY: MEND", with a key of the model's table.
///
/// The sources are the paths of all the files that it has read, each followed by a zero byte. It is run again when one
/// of them changes, or a file beside one with the same stem. If one is not a local file, it is run every time.
struct Import {
  std::string_view program;
  std::vector<std::string> arguments;
};

/// The small part of an import's output, which every process has.
struct Imported {
  Settings facts;  ///< read from JSON
  std::string attachment;
};

class Pages {
 public:
  virtual ~Pages() = default;

  /// A page that the model's pages() names for the tile that is being stepped. It stays valid during that step.
  virtual std::span<const std::byte> page(PageNumber number) const = 0;
};

}  // namespace tickgrid
