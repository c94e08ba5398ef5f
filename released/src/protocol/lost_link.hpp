#pragma once

#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// The RebuildProgress::failure by which the leader knows what path its next plan must avoid.
inline std::string lost_link_to(const Address& peer) { return "has lost its link to " + peer; }

}  // namespace tickgrid::protocol
