#include "http/pictures.hpp"

#include <fmt/format.h>

#include <cmath>

#include "grid/field_type.hpp"

#define STB_IMAGE_WRITE_IMPLEMENTATION
#define STBI_WRITE_NO_STDIO
#include <stb/stb_image_write.h>

namespace tickgrid::http {
namespace {

/// Red, green, blue and opacity, each from 0 to 1.
using Colour = std::array<double, 4>;
using Pixel = std::array<u8, 4>;

Response png_of(const void* pixels, int width, int height, int channels) {
  std::string png;
  const auto append = [](void* to, void* bytes, int size) {
    static_cast<std::string*>(to)->append(static_cast<const char*>(bytes), size);
  };
  if (stbi_write_png_to_func(append, &png, width, height, channels, pixels, 0) == 0) throw std::bad_alloc();
  return respond_with("image/png", std::move(png));
}

Colour colour_in(const Layer& layer, double value) {
  const auto above = std::ranges::upper_bound(layer.stops, value, {}, &Layer::Stop::value);
  if (above == layer.stops.begin() || std::isnan(value)) return {};
  const Layer::Stop& low = *std::prev(above);
  const bool blends = above != layer.stops.end() && low.label.empty();
  const double share = blends ? (value - low.value) / (above->value - low.value) : 0;
  Colour colour;
  for (int channel = 0; channel < 4; ++channel) {
    const auto of = [&](u32 rgba) { return (rgba >> (24 - 8 * channel) & 0xff) / 255.0; };
    colour[channel] = std::lerp(of(low.rgba), of(blends ? above->rgba : low.rgba), share);
  }
  return colour;
}

Colour over(Colour top, Colour bottom) {
  const double opacity = top[3] + bottom[3] * (1 - top[3]);
  if (opacity == 0) return {};
  const auto mix = [&](int channel) { return std::lerp(bottom[channel], top[channel], top[3] / opacity); };
  return {mix(0), mix(1), mix(2), opacity};
}

double value_in(const std::byte* row, const Schema& schema, std::string_view name) {
  row += sizeof(Point);
  for (const FieldLayout& field : schema.fields) {
    if (field.name == name) return grid::visit_type(field, [&]<class T>(T) { return double(read_value<T>(row)); });
    row += field.value_bytes;
  }
  return NAN;
}

std::vector<Pixel> paint_patches(const grid::Window& window, const Bytes& rows, std::span<const Layer> layers,
                                 const Schema& schema) {
  std::vector<Pixel> patches(window.columns() * window.rows());
  const std::size_t size = grid::row_bytes(schema);
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += size) {
    Colour colour{};
    for (const Layer& layer : layers) colour = over(colour_in(layer, value_in(row, schema, layer.field)), colour);
    const auto point = read_value<Point>(row);
    Pixel& patch =
        patches.at((point.y - window.box.y) / window.step * window.columns() + (point.x - window.box.x) / window.step);
    std::ranges::transform(colour, patch.begin(), [](double channel) { return u8(std::lround(channel * 255)); });
  }
  return patches;
}

}  // namespace

std::vector<Layer> layers_named(const Description& description, std::string_view name) {
  std::vector<Layer> layers;
  std::string known = "all";
  for (const Layer& layer : description.layers) {
    if (name == "all" ? layer.shown : layer.field == name) layers.push_back(layer);
    known += ", " + layer.field;
  }
  if (layers.empty()) throw Problem(404, fmt::format("the layer must be one of: {}", known));
  return layers;
}

Response map_tile_png(const MapTile& tile, std::span<const Layer> layers, const Schema& schema,
                      std::span<const Bytes> parts) {
  std::vector<Pixel> pixels(std::size_t{kMapTilePixels} * kMapTilePixels);
  if (const auto& window = tile.window()) {
    const std::vector<Pixel> patches = paint_patches(*window, grid::join_rows(parts, schema, *window), layers, schema);
    for (int row = 0; row < kMapTilePixels; ++row) {
      for (int column = 0; column < kMapTilePixels; ++column) {
        if (const auto patch = tile.patch_at(column, row)) pixels[row * kMapTilePixels + column] = patches[*patch];
      }
    }
  }
  return png_of(pixels.data(), kMapTilePixels, kMapTilePixels, sizeof(Pixel));
}

Response backdrop_png(const Backdrop& backdrop) {
  ensure(std::ssize(backdrop.rgb) == i64{3} * backdrop.width * backdrop.height, "a backdrop's size is not its pixels'");
  return png_of(backdrop.rgb.data(), backdrop.width, backdrop.height, 3);
}

}  // namespace tickgrid::http
