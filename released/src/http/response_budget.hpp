#pragma once

#include <map>
#include <mutex>

#include "net/connection_table.hpp"

namespace tickgrid::http {

/// Bounds the memory of all responses, from when rendering begins until their clients have read them. The fuller the
/// budget, the smaller a new response must be, and the less its client's address may already hold. A client that reads
/// nothing therefore gets 503 while there is still room for smaller responses and for other addresses. It is
/// thread-safe.
class ResponseBudget {
 public:
  static constexpr u64 kBytes = 1024 * MiB;
  /// Such a response is counted but never refused. A connection has only one, and connections are bounded.
  static constexpr u64 kAlwaysGrantedBytes = 64 * KiB;

  class Reservation {
   public:
    /// Throws a Problem if there is no room.
    Reservation(ResponseBudget& budget, net::Source source, u64 bytes);
    Reservation(const Reservation&) = delete;
    ~Reservation();

   private:
    ResponseBudget& budget_;
    net::Source source_;
    u64 bytes_;
  };

  u64 reserved_bytes() const;

 private:
  mutable std::mutex mutex_;
  u64 reserved_bytes_ = 0;
  std::map<net::Source, u64> by_source_;
};

}  // namespace tickgrid::http
