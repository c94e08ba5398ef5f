#pragma once

#include "tickgrid/extras.hpp"

namespace tickgrid::http {

std::string places_json(std::span<const NamedPlace> places);
std::string history_json(const NamedPlace& place, const PlaceHistory& history);

}  // namespace tickgrid::http
