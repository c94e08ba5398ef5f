#pragma once

#include <array>
#include <atomic>

#include "base/hash.hpp"

namespace tickgrid::http {

/// The keys of recent large inputs that have been sent to the leader whole, for a rehearsal. The leader remembers the
/// verdict, so a retry need not send it all again, which a slow link would never carry in time.
class RehearsedKeys {
 public:
  /// Returns whether the key is new, as an empty one always is. Any thread may call it.
  bool insert(std::string_view key) {
    const u64 hash = hash_text(key);
    return key.empty() || hashes_[hash % hashes_.size()].exchange(hash) != hash;
  }

 private:
  std::array<std::atomic<u64>, 256> hashes_{};
};

}  // namespace tickgrid::http
