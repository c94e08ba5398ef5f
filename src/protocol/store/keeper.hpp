#pragma once

#include "protocol/store/intake.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::store {

/// Makes the shelf hold what the leader's Keep lists: it fetches what is missing or damaged, and prunes what is dead.
class Keeper {
 public:
  Keeper(const StoreLocation& self, Shelf& shelf, const Intake& intake, Effects& effects);

  void follow(Instant now, Keep keep);
  /// Compares the shelf with the Keep. It is called on each beat.
  void review(Instant now);
  /// Returns when to be called next.
  Instant advance(Instant now);

  LogIndex version() const { return keep_.version; }
  u64 inspection() const { return keep_.inspection; }
  std::vector<Shortfall> shortfalls() const;

  /// A part from a store answers the fetcher. Any other is an upload.
  bool is_store(const Address& address) const;
  Fetcher& fetcher() { return fetcher_; }

 private:
  struct Gap {
    u64 hash = 0;
    Instant since;
    bool fetching = false;
  };

  bool is_dead(const ChunkKey& key) const;
  void fetch(const ChunkRef& ref);

  StoreId self_;
  Shelf& shelf_;
  const Intake& intake_;
  Effects& effects_;
  Keep keep_;
  std::map<ChunkName, Gap> gaps_;
  Fetcher fetcher_;
};

}  // namespace tickgrid::store
