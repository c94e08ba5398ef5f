#pragma once

#include "protocol/store/piece_files.hpp"

namespace tickgrid::protocol::store {

/// Holds each Witness back until the essentials that it names are on the disk, and fetches them from its sender.
class EssentialsCopy {
 public:
  EssentialsCopy(StoreId self, Disk& disk, Effects& effects, std::span<const std::string> files)
      : self_(self), effects_(effects), files_(disk, effects, files) {}

  /// Call with what the file `witness` held at the start. Nothing is ready before that.
  void start_from(LogPosition position, const Essentials& essentials);
  void hear(Instant now, const Address& from, const Witness& witness);
  void handle(const PieceReply& piece);
  void advance(Instant now);
  void scrub(Instant now) { files_.scrub(now); }

  /// The furthest that it has been told of, and has not given up.
  const Witness& heard() const { return heard_.witness; }
  /// Whether there is something new for the file `witness`, with all of its pieces synced.
  bool is_ready() const { return holds_target_ && is_news(target_.witness); }
  /// What that is. Its pieces are kept from now on.
  Witness begin_write();
  void end_write(bool is_synced);

  /// These two are about what the file `witness` names.
  bool is_lacking() const { return !holds_witnessed_; }
  bool keeps_catalogue() const { return witnessed_ && witnessed_->essentials.history != 0; }

 private:
  static constexpr Duration kShortestTimeout = 400ms;

  struct Call {
    Address from;
    Witness witness;
  };

  struct Request {
    u64 hash = 0;
    Instant sent_at;
    bool is_repeat = false;
  };

  bool is_news(const Witness& witness) const;
  void aim_at_heard();
  void take_stock(Instant now);

  StoreId self_;
  Effects& effects_;
  PieceFiles files_;

  Call heard_;
  /// It finishes with one before it turns to the next, or a stream of inputs would keep it from witnessing any.
  Call target_;
  std::optional<Witness> writing_;
  std::optional<Witness> witnessed_;
  bool holds_target_ = true;
  bool holds_witnessed_ = false;
  bool has_changed_ = false;

  /// One at a time, so that a slow link is given no more than it carries.
  std::optional<Request> request_;
  bool has_given_up_ = false;
  Duration timeout_ = kShortestTimeout;
};

}  // namespace tickgrid::protocol::store
