// Ticks as JSON. Each function returns one line, without its newline.
#pragma once

#include <string>

#include "protocol/log/log.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::http {

/// What any run of the scenario agrees on: `tick`, `totals`, `digest` and `cells`.
std::string summary_json(const Schema& schema, Tick tick, const grid::TickSummary& summary);

/// A tick record. `more_members` is empty, or further members of the object, each after a comma.
std::string record_json(const Schema& schema, const protocol::TickRecord& record, std::string_view more_members = {});

}  // namespace tickgrid::http
