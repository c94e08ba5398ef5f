#pragma once

#include "protocol/coordinator/sealer.hpp"

namespace tickgrid {

/// Tells workers and gateways what is in the log. Broadcasts are sent once; whoever misses one shows it in its next
/// beat, and is sent what it lacks.
class Herald {
 public:
  Herald(const LeaderContext& context, const Publisher& publisher, const Sealer& sealer)
      : context_(context), publisher_(publisher), sealer_(sealer) {}

  /// Every worker learns who leads.
  void introduce(Instant now);
  /// Sends the log's last entry to the workers.
  void announce(Instant now);
  void answer(Instant now, const WorkerBeat& beat);

  void hear(const Address& gateway, const GatewayBeat& beat);
  void publish(const Published& published);
  /// Sends each gateway whatever it has not been sent yet.
  void feed(const Status& status);
  /// Whether a new gateway waits for proof that this process still leads.
  bool needs_write() const;

 private:
  struct Reader {
    Incarnation incarnation{};
    /// It is fed once this write has been confirmed.
    u64 after_write = 0;
    LogIndex sent{};
    std::optional<Status> status;
  };

  /// With all that a worker at `known` lacks.
  Bulletin bulletin_after(Instant now, LogIndex known);
  bool needs_image(LogIndex known) const;

  const LeaderContext& context_;
  const Publisher& publisher_;
  const Sealer& sealer_;
  std::map<Address, Reader> readers_;
  /// The last image, encoded. It may be large, and many workers may need it at once.
  Bytes image_;
  LogPosition image_position_;
};

}  // namespace tickgrid
