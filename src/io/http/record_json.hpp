// Ticks as JSON. Each function returns one line, without its newline.
#pragma once

#include <string>

#include "protocol/log.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// What any run of the scenario agrees on: `tick`, `totals`, `digest` and `cells`.
std::string tally_json(const Schema& schema, Tick tick, const Tally& tally);

/// A tick record. `more_members` is empty, or further members of the object, each after a comma.
std::string record_json(const Schema& schema, const TickRecord& record, std::string_view more_members = {});

}  // namespace tickgrid
