#pragma once

#include "protocol/messages.hpp"

namespace tickgrid::sim {

using namespace protocol;

/// For transcripts: a value's type and members, as in `Receipt{1 17 3}`. Long lists are cut short.
std::string describe(const protocol::Message& message);
/// Empty unless it is a router's own message.
std::string describe_routing(protocol::Message message);
std::string describe(const Entry& entry);

}  // namespace tickgrid::sim
