#pragma once

#include <deque>

#include "protocol/gateway/epoch_log.hpp"
#include "protocol/transfer/fetcher.hpp"

namespace tickgrid::protocol::gateway {

/// Answers requests for tick records and tables that are no longer in the gateway's memory, by reading the archives in
/// the stores.
class ArchiveReader {
 public:
  /// The tick from which records are wanted, or the epoch whose table is.
  using Subject = std::variant<Tick, Epoch>;

  explicit ArchiveReader(std::string machine) : fetcher_(std::move(machine), Fetcher::Urgency::background) {}

  void ask(Instant now, RequestId request, Subject subject, Answers& answers, bool skips_lost = false);
  Instant advance(Instant now, const RunMetadata& metadata, Effects& effects, Answers& answers);

  /// The requests that skip lost records and have met some, each with the tick after those. They have had no answer.
  std::vector<std::pair<RequestId, Tick>> take_skipping() { return std::exchange(skipping_, {}); }

  Fetcher& fetcher() { return fetcher_; }

 private:
  struct Waiter {
    RequestId request{};
    Subject subject;
    Instant deadline;
    bool skips_lost = false;
  };

  struct Opened {
    ChunkName name;
    std::map<Tick, TickRecord> records;
    EpochLog epochs;
  };

  static Opened open(const Fetcher::Fetched& fetched, std::span<const Build> builds);
  static Result read(const Opened& archive, const Subject& subject);
  /// Returns false, and asks for the archive, if it is not here yet.
  bool answer(const Waiter& waiter, const RunMetadata& metadata, Answers& answers);

  Fetcher fetcher_;
  std::vector<Waiter> waiters_;
  std::vector<std::pair<RequestId, Tick>> skipping_;
  std::deque<Opened> opened_;
  /// How many the run had when those were opened. A further one may have withdrawn some of their records.
  std::size_t builds_ = 0;
  Instant next_look_ = kNever;
};

}  // namespace tickgrid::protocol::gateway
