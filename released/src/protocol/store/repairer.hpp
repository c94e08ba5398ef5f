#pragma once

#include "protocol/store/upload_receiver.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::protocol::store {

/// Makes the store hold what the leader's ChunkAssignment lists. It fetches the chunks that are missing or damaged, and
/// removes those that are no longer needed.
class Repairer {
 public:
  Repairer(const StoreLocation& self, ChunkFiles& chunks, const UploadReceiver& uploads, Effects& effects);

  void follow(Instant now, ChunkAssignment assignment);
  /// Compares the chunk files with the assignment. It is called on each heartbeat.
  void review(Instant now);
  /// Returns when to be called next.
  Instant advance(Instant now);

  LogIndex version() const { return assignment_.version; }
  u64 inspection() const { return assignment_.inspection; }
  std::vector<Shortfall> shortfalls() const;
  /// A few of the chunks whose files are neither assigned nor dead. Each review goes on to the next ones.
  const std::vector<ChunkName>& unassigned() const { return unassigned_; }

  /// A ChunkPart from another store is a reply to the fetcher. One from any other process is an upload.
  bool is_store(const Address& address) const;
  Fetcher& fetcher() { return fetcher_; }

 private:
  struct Gap {
    u64 hash = 0;
    Instant since;  ///< when it was found, or when an upload of the same checkpoint last arrived
    bool fetching = false;
  };

  bool is_dead(const ChunkKey& key) const;
  void prune();
  void fetch(const ChunkRef& ref);

  StoreId self_;
  ChunkFiles& chunks_;
  const UploadReceiver& uploads_;
  Effects& effects_;
  ChunkAssignment assignment_;
  std::map<ChunkName, Gap> gaps_;
  std::vector<ChunkName> unassigned_;
  /// The checkpoints and their writers whose uploads are too slow to wait for.
  std::set<std::pair<LogIndex, WorkerId>> crawling_;
  Fetcher fetcher_;
};

}  // namespace tickgrid::protocol::store
