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

/// A Python program, which is run in the scenario's folder unless its output is in the cache.
///
/// It writes records to descriptor 3, each a 32-bit little-endian length and that many bytes: the sources, the facts,
/// the attachment, then page 0, page 1 and so on. The facts are JSON and the attachment is any bytes; the model
/// gets both as `Imported`. What the program prints is shown to the user, also when its output comes from the cache.
/// To refuse the files, it exits with status 2 after printing "KEY: FIX", where KEY is a key of the model's table.
///
/// The sources are the paths of all the files that it has read, each followed by a zero byte. The program is run
/// again when a source changes, or a sidecar file with the same stem does. If a source is not a local file, the program
/// is run every time.
struct Import {
  /// The program's source text, not the path of a file. It is run as `python3 -I -c PROGRAM ARGUMENTS...`.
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
