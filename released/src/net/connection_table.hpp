#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "net/sockets.hpp"

namespace tickgrid::net {

/// Where a connection comes from: an IPv4 address, or the /64 of an IPv6 one, since one host may have all of that.
using Source = std::string;

Source source_of(const asio::ip::address& address);
/// Each other user of this machine is a source too, whichever address it dials from. Empty if the peer has gone.
Source source_of(const Tcp::socket& socket);

/// How many files the process may have open.
std::size_t most_descriptors();

/// A bounded set of connections that never refuses a new one, so that nobody can lock others out by filling it. When it
/// is full, the source that holds the most connections loses its oldest. For one thread at a time.
class ConnectionTable {
  struct Entry;
  struct Remove {
    void operator()(Entry* entry) const;
  };

 public:
  /// A connection's place, which it gives up by destroying this. It must not outlive the table.
  using Slot = std::unique_ptr<Entry, Remove>;

  /// It holds fewer if `capacity` is over a quarter of the file descriptors that the process may have.
  explicit ConnectionTable(std::size_t capacity);

  /// `evict` is called at most once, from a later add(), and should end the connection. It may destroy the slot.
  /// A trusted source may hold many connections before it counts as holding one.
  Slot add(const Source& source, std::function<void()> evict, bool trusted = false);

  std::size_t size() const { return size_; }

 private:
  struct Group {
    std::map<u64, Entry*> by_age;
    bool trusted = false;
  };

  /// The first in this order is evicted.
  struct Rank {
    i64 negated_weight = 0;
    u64 oldest = 0;
    Entry* entry = nullptr;

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

  /// Calls change(group) for the source's group, and keeps the ranking true.
  void update(const Source& source, auto&& change);
  void unlist(Entry& entry);

  std::size_t capacity_;
  std::size_t size_ = 0;
  u64 next_number_ = 0;
  std::map<Source, Group> groups_;
  std::set<Rank> ranking_;
};

}  // namespace tickgrid::net
