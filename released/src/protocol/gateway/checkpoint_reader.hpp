#pragma once

#include <list>

#include "protocol/gateway/client.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::protocol::gateway {

/// Passes checkpoints from the stores to clients. No worker has a part in that, and the bytes yield to other traffic.
///
/// A run replaces its checkpoint every few seconds, and a copy may take minutes. So one that is being read is pinned:
/// the gateway names it in its heartbeats, and the leader has the stores keep its files.
class CheckpointReader {
 public:
  explicit CheckpointReader(std::string machine) : fetcher_(std::move(machine), Fetcher::Urgency::background) {}

  /// Pins the latest checkpoint at or before the tick, if there is one.
  std::optional<Manifest> pin(Instant now, const RunMetadata& metadata, Tick tick);
  std::vector<LogIndex> pinned() const;

  void ask(Instant now, RequestId request, const ChunkName& name, const RunMetadata& metadata, Answers& answers);
  Instant advance(Instant now, Effects& effects, Answers& answers);

  Fetcher& fetcher() { return fetcher_; }

 private:
  struct Pin {
    Manifest manifest;
    Instant used_at;
    /// The chunks that clients are still being sent.
    std::vector<std::weak_ptr<const Bytes>> unread;
  };
  struct Waiters {
    std::vector<RequestId> requests;
    Instant deadline;
  };

  /// Those of the log come first, since it knows where their chunks are now.
  std::vector<const Manifest*> readable(const RunMetadata& metadata) const;
  void renew(Instant now, const Manifest& manifest);
  /// The checkpoint is in use for as long as anybody holds the result.
  Bytes lend(const ChunkName& name, Bytes bytes);
  void answer(const ChunkName& name, Result result, Answers& answers);

  Fetcher fetcher_;
  /// The one that was used last is first.
  std::list<Pin> pins_;
  std::map<ChunkName, Waiters> waiters_;
};

}  // namespace tickgrid::protocol::gateway
