#pragma once

#include <map>
#include <mutex>

#include "io/connection_table.hpp"

namespace tickgrid::http {

/// One bound on the memory of all responses, from when they begin to be rendered until their clients have read them.
/// The more of it is taken, the smaller a response must be, and the less its source may hold already. So a client that
/// reads nothing gets 503 while there is still room for smaller responses, and for other sources. For any thread.
class ResponseBudget {
 public:
  static constexpr u64 kBytes = 1024 * MiB;
  /// Such a response is counted but never refused. A connection has only one, and connections are bounded.
  static constexpr u64 kAlwaysGrantedBytes = 64 * KiB;

  class Reservation {
   public:
    /// Throws a Problem if there is no room.
    Reservation(ResponseBudget& budget, Source source, u64 bytes);
    Reservation(const Reservation&) = delete;
    ~Reservation();

   private:
    ResponseBudget& budget_;
    Source source_;
    u64 bytes_;
  };

  u64 reserved_bytes() const;

 private:
  mutable std::mutex mutex_;
  u64 reserved_bytes_ = 0;
  std::map<Source, u64> by_source_;
};

}  // namespace tickgrid::http
