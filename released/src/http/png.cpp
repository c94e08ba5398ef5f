// stb writes the file, and libdeflate compresses for it. journal/map-tiles.md has the figures behind the settings.
#include "http/png.hpp"

#include <libdeflate.h>

#include <cstdlib>
#include <memory>
#include <mutex>

namespace {

constexpr int kLevel = 1;
/// Each pixel less the one on its left. Left to itself, stb tries all five filters on every row.
constexpr int kFilter = 1;

/// stb frees the result. It is null if memory is short.
unsigned char* compress(const unsigned char* bytes, int size, int* packed_size, int /*level*/) {
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(kLevel), libdeflate_free_compressor);
  if (!compressor) return nullptr;
  const std::size_t room = libdeflate_zlib_compress_bound(compressor.get(), size);
  auto* const packed = static_cast<unsigned char*>(std::malloc(room));
  if (packed != nullptr) *packed_size = int(libdeflate_zlib_compress(compressor.get(), bytes, size, packed, room));
  return packed;
}

}  // namespace

#define STB_IMAGE_WRITE_IMPLEMENTATION
#define STBI_WRITE_NO_STDIO
#define STBIW_ZLIB_COMPRESS compress
#include <stb/stb_image_write.h>

namespace tickgrid::http {

std::string png_of(const void* pixels, int width, int height, int channels) {
  static std::once_flag configured;
  std::call_once(configured, [] { stbi_write_force_png_filter = kFilter; });
  std::string png;
  const auto append = [](void* to, void* bytes, int size) {
    static_cast<std::string*>(to)->append(static_cast<const char*>(bytes), size);
  };
  if (stbi_write_png_to_func(append, &png, width, height, channels, pixels, 0) == 0) throw std::bad_alloc();
  return png;
}

}  // namespace tickgrid::http
