// Batches whose cell messages are without the unused bits of their places. A message of one word then takes 6.25 bytes
// in place of 8. That is worth a copy where the bytes are carried twice, and a copy is made anyway.
#pragma once

#include <string>

#include "grid/batch.hpp"

namespace tickgrid::grid {

/// The tight forms of several runs of batches may follow each other.
void append_tight(const BatchFormat& format, std::span<const std::byte> batches, std::string& tight);

/// The batches again. Throws a Violation if the bytes are cut short.
Bytes loosen(const BatchFormat& format, std::string_view tight);

}  // namespace tickgrid::grid
