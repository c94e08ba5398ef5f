// How long uploads and fetches wait for a store. Each of these is a multiple of one timeout.
#pragma once

#include <algorithm>

#include "protocol/machine.hpp"

namespace tickgrid {

/// A store that owes an answer for this long is asked again, or another is asked. Answers travel on the store's own
/// link, which can break without a word to the asker.
inline constexpr Duration kStoreTimeout = 1s;
/// The pause before a store is asked again after a refusal or a broken link.
inline constexpr Duration kStoreRetryDelay = kStoreTimeout / 5;
/// How long after a chunk counts its uploader leaves the remaining copies to the stores' own repair.
inline constexpr Duration kLeaveToRepairAfter = 2 * kStoreTimeout;
/// After this long without a word, either end of a transfer takes the other to be out of reach.
inline constexpr Duration kUnreachableAfter = 4 * kStoreTimeout;

/// The timeout grows with each expiry in a row, so that a store which is only slow gets fewer repeats, not more.
inline Duration store_timeout(u32 expiries) { return std::min(kStoreTimeout * (1 + expiries / 2), kUnreachableAfter); }

}  // namespace tickgrid
