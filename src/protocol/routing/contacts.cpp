#include "protocol/routing/contacts.hpp"

#include <set>

#include "base/hash.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol::routing {
namespace {

using Kind = Seated::Kind;

/// A handshake takes each end about a millisecond, so a hundred at once would make a tick late.
constexpr Duration kBetweenGreetings = 6ms;
/// Some networks forget a pair of machines that has been silent for half a minute.
constexpr Duration kGreetEvery = 12s;
constexpr Duration kStaysUpFor = 25s;
constexpr Duration kInUseFor = kLinkSilenceTimeout;
constexpr Duration kFirstRetry = 100ms;
/// The pause after sending the list of guests, for each guest in it.
constexpr Duration kPausePerGuest = 100us;
constexpr std::size_t kToldOfNews = 4;
/// A process that lacks most of its links stops waiting for them once none has come up for this long.
constexpr Duration kSettleAfter = 10s;
constexpr Duration kShortcutLasts = 20s;
/// A shortcut that is asked for when a move is sealed has been used by then.
constexpr Duration kShortcutIdleAfter = 3s;
/// What was on its way at a farewell has been acknowledged by then.
constexpr Duration kPartingLasts = 1s;
/// Kept free for etcd, introducers and the like.
constexpr u32 kSpareLinks = 8;
/// If fewer of a machine's links by seat come up, its cluster has shrunk to a size at which all may be linked.
constexpr std::size_t kFewLinks = 8;
constexpr Duration kTimeForLinks = 5s;
constexpr u32 kMostLinksOfLastResort = 48;

}  // namespace

Contacts::Contacts(Seating& seating, std::vector<Address> introducers, std::vector<Send>& sends)
    : seating_(seating), introducers_(std::move(introducers)), sends_(sends), has_settled_(!seating.is_large()) {
  // The others are greeted by guests, or know enough hubs from the cluster file.
  const bool needs_them = seating.is_guest() || seating.self().kind == Kind::other;
  if (!needs_them || seating.was_listed_large()) introducers_.clear();
  want_links();
}

void Contacts::want_links() {
  if (!seating_.is_large()) return;
  std::set<u32> seats;
  for (const SeatList* list : {&seating_.listed(), &seating_.guests()}) {
    for (const Seated& process : list->processes()) {
      const bool is_central = process.kind == Kind::central;
      if (process.kind == Kind::other || seating_.hops_to({process.seat, is_central}) != 1) continue;
      Contact& contact = contacts_.try_emplace(process.address, Contact{*list->find(process.address)}).first->second;
      contact.kind = process.kind;
      contact.carries_frames = process.kind == Kind::first_worker && seating_.self().kind == Kind::first_worker;
      contact.wanted_until = contact.kept_until = kNever;
      seats.insert(process.seat);
    }
  }
  wanted_machines_ = seats.size();
  next_at_ = Instant::min();
}

/// The greetings for its own group, and the next few others, are brought forward. They show that the lists of guests
/// differ, and the lists follow. Gossip alone would miss a process now and then, but it does not miss a whole group.
void Contacts::spread_news(Instant now) {
  const partition::SeatPlan& plan = seating_.plan();
  std::vector<Contact*> up;
  for (auto& [peer, contact] : contacts_) {
    if (now >= contact.up_until || contact.wanted_until != kNever) continue;
    const bool is_close = plan.group_of(contact.machine.seat) == plan.group_of(seating_.self().seat);
    if (is_close && contact.kind == seating_.self().kind) {
      contact.greet_at = std::min(contact.greet_at, now);
    } else {
      up.push_back(&contact);
    }
  }
  std::ranges::stable_sort(up, {}, &Contact::greet_at);
  up.resize(std::min(up.size(), kToldOfNews));
  for (Contact* contact : up) contact->greet_at = std::min(contact->greet_at, now);
}

bool Contacts::learn(Instant now, const Seated& process) {
  if (!seating_.learn(process)) return false;
  learnt_at_ = now;
  return true;
}

void Contacts::handle(Instant now, Greeting greeting) {
  bool has_news = learn(now, greeting.sender);
  for (const Seated& guest : greeting.guests) has_news |= learn(now, guest);
  const bool has_grown = seating_.count(now, greeting);
  // A process that has only just begun has no links to go on with.
  if (has_grown) old_links_until_ = now + std::min(now - began_at_.value_or(now), kTimeForLinks);
  if (has_news || has_grown) {
    want_links();
    spread_news(now);
  }
  if (seating_.is_large()) note(now, greeting);
  if (!greeting.wants_answer) return;

  const bool lists_differ = greeting.guests_hash != seating_.guests().hash();
  // A peer that doubts the link needs this answer. Only if the link is down at this end too is its own needed.
  const auto known = contacts_.find(greeting.sender.address);
  const bool is_up = greeting.hears_you || (known != contacts_.end() && now < known->second.up_until);
  Greeting answer{.lane = greeting.lane,
                  .is_answer = true,
                  .wants_answer = !greeting.is_answer && (!is_up || lists_differ),
                  .hears_you = true};
  if (lists_differ && (now >= next_list_at_ || seating_.self().kind == Kind::central)) {
    answer.guests = seating_.guests().processes();
    next_list_at_ = now + kPausePerGuest * std::ssize(answer.guests);
  }
  send(now, greeting.sender.address, std::move(answer));
}

void Contacts::note(Instant now, Greeting& greeting) {
  const Address& peer = greeting.sender.address;
  const Machine& machine = *seating_.find(peer);
  if (seating_.hops_to(machine) == 0) return;
  Contact& contact = contacts_.try_emplace(peer, Contact{.machine = machine, .used_at = now}).first->second;
  if (greeting.is_farewell && is_shortcut(contact)) return part_from(now, contact);
  contact.is_parting = false;
  contact.guests_hash = greeting.guests_hash;
  contact.missing_seats = std::move(greeting.missing_seats);
  contact.kept_until = std::max(contact.kept_until, now + kStaysUpFor);
  if (!greeting.hears_you) return;
  // A link by seat counts only once, since probes for a dead peer can put it in doubt without end.
  if (contact.up_until == Instant::min() && contact.wanted_until == kNever) last_came_up_at_ = now;
  contact.up_until = now + kStaysUpFor;
  contact.unanswered = 0;
  // Greetings are frequent at first, while the seats that it misses change. Each link has an interval of its own.
  // A guest must also learn at once of those that came with it.
  const Duration least = seating_.is_guest() ? 250ms : 2000ms;
  const Duration interval = std::clamp<Duration>(2 * (now - began_at_.value_or(now)), least, kGreetEvery);
  const u64 share = 192 + hash_pair(hash_text(peer), seating_.self().seat) % 128;
  contact.greet_at = now + interval * i64(share) / 256;
  next_at_ = std::min(next_at_, contact.greet_at);
  settle(now);
}

void Contacts::note_round_trip(Instant now, const Address& peer) {
  const auto found = contacts_.find(peer);
  if (found == contacts_.end() || found->second.wanted_until != kNever || now >= found->second.up_until) return;
  found->second.round_trip_at = now;
  found->second.up_until = now + kStaysUpFor;
}

void Contacts::doubt(Instant now, const Address& peer) {
  const Machine* machine = seating_.find(peer);
  if (machine == nullptr || (seating_.hops_to(*machine) != 1 && !contacts_.contains(peer))) return;
  const Contact stranger{.machine = *machine, .kept_until = now + kLinkSilenceTimeout};
  Contact& contact = contacts_.try_emplace(peer, stranger).first->second;
  if (now < contact.up_until) {
    // The path to that machine may be at fault.
    for (auto& [address, other] : contacts_) {
      if (other.machine.seat != machine->seat || now >= other.up_until) continue;
      other.up_until = other.greet_at = now;
      // Even a process that is no hub is greeted, since its machine may have no hub left through which to reach it.
      if (!is_shortcut(other)) other.wanted_until = std::max(other.wanted_until, now + kLinkSilenceTimeout);
    }
  }
  next_at_ = std::min(next_at_, std::max(contact.greet_at, next_greeting_at_));
}

void Contacts::handle(Instant now, const LinkStalled& stalled) {
  if (!stalled.is_moving) stalled_until_[{stalled.peer, stalled.lane}] = now + kBackloggedAfter;
}

bool Contacts::is_stalled(Instant now, const Address& peer, Lane lane) const {
  const auto stalled = stalled_until_.find({peer, lane});
  return stalled != stalled_until_.end() && now < stalled->second;
}

Instant Contacts::advance(Instant now) {
  if (now < next_at_) return next_at_;
  began_at_ = began_at_.value_or(now);
  for (const auto& [peer, contact] : contacts_) {
    if (contact.is_parting && now >= contact.kept_until) closures_.push_back(peer);
  }
  std::erase_if(contacts_, [&](const auto& contact) { return now >= contact.second.kept_until; });
  std::erase_if(stalled_until_, [&](const auto& link) { return now >= link.second; });
  next_at_ = ask_introducers(now);
  // Each machine begins with the seats after its own, so that none is dialled by all at once.
  const auto turn = [&](const Contact& one) {
    return std::pair(one.greet_at, one.machine.seat - seating_.self().seat);
  };
  std::pair<const Address, Contact>* first = nullptr;
  for (auto& entry : contacts_) {
    const Contact& contact = entry.second;
    next_at_ = std::min(next_at_, contact.kept_until);
    if (now < contact.wanted_until && (first == nullptr || turn(contact) < turn(first->second))) first = &entry;
  }
  settle(now);
  if (first == nullptr) return next_at_;
  const Instant due = first->second.greet_at;
  if (now >= std::max(due, next_greeting_at_)) greet(now, first->first, first->second);
  return next_at_ = std::min(next_at_, std::max(due, next_greeting_at_));
}

void Contacts::greet(Instant now, const Address& peer, Contact& contact) {
  const bool is_up = now < contact.up_until;
  const Lane lane = carries_frames(peer) ? Lane::tick : Lane::control;
  // A process that is neither a hub nor central is greeted only in doubt, so its peers go by its own greetings.
  const bool is_in_use = seating_.self().kind != Kind::other && is_up && now - kInUseFor < contact.round_trip_at;
  if (is_in_use && contact.told == news(now) && contact.guests_hash == seating_.guests().hash()) {
    contact.greet_at = now + kInUseFor;
    return;
  }
  if (is_stalled(now, peer, lane)) {
    contact.greet_at = now + kFirstRetry;
    return;
  }
  send(now, peer, {.lane = lane, .wants_answer = true, .hears_you = is_up});
  const Duration retry = kFirstRetry * (1 << std::min(contact.unanswered++, 5U));
  contact.up_until = std::min(contact.up_until, now + kLinkSilenceTimeout);
  contact.greet_at = is_up ? contact.up_until : now + retry;
  next_greeting_at_ = now + kBetweenGreetings;
}

u64 Contacts::news(Instant now) const {
  u64 hash = seating_.guests().hash();
  for (const u32 seat : missing_seats(now)) hash = hash_pair(hash, seat);
  return hash;
}

void Contacts::send(Instant now, const Address& peer, Greeting greeting) {
  if (const auto contact = contacts_.find(peer); contact != contacts_.end()) contact->second.told = news(now);
  greeting.sender = seating_.self();
  greeting.is_large = seating_.is_large();
  greeting.guests_hash = seating_.guests().hash();
  if (greeting.sender.is_hub()) greeting.missing_seats = missing_seats(now);
  const Lane lane = greeting.lane;
  sends_.push_back({peer, lane, std::move(greeting)});
}

Instant Contacts::ask_introducers(Instant now) {
  if (introducers_.empty()) return kNever;
  if (now < introduce_at_) return introduce_at_;
  if (choose_hub(now, {}).empty()) {
    for (const Address& introducer : introducers_) send(now, introducer, {.wants_answer = true});
  }
  return introduce_at_ = now + kIntroduceEvery;
}

void Contacts::settle(Instant now) {
  if (has_settled_ || !began_at_) return;
  has_settled_ =
      2 * missing_seats(now).size() <= wanted_machines_ || now - std::max(*began_at_, last_came_up_at_) >= kSettleAfter;
}

std::vector<u32> Contacts::missing_seats(Instant now) const {
  std::vector<u32> seats;
  for (const auto& [peer, contact] : contacts_) {
    if (contact.wanted_until == kNever && now >= contact.up_until) seats.push_back(contact.machine.seat);
  }
  for (const auto& [peer, contact] : contacts_) {
    if (now < contact.up_until) std::erase(seats, contact.machine.seat);
  }
  std::ranges::sort(seats);
  seats.erase(std::ranges::unique(seats).begin(), seats.end());
  return seats;
}

bool Contacts::allow_shortcut(Instant now, const Address& peer, Lane lane, TrafficKind traffic, bool dials) {
  // A machine's two hubs share the links that its seat leaves over. Its worker has far more peers than its store.
  const u32 left_over = kMostLinkedMachines - std::min(seating_.most_links() + kSpareLinks, kMostLinkedMachines);
  const u32 share = seating_.self().kind == Kind::store ? left_over / 4 : left_over * 3 / 4;
  const Machine* machine = seating_.find(peer);
  if (!seating_.self().is_hub() || machine == nullptr || seating_.hops_to(*machine) <= 1) return false;
  const bool is_new = !contacts_.contains(peer) || contacts_.at(peer).is_parting;
  const bool is_steady = traffic == TrafficKind::steady && (is_new || contacts_.at(peer).is_steady);
  // The few members of an incomplete group forward for very many others, and still need room for their moves.
  const auto steady = std::ranges::count_if(contacts_, [](const auto& other) { return other.second.is_steady; });
  if (is_steady && is_new && steady >= seating_.plan().group_size) return false;
  const bool has_room = add_shortcut(now, peer, dials, share);
  if (has_room) {
    contacts_.at(peer).carries_frames |= lane == Lane::tick;
    contacts_.at(peer).is_steady = is_steady;
  }
  // Parting takes a moment, and the next move should not have to wait for that.
  make_room(now, share * 3 / 4);
  return has_room;
}

void Contacts::note_use(Instant now, const Address& peer) {
  if (const auto contact = contacts_.find(peer); contact != contacts_.end()) contact->second.used_at = now;
}

void Contacts::make_room(Instant now, u32 kept_shortcuts) {
  std::vector<std::pair<const Address, Contact>*> shortcuts;
  for (auto& entry : contacts_) {
    if (is_shortcut(entry.second) && !entry.second.is_parting) shortcuts.push_back(&entry);
  }
  std::ranges::stable_sort(shortcuts, std::greater{}, [](const auto* entry) { return entry->second.used_at; });
  for (; shortcuts.size() > kept_shortcuts; shortcuts.pop_back()) {
    auto& [peer, contact] = *shortcuts.back();
    if (now - kShortcutIdleAfter < contact.used_at) return;
    // A peer that had no room never dialled.
    if (contact.up_until != Instant::min())
      send(now, peer, {.lane = contact.carries_frames ? Lane::tick : Lane::control, .is_farewell = true});
    part_from(now, contact);
  }
}

void Contacts::part_from(Instant now, Contact& contact) {
  contact = {.machine = contact.machine, .kept_until = now + kPartingLasts, .is_parting = true};
  next_at_ = std::min(next_at_, contact.kept_until);
}

void Contacts::reach_out(Instant now, const Address& peer) {
  if (now - began_at_.value_or(now) < kTimeForLinks) return;
  // Otherwise a peer that has merely stopped would be dialled by everybody.
  if (seating_.self().kind == Kind::central || wanted_machines_ - missing_seats(now).size() < kFewLinks)
    add_shortcut(now, peer, true, kMostLinksOfLastResort);
}

bool Contacts::add_shortcut(Instant now, const Address& peer, bool dials, u32 most_shortcuts) {
  const Machine* machine = seating_.find(peer);
  // A link by seat is of no use once that machine's hubs are gone.
  if (machine == nullptr || (seating_.hops_to(*machine) <= 1 && reaches(now, peer))) return false;
  const auto counts = [&](const auto& other) { return is_shortcut(other.second); };
  if (!contacts_.contains(peer) && std::ranges::count_if(contacts_, counts) >= most_shortcuts) return false;
  Contact& contact = contacts_.try_emplace(peer, Contact{*machine}).first->second;
  contact.used_at = now;
  contact.is_parting = false;
  if (dials) contact.wanted_until = std::max(contact.wanted_until, now + kShortcutLasts);
  // It counts until its connections have been closed as idle.
  contact.kept_until =
      std::max(contact.kept_until, now + kShortcutLasts + kStaysUpFor + kLinkIdleTimeout + 2 * kLinkSilenceTimeout);
  next_at_ = std::min(next_at_, std::max(contact.greet_at, next_greeting_at_));
  return true;
}

bool Contacts::reaches(Instant now, const Address& peer) const {
  if (const auto contact = contacts_.find(peer); contact != contacts_.end()) return now < contact->second.up_until;
  const Machine* machine = seating_.find(peer);
  if (machine == nullptr || seating_.hops_to(*machine) > 1) return false;
  return seating_.hops_to(*machine) == 0 || std::ranges::any_of(contacts_, [&](const auto& other) {
           return other.second.machine.seat == machine->seat && now < other.second.up_until;
         });
}

bool Contacts::carries_frames(const Address& peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && contact->second.carries_frames;
}

bool Contacts::can_get_closer(const Contact& hub, const Need& need) const {
  const auto is_linked = [&](u32 seat) { return !std::ranges::binary_search(hub.missing_seats, seat); };
  if (seating_.hops_between(hub.machine, need.target) <= 1) return is_linked(need.target.seat);
  const partition::SeatPlan& plan = seating_.plan();
  const auto has_corner = [&](u32 in_group_of, u32 at_place_of) {
    const u32 seat = plan.group_of(in_group_of) * plan.group_size + plan.place_of(at_place_of);
    return seating_.has_hub_on(seat) && is_linked(seat) && std::ranges::count(need.avoided_seats, seat) == 0;
  };
  return has_corner(hub.machine.seat, need.target.seat) || has_corner(need.target.seat, hub.machine.seat);
}

u32 Contacts::cost_of(const Contact& hub, const Need& need) const {
  // Frames pass through workers, and all else through stores, which yield the processor to them.
  const bool suits_lane = (hub.kind == Kind::first_worker) == (need.lane == Lane::tick);
  if (need.any_distance) return u32(!suits_lane);
  // A store's tick lane would have to be dialled, which is worse than a further hop.
  const u32 cost_of_lane = need.lane == Lane::tick ? 16 : 2;
  // All that goes to one group shares a first hop. But a central machine's group could not carry all that goes there.
  const bool is_in_group = seating_.plan().group_of(hub.machine.seat) == seating_.plan().group_of(need.target.seat);
  return 8 * seating_.hops_between(hub.machine, need.target) + 4 * u32(!can_get_closer(hub, need)) +
         (suits_lane ? 0 : cost_of_lane) + u32(is_in_group == need.target.is_central);
}

Address Contacts::choose_hub(Instant now, const Need& need) const {
  const Address* best = nullptr;
  std::pair<u32, u64> least;
  for (const auto& [peer, contact] : contacts_) {
    const bool is_hub = contact.kind == Kind::first_worker || contact.kind == Kind::store;
    if (!is_hub || now >= contact.up_until || std::ranges::count(need.avoided_seats, contact.machine.seat) > 0)
      continue;
    const std::pair cost(cost_of(contact, need), hash_pair(need.salt + need.target.seat, contact.machine.seat));
    if (best != nullptr && cost >= least) continue;
    best = &peer;
    least = cost;
  }
  return best != nullptr ? *best : Address();
}

}  // namespace tickgrid::protocol::routing
