#include "base/running_hash.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickgrid {

struct RunningHash::State {
  XXH3_state_t xxh3;
  u64 bytes;
};

RunningHash::RunningHash() : state_(std::make_unique<State>()) { reset(); }

RunningHash::~RunningHash() = default;

void RunningHash::reset() {
  XXH3_64bits_reset(&state_->xxh3);
  state_->bytes = 0;
}

void RunningHash::add(std::string_view part) {
  XXH3_64bits_update(&state_->xxh3, part.data(), part.size());
  state_->bytes += part.size();
}

u64 RunningHash::value() const { return XXH3_64bits_digest(&state_->xxh3); }

u64 RunningHash::bytes() const { return state_->bytes; }

}  // namespace tickgrid
