#include "net/connection_table.hpp"

#include <sys/resource.h>

#include "net/local_user.hpp"

namespace tickgrid::net {
namespace {

constexpr i64 kTrustedConnectionsPerWeight = 64;

}  // namespace

std::size_t most_descriptors() {
  rlimit limit{};
  ensure(::getrlimit(RLIMIT_NOFILE, &limit) == 0, "cannot read the limit on file descriptors");
  return limit.rlim_cur;
}

Source source_of(const asio::ip::address& address) {
  if (address.is_v4()) return address.to_string();
  const asio::ip::address_v6 v6 = address.to_v6();
  if (v6.is_v4_mapped()) return make_address_v4(asio::ip::v4_mapped, v6).to_string();
  auto bytes = v6.to_bytes();
  std::fill(bytes.begin() + bytes.size() / 2, bytes.end(), 0);
  return asio::ip::address_v6(bytes).to_string();
}

Source source_of(const Tcp::socket& socket) {
  const asio::ip::address theirs = far_end(socket).address();
  if (theirs.is_unspecified()) return {};
  const asio::ip::address ours = near_end(socket).address();
  if (theirs != ours && !theirs.is_loopback() && !ours.is_loopback()) return source_of(theirs);
  const std::optional<uid_t> user = local_user_of(socket);
  if (!user) return "an unknown user";
  return *user == ::geteuid() ? source_of(theirs) : "user " + std::to_string(*user);
}

struct ConnectionTable::Entry {
  ConnectionTable& table;
  Source source;
  u64 number = 0;
  std::function<void()> evict;
};

void ConnectionTable::Remove::operator()(Entry* entry) const {
  entry->table.unlist(*entry);
  delete entry;
}

ConnectionTable::ConnectionTable(std::size_t capacity) : capacity_(std::min(capacity, most_descriptors() / 4)) {}

void ConnectionTable::update(const Source& source, auto&& change) {
  Group& group = groups_[source];
  const auto rank = [&group] {
    const auto& [number, oldest] = *group.by_age.begin();
    return Rank{-std::ssize(group.by_age) / (group.trusted ? kTrustedConnectionsPerWeight : 1), number, oldest};
  };
  if (!group.by_age.empty()) ranking_.erase(rank());
  change(group);
  if (group.by_age.empty()) {
    groups_.erase(source);
  } else {
    ranking_.insert(rank());
  }
}

ConnectionTable::Slot ConnectionTable::add(const Source& source, std::function<void()> evict, bool trusted) {
  if (size_ == capacity_) {
    Entry& victim = *ranking_.begin()->entry;
    unlist(victim);
    std::exchange(victim.evict, nullptr)();
  }
  Slot slot(new Entry{*this, source, next_number_++, std::move(evict)});
  update(source, [&](Group& group) {
    group.by_age[slot->number] = slot.get();
    group.trusted = trusted;
  });
  ++size_;
  return slot;
}

void ConnectionTable::unlist(Entry& entry) {
  update(entry.source, [&](Group& group) { size_ -= group.by_age.erase(entry.number); });
}

}  // namespace tickgrid::net
