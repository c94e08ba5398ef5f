// What the gateway serves as PNG.
#pragma once

#include "http/exchange.hpp"
#include "http/map_tile.hpp"

namespace tickgrid::http {

/// The layer of one field, or for "all" those that are shown by default. Throws a Problem if there is none.
std::vector<Layer> layers_named(const Description& description, std::string_view name);

/// `parts` are the owners' rows of the tile's window.
Response map_tile_png(const MapTile& tile, std::span<const Layer> layers, const Schema& schema,
                      std::span<const Bytes> parts);

Response backdrop_png(const Backdrop& backdrop);

}  // namespace tickgrid::http
