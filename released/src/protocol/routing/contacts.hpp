#pragma once

#include <map>

#include "protocol/routing/seating.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol::routing {

/// A worker's machine has links to no more than this many others, over all its processes and both directions.
inline constexpr u32 kMostLinkedMachines = 128;

/// The processes to which this one has links, and which of those links are up. It makes them in the background, one
/// after another, and keeps them from going cold.
class Contacts {
 public:
  /// What a parcel needs of its next hub.
  struct Need {
    Machine target;
    Lane lane = Lane::control;
    /// No hub on these seats will do.
    std::vector<u32> avoided_seats;
    /// Chooses among hubs that are equally good.
    u64 salt = 0;
    /// A longer way is as good as the shortest.
    bool any_distance = false;
  };

  /// A guest learns of the other guests from `introducers`, for as long as it has no hub.
  Contacts(Seating& seating, std::vector<Address> introducers, std::vector<Send>& sends);

  void handle(Instant now, Greeting greeting);
  /// The peer has acknowledged a piece, straight there and back. That does a greeting's work, unless there is news.
  void note_round_trip(Instant now, const Address& peer);
  /// The link is not used until it has answered a greeting.
  void doubt(Instant now, const Address& peer);
  void handle(Instant now, const LinkStalled& stalled);
  /// Returns when to be called next.
  Instant advance(Instant now);

  /// Sets a link aside for a peer that has none by its seat, and returns whether there is room for it. The end that
  /// agrees second dials.
  bool allow_shortcut(Instant now, const Address& peer, Lane lane, TrafficKind traffic, bool dials);
  /// When room for shortcuts gets short, those that have been unused for longest are given up.
  void note_use(Instant now, const Address& peer);
  std::vector<Address> take_closures() { return std::exchange(closures_, {}); }

  /// For a peer to which no way has been found. If most seats are empty there may be none, and it is then dialled.
  void reach_out(Instant now, const Address& peer);

  /// Whether a message can go straight to it, without waiting for a first contact between the machines.
  bool reaches(Instant now, const Address& peer) const;
  /// Whether that machine's kernel has stopped acknowledging. Whatever is sent now would only wait behind the rest.
  bool is_stalled(Instant now, const Address& peer, Lane lane) const;
  /// Whether it keeps the tick lane to that peer dialled.
  bool carries_frames(const Address& peer) const;
  /// The best hub to which the link is up. Empty if there is none.
  Address choose_hub(Instant now, const Need& need) const;

  /// Whether so many of its links have come up that others will find a way to it. Once true, it stays so.
  bool has_settled() const { return has_settled_; }
  /// Whether the cluster has grown large so lately that the links to and between hubs are still being made.
  bool keeps_old_links(Instant now) const { return now < old_links_until_; }
  /// When it last began to route to some peer.
  Instant switched_at() const { return std::max(learnt_at_, old_links_until_); }
  std::size_t size() const { return contacts_.size(); }
  std::vector<u32> missing_seats(Instant now) const;

 private:
  struct Contact {
    Machine machine;
    Seated::Kind kind = Seated::Kind::other;
    /// Its greetings travel on the tick lane, which is therefore dialled.
    bool carries_frames = false;
    /// This end greets it until then, and forgets it at the later time.
    Instant wanted_until = Instant::min();
    Instant kept_until = Instant::min();
    Instant up_until = Instant::min();
    Instant greet_at = Instant::min();
    Instant round_trip_at = Instant::min();
    Instant used_at = Instant::min();
    /// It is a shortcut that was made for steady traffic, and has had no other.
    bool is_steady = false;
    /// Its links are closed when it is forgotten.
    bool is_parting = false;
    u32 unanswered = 0;
    /// The news in the last greeting that it was sent.
    u64 told = 0;
    u64 guests_hash = 0;
    std::vector<u32> missing_seats;
  };

  bool learn(Instant now, const Seated& process);
  void want_links();
  void spread_news(Instant now);
  bool is_shortcut(const Contact& contact) const { return seating_.hops_to(contact.machine) > 1; }
  bool add_shortcut(Instant now, const Address& peer, bool dials, u32 most_shortcuts);
  void make_room(Instant now, u32 kept_shortcuts);
  void part_from(Instant now, Contact& contact);
  void note(Instant now, Greeting& greeting);
  void greet(Instant now, const Address& peer, Contact& contact);
  /// Changes whenever its greetings do.
  u64 news(Instant now) const;
  void send(Instant now, const Address& peer, Greeting greeting);
  Instant ask_introducers(Instant now);
  void settle(Instant now);
  bool can_get_closer(const Contact& hub, const Need& need) const;
  u32 cost_of(const Contact& hub, const Need& need) const;

  Seating& seating_;
  std::vector<Address> introducers_;
  std::vector<Send>& sends_;
  std::map<Address, Contact> contacts_;
  std::vector<Address> closures_;
  std::map<std::pair<Address, Lane>, Instant> stalled_until_;
  std::size_t wanted_machines_ = 0;
  std::optional<Instant> began_at_;
  Instant last_came_up_at_ = Instant::min();
  Instant learnt_at_ = Instant::min();
  Instant old_links_until_ = Instant::min();
  Instant next_at_ = Instant::min();
  Instant next_greeting_at_ = Instant::min();
  Instant next_list_at_ = Instant::min();
  Instant introduce_at_ = Instant::min();
  bool has_settled_ = false;
};

}  // namespace tickgrid::protocol::routing
