#pragma once

#include <atomic>

#include "protocol/memory/margins.hpp"
#include "protocol/roles.hpp"
#include "protocol/tick_clock.hpp"
#include "protocol/tree.hpp"
#include "protocol/uplink.hpp"

namespace tickgrid::protocol {

/// A connection from this worker: its peer and its lane.
using PeerLink = std::pair<Address, Lane>;

/// What a worker knows across generations, and all its parts may read.
struct WorkerContext {
  WorkerOptions options;
  /// The model without any live input.
  std::shared_ptr<const Kernel> kernel;

  Term term{};
  Address leader;
  Uplink uplink{options.coordinators};
  LogPosition position;
  Schedule schedule;
  std::vector<Address> gateways;
  /// Its entry in the roster, for as long as it has a tick loop.
  Member replica;

  bool paced = false;
  TickClock clock;
  /// How long before a tick is due it may be stepped.
  Duration lead{};
  Tick sample_every = 1;
  std::vector<std::string> slow_links;  ///< see Bulletin
  /// Set if it is to keep what a lost shard could be rebuilt from.
  std::optional<Tick> saved_tick;
  /// Of the frames that it has passed on, and that its links still hold.
  std::shared_ptr<std::atomic<u64>> relayed_bytes = std::make_shared<std::atomic<u64>>(0);

  WorkerId id() const { return options.self.id; }
  ShardId shard() const { return replica.shard; }
  u32 threads() const { return options.self.threads; }
  /// The part of its memory that is for imported pages.
  u64 page_bytes() const { return kernel->imported ? options.memory_bytes / kPageCacheDivisor : 0; }

  /// The other replica of its shard, or null.
  const Member* partner() const {
    const ReplicaSet* replicas = schedule.replicas_with(id());
    return replicas != nullptr ? replicas->partner_of(id()) : nullptr;
  }

  TreePlace place_in_tree(const Layout& layout, ShardId of) const {
    return protocol::place_in_tree(*layout.shards, of, options.forwarding.ids_per_machine);
  }

  bool has_slow_link(const std::string& machine) const { return std::ranges::count(slow_links, machine) > 0; }

  /// This very process in the layout's roster, or null.
  const Member* member_in(const Layout& layout) const {
    const Member* member = find_member(*layout.roster, id());
    return member != nullptr && member->incarnation == options.self.incarnation ? member : nullptr;
  }
};

}  // namespace tickgrid::protocol
