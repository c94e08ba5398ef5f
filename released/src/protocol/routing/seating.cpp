#include "protocol/routing/seating.hpp"

#include "base/hash.hpp"

namespace tickgrid::protocol::routing {

bool SeatList::add(const Seated& process) {
  if (!addresses_.insert(process.address).second) return false;
  processes_.push_back(process);
  Machine& machine = machines_.try_emplace(machine_of_(process.address), Machine{process.seat}).first->second;
  machine.is_central |= process.kind == Seated::Kind::central;
  if (process.is_hub()) hub_seats_.insert(process.seat);
  last_seat_ = std::max(last_seat_, process.seat);
  hash_ += hash_text(process.address);
  return true;
}

const Machine* SeatList::find(const Address& address) const {
  const auto found = machines_.find(machine_of_(address));
  return found != machines_.end() ? &found->second : nullptr;
}

Seating::Seating(Seated self, std::shared_ptr<const SeatList> listed, partition::SeatPlan plan)
    : self_(std::move(self)), listed_(std::move(listed)), plan_(plan), guests_(listed_->machine_of()) {
  learn(self_);
  own_ = *find(self_.address);
}

bool Seating::learn(const Seated& process) { return listed_->find(process.address) == nullptr && guests_.add(process); }

bool Seating::count(Instant now, const Greeting& greeting) {
  if (is_large()) return false;
  if (greeting.sender.seat >= listed_->machines()) present_[greeting.sender.seat] = now;
  std::erase_if(present_, [&](const auto& guest) { return now - guest.second > 3 * kIntroduceEvery; });
  return has_grown_large_ = greeting.is_large || listed_->machines() + present_.size() > plan_.most_fully_linked;
}

const Machine* Seating::find(const Address& address) const {
  const Machine* listed = listed_->find(address);
  return listed != nullptr ? listed : guests_.find(address);
}

u32 Seating::hops_between(const Machine& a, const Machine& b) const {
  const u32 hops = plan_.hops_between(a.seat, b.seat);
  return a.is_central && b.is_central ? std::min(hops, 1U) : hops;
}

}  // namespace tickgrid::protocol::routing
