// Which machine has which seat, as far as one process knows.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "partition/seats.hpp"
#include "protocol/routing/messages.hpp"

namespace tickgrid::protocol::routing {

/// How often a guest that has no hub greets the coordinators.
inline constexpr Duration kIntroduceEvery = 2s;

struct Machine {
  u32 seat = 0;
  /// It has a coordinator or a gateway.
  bool is_central = false;
};

class SeatList {
 public:
  /// Names the machine that an address is on.
  using MachineOf = std::function<std::string(const Address&)>;

  explicit SeatList(MachineOf machine_of) : machine_of_(std::move(machine_of)) {}

  /// Returns whether it was new.
  bool add(const Seated& process);
  /// The machine of any process on a listed machine, or null.
  const Machine* find(const Address& address) const;

  bool has_hub_on(u32 seat) const { return hub_seats_.contains(seat); }
  const std::vector<Seated>& processes() const { return processes_; }
  std::size_t machines() const { return machines_.size(); }
  u32 last_seat() const { return last_seat_; }
  /// It does not depend on the order of the processes.
  u64 hash() const { return hash_; }
  const MachineOf& machine_of() const { return machine_of_; }

 private:
  MachineOf machine_of_;
  std::vector<Seated> processes_;
  std::unordered_set<Address> addresses_;
  std::unordered_map<std::string, Machine> machines_;
  std::unordered_set<u32> hub_seats_;
  u32 last_seat_ = 0;
  u64 hash_ = 0;
};

/// The cluster file's machines are known from the start. The others are guests, of which routers tell each other.
class Seating {
 public:
  Seating(Seated self, std::shared_ptr<const SeatList> listed, partition::SeatPlan plan);

  /// Returns whether it was a new guest.
  bool learn(const Seated& process);
  /// Counts the machines that are there together, since seats are never given out again. Returns whether the cluster
  /// has just turned out to be large.
  bool count(Instant now, const Greeting& greeting);
  const Machine* find(const Address& address) const;

  bool has_hub_on(u32 seat) const { return listed_->has_hub_on(seat) || guests_.has_hub_on(seat); }
  /// Whether there are too many machines for all to be linked. Once true, it stays so.
  bool is_large() const { return was_listed_large() || has_grown_large_; }
  bool was_listed_large() const { return listed_->machines() > plan_.most_fully_linked; }
  bool is_guest() const { return listed_->find(self_.address) == nullptr; }
  /// Central machines are also linked to each other, since they must be able to talk when no hub is up.
  u32 hops_between(const Machine& a, const Machine& b) const;
  u32 hops_to(const Machine& machine) const { return hops_between(own_, machine); }
  u32 most_links() const { return plan_.most_links(std::max(listed_->last_seat(), guests_.last_seat())); }

  const Seated& self() const { return self_; }
  const partition::SeatPlan& plan() const { return plan_; }
  const SeatList& listed() const { return *listed_; }
  const SeatList& guests() const { return guests_; }

 private:
  Seated self_;
  std::shared_ptr<const SeatList> listed_;
  partition::SeatPlan plan_;
  SeatList guests_;
  Machine own_;
  /// When each guest's seat was last heard from, while the cluster is small.
  std::unordered_map<u32, Instant> present_;
  bool has_grown_large_ = false;
};

}  // namespace tickgrid::protocol::routing
