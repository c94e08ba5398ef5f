// What routers send to each other. No role ever sees one of these.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// Each lane to a peer is a link of its own, so that small urgent messages never queue behind large ones.
enum class Lane : u8 { control, tick, bulk };

/// A process, and the seat of its machine. See partition/seats.hpp.
struct Seated {
  /// A machine's first worker and its store are hubs: they pass on the parcels of others. Coordinators and gateways
  /// are central.
  enum class Kind : u8 { first_worker, store, central, other };

  Address address;
  u32 seat = 0;
  Kind kind = Kind::other;

  bool is_hub() const { return kind == Kind::first_worker || kind == Kind::store; }
};

/// Makes a link, shows that it works both ways, and keeps it from going cold.
struct Greeting {
  Seated sender;
  Lane lane = Lane::control;
  bool is_answer = false;
  bool wants_answer = false;
  /// The sender has lately had a greeting from the receiver.
  bool hears_you = false;
  /// The seats to which it should have a link and has none, in ascending order.
  std::vector<u32> missing_seats;
  /// Of the processes that it knows on machines which the cluster file does not list. An answer lists them all if the
  /// hashes differ.
  u64 guests_hash = 0;
  std::vector<Seated> guests;
  /// The sender needs the room for other links, so both ends close this one.
  bool is_farewell = false;
  /// See Seating::is_large().
  bool is_large = false;
};

/// What a shortcut is for: many bytes, or a small frame in every tick.
enum class TrafficKind : u8 { heavy, steady };

/// A piece of a flow, which is all that one process sends to another on one lane, from one break to the next.
struct Parcel {
  /// A probe has no contents, and asks for an acknowledgement at once.
  enum class Kind : u8 { piece, probe, acks_only };

  struct Ack {
    u64 flow = 0;
    /// The pieces before this one have arrived.
    u64 next = 0;
    /// The `number` of the probe that this answers.
    std::optional<u64> probe;
    /// The receiver lacks pieces that were acknowledged, so it is another process than the flow began with.
    bool is_lost = false;
  };

  Kind kind = Kind::piece;
  Address from;
  Address to;
  Lane lane = Lane::control;
  /// The hubs that it has passed. Acknowledgements go back the same way, and for them it is the hubs still to pass.
  std::vector<Address> hubs;
  u64 flow = 0;
  u64 number = 0;
  /// The sender has forgotten the pieces before this one.
  u64 oldest = 0;
  /// For flows in the other direction.
  std::vector<Ack> acks;
  /// The sender has so much for the receiver that it would like a link of their own.
  std::optional<TrafficKind> wants_shortcut;
  /// Parts of an EncodedMessage, and how many of its bytes are still to come.
  std::string head;
  Bytes body;
  u64 bytes_left = 0;
};

}  // namespace tickgrid::protocol
