// What a transcript says of each message, request and answer: only what a reader needs to follow the protocol. Hashes,
// sizes, durations and positions in the log are left out, so that unrelated changes do not disturb the transcripts.
#pragma once

#include "grid/batch.hpp"
#include "line.hpp"
#include "protocol/gateway/gateway.hpp"

namespace tickgrid::transcript {

/// Every capitalised word that a line can have.
const Words& kinds();

/// Each of these gives lines that start with their kind. The caller puts the sender and the receiver in front.
Line word(const Message& message, std::string_view sender, const grid::BatchFormat& format);
/// A line for each change that the transaction appends to the log, or one line if it appends none.
std::vector<Line> word(const Transaction& transaction);
Line word(const TransactionResult& result);
Line word(const DiskRequest& request);
Line word(const Job& job);
Line word(const LinkBroken& broken);

Line word(const gateway::Request& request);
Line word(const gateway::Result& result);
Line word(const gateway::Publication& publication);
Line word(const gateway::Overview& overview);

}  // namespace tickgrid::transcript
