#pragma once

#include <memory>

#include "protocol/machine.hpp"

namespace tickgrid {

/// Reads chunks from the nearest store that has a sound copy, a few at a time, and never gives up.
class Fetcher {
 public:
  enum class Urgency : u8 {
    urgent,      ///< nothing else is happening until they arrive
    background,  ///< within the budget for bulk bytes
  };

  struct Fetched {
    ChunkName name;
    Bytes bytes;  ///< checked against the reference's size and hash
  };

  Fetcher(std::string machine, Urgency urgency);
  ~Fetcher();

  /// Asking again for a chunk that is on its way updates where its stores are.
  void want(const ChunkRef& ref, std::span<const StoreLocation> stores);
  void cancel_all();

  void handle(Instant now, const ChunkPart& part);
  void handle(Instant now, const ChunkMissing& missing);
  void handle(Instant now, const LinkBroken& broken);
  /// Returns when to be called next.
  Instant advance(Instant now, Effects& effects);

  std::vector<Fetched> take_fetched();
  /// Whether any wanted chunk has not been taken yet.
  bool busy() const;
  /// The wanted chunks of which every one of their stores has said that it has no sound copy.
  std::vector<ChunkName> lost() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickgrid
