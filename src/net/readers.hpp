#pragma once

#include "base/basics.hpp"

namespace tickgrid::net {

/// Who may read a page of metrics. The owner's rights are root's too.
enum class Readers : u8 { anybody, owner };

}  // namespace tickgrid::net
