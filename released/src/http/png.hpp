#pragma once

#include <string>

namespace tickgrid::http {

/// `pixels` has a byte for each channel, row by row.
std::string png_of(const void* pixels, int width, int height, int channels);

}  // namespace tickgrid::http
