#pragma once

#include <deque>

#include "protocol/gateway/epoch_log.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::gateway {

/// Answers for records and tables that have left the gateway's memory, from the archives in the stores.
class ArchiveReader {
 public:
  /// The tick from which records are wanted, or the epoch whose table is.
  using Subject = std::variant<Tick, Epoch>;

  explicit ArchiveReader(std::string machine) : fetcher_(std::move(machine), Fetcher::Urgency::background) {}

  void ask(Instant now, RequestId request, Subject subject, Answers& answers);
  Instant advance(Instant now, const Books& books, Effects& effects, Answers& answers);

  Fetcher& fetcher() { return fetcher_; }

 private:
  struct Waiter {
    RequestId request{};
    Subject subject;
    Instant deadline;
  };

  struct Opened {
    ChunkName name;
    std::map<Tick, TickRecord> records;
    EpochLog epochs;
  };

  static Opened open(const Fetcher::Fetched& fetched);
  static Result read(const Opened& archive, const Subject& subject);
  /// Returns false, and asks for the archive, if it is not here yet.
  bool answer(const Waiter& waiter, const Books& books, Answers& answers);

  Fetcher fetcher_;
  std::vector<Waiter> waiters_;
  std::deque<Opened> opened_;
  Instant next_look_ = kNever;
};

}  // namespace tickgrid::gateway
