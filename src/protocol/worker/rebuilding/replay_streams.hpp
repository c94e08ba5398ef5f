#pragma once

#include <map>
#include <set>

#include "grid/messages/batch.hpp"
#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// Puts a part together from copies of some runs of batches.
class PartBuilder {
 public:
  void add(Tick tick, u32 group, const grid::WeighedBatches& batches);
  /// Moves what has been added into the part.
  ReplayPart finish(ReplayPart part);

 private:
  std::vector<ReplayPart::Piece> pieces_;
  Buffer body_;
};

/// Both ends of a worker's streams in one attempt at a rebuild.
///
/// A link to a process that has restarted is found broken only when it is next used. So the first parts are kept for a
/// moment, and can be sent once more. Nothing is repeated on the tick lane, where a late worker's frames would wait.
class ReplayStreams {
 public:
  using Stream = ReplayPart::Stream;

  ReplayStreams(RebuildId id, Address self, Effects& effects) : id_(id), self_(std::move(self)), effects_(effects) {}

  /// Numbers the part and sends it, or takes it in at once if it is for this worker.
  void send(const Address& to, ReplayPart part);
  /// The same, for a part that has only these batches.
  void send(const Address& to, Stream stream, u32 sender, Tick tick, u32 group, grid::WeighedBatches batches);
  bool has_used(const LinkBroken& link) const { return links_.contains({link.peer, link.lane}); }
  /// All parts on the links that it has not used yet are kept, until they exceed this.
  void keep_first_parts(u64 most_bytes) { keepable_bytes_ = most_bytes; }
  void forget_first_parts();
  /// Makes up for what the link may have lost. Returns false if it cannot, or if the link has broken before.
  bool survive(const LinkBroken& link);

  /// A part that is out of turn is dropped. Its sender hears of the break, and sends it again or fails the attempt.
  void add(const ReplayPart& part);
  /// Whether the stream has brought all that it has for the tick.
  bool has(Stream stream, u32 sender, Tick tick) const { return through(stream, sender) >= tick; }
  /// The last tick for which it has. Nothing until a part has come.
  std::optional<Tick> through(Stream stream, u32 sender) const;
  /// What the logs and the exchange have brought a group for the tick, since the last call.
  std::vector<grid::WeighedBatches> take_input(Tick tick, u32 group) { return take({false, tick, group}); }
  /// Likewise, what the crew has sent this worker's own shard in a group's place.
  std::vector<grid::WeighedBatches> take_output(Tick tick, u32 group) { return take({true, tick, group}); }
  u64 held_bytes() const { return held_bytes_; }
  void discard_held();

 private:
  struct Incoming {
    u64 parts = 0;
    Tick through = std::numeric_limits<Tick>::min();
  };

  /// Whether it is an output, its tick and its group.
  using Key = std::tuple<bool, Tick, u32>;

  std::vector<grid::WeighedBatches> take(const Key& key);

  RebuildId id_;
  Address self_;
  Effects& effects_;
  std::map<std::pair<Address, Stream>, u64> sent_parts_;
  std::set<PeerLink> links_;
  std::map<PeerLink, std::vector<ReplayPart>> first_parts_;
  u64 keepable_bytes_ = 0;
  std::map<std::pair<Stream, u32>, Incoming> incoming_;
  std::map<Key, std::vector<grid::WeighedBatches>> held_;
  u64 held_bytes_ = 0;
};

}  // namespace tickgrid::protocol
