// A window's cells as a client gets them: sorted by y, then x.
#pragma once

#include "http/exchange.hpp"
#include "protocol/gateway/client.hpp"

namespace tickgrid::http {

/// NumPy's name for the type: "uint16", "float32".
std::string type_name(const FieldLayout& field);

Response cells_as_json(const Schema& schema, const grid::Window& window, const gateway::Cells& cells);

/// A one-dimensional structured array, whose fields are the columns.
Response cells_as_npy(const Schema& schema, const grid::Window& window, const gateway::Cells& cells);

}  // namespace tickgrid::http
