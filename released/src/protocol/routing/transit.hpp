#pragma once

#include <atomic>

#include "protocol/routing/contacts.hpp"

namespace tickgrid::protocol::routing {

/// The most that a hub's links hold for others. Bulk bytes may take only half of it.
inline constexpr u64 kMostTransitBytes = 8 * MiB;

/// A hub's work: it passes on the parcels of others at once, or drops them. It keeps no copy, since their senders do.
class Transit {
 public:
  Transit(const Seating& seating, const Contacts& contacts, std::vector<Send>& sends)
      : seating_(seating), contacts_(contacts), sends_(sends) {}

  void pass_on(Instant now, Parcel parcel);

  u64 passed_bytes() const { return passed_bytes_; }
  u64 dropped() const { return dropped_; }

 private:
  bool is_one_probe_too_many(Instant now, const Parcel& parcel, const Address& next);
  Address next_hop(Instant now, Parcel& parcel) const;
  Bytes count_while_held(const Bytes& body, u64 bytes);

  const Seating& seating_;
  const Contacts& contacts_;
  std::vector<Send>& sends_;
  std::shared_ptr<std::atomic<u64>> held_bytes_ = std::make_shared<std::atomic<u64>>(0);
  u64 passed_bytes_ = 0;
  u64 dropped_ = 0;
  /// The workers to which it has just passed a probe.
  std::map<Address, Instant> probed_at_;
  /// The hub to which it has just passed one.
  struct {
    Address address;
    Instant until = Instant::min();
  } probed_hub_;
};

/// Where a parcel that has only acknowledgements goes next. That hub is taken off its list.
Address step_back(Parcel& acks);

}  // namespace tickgrid::protocol::routing
