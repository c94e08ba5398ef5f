#include "http/pictures.hpp"

#include <fmt/format.h>

#include <cmath>

#include "grid/field_type.hpp"
#include "http/png.hpp"

namespace tickgrid::http {
namespace {

/// Red, green, blue and opacity, each from 0 to 1.
using Colour = std::array<double, 4>;
using Pixel = std::array<u8, 4>;

Colour colour_in(const Layer& layer, double value) {
  const auto above = std::ranges::upper_bound(layer.stops, value, {}, &Layer::Stop::value);
  if (above == layer.stops.begin() || std::isnan(value)) return {};
  const Layer::Stop& low = *std::prev(above);
  const bool blends = above != layer.stops.end() && low.label.empty();
  const double share = blends ? (value - low.value) / (above->value - low.value) : 0;
  Colour colour;
  for (int channel = 0; channel < 4; ++channel) {
    const auto of = [&](u32 rgba) { return (rgba >> (24 - 8 * channel) & 0xff) / 255.0; };
    colour[channel] = blend(of(low.rgba), of(blends ? above->rgba : low.rgba), share);
  }
  return colour;
}

Colour over(Colour top, Colour bottom) {
  if (top[3] == 0) return bottom;
  const double opacity = top[3] + bottom[3] * (1 - top[3]);
  const auto mix = [&](int channel) { return blend(bottom[channel], top[channel], top[3] / opacity); };
  return {mix(0), mix(1), mix(2), opacity};
}

/// A layer, and where its field is in a row.
struct Column {
  const Layer* layer;
  const FieldLayout* field;
  std::size_t offset;

  Colour colour_of(const std::byte* row) const {
    return colour_in(*layer, grid::visit_type(*field, [&]<class T>(T) { return double(read_value<T>(row + offset)); }));
  }
};

std::vector<Column> columns_of(std::span<const Layer> layers, const Schema& schema) {
  std::vector<Column> columns;
  for (const Layer& layer : layers) {
    std::size_t offset = sizeof(Point);
    for (const FieldLayout& field : schema.fields) {
      if (field.name == layer.field) columns.push_back({&layer, &field, offset});
      offset += field.value_bytes;
    }
  }
  return columns;
}

std::vector<Pixel> paint_patches(const grid::Window& window, const Bytes& rows, std::span<const Layer> layers,
                                 const Schema& schema) {
  const u64 across = window.columns();
  std::vector<Pixel> patches(across * window.rows());
  const std::vector<Column> columns = columns_of(layers, schema);
  const std::size_t size = grid::row_bytes(schema);
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += size) {
    Colour colour{};
    for (const Column& column : columns) colour = over(column.colour_of(row), colour);
    const auto point = read_value<Point>(row);
    Pixel& patch = patches.at((point.y - window.box.y) / window.step * across + (point.x - window.box.x) / window.step);
    std::ranges::transform(colour, patch.begin(), [](double channel) { return u8((int(channel * 510) + 1) / 2); });
  }
  return patches;
}

Response png_of_tile(const std::vector<Pixel>& pixels) {
  return respond_with("image/png", png_of(pixels.data(), kMapTilePixels, kMapTilePixels, sizeof(Pixel)));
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
  constexpr std::size_t kPixels = std::size_t{kMapTilePixels} * kMapTilePixels;
  const std::optional<grid::Window>& window = tile.window();
  const Bytes rows = window ? grid::join_rows(parts, schema, *window) : Bytes();
  if (!window || rows.empty()) {
    static const Response blank = png_of_tile(std::vector<Pixel>(kPixels));
    return blank;
  }
  const std::vector<Pixel> patches = paint_patches(*window, rows, layers, schema);
  std::vector<Pixel> pixels(kPixels);
  for (int row = 0; row < kMapTilePixels; ++row) {
    for (int column = 0; column < kMapTilePixels; ++column) {
      if (const auto patch = tile.patch_at(column, row)) pixels[row * kMapTilePixels + column] = patches[*patch];
    }
  }
  return png_of_tile(pixels);
}

Response backdrop_png(const Backdrop& backdrop) {
  ensure(std::ssize(backdrop.rgb) == i64{3} * backdrop.width * backdrop.height, "a backdrop's size is not its pixels'");
  return respond_with("image/png", png_of(backdrop.rgb.data(), backdrop.width, backdrop.height, 3));
}

}  // namespace tickgrid::http
