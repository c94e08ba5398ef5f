// How to reach etcd, and the administrative calls that start and repair it. The run's own transactions go through a
// Host.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "net/tls.hpp"
#include "protocol/log/etcd_scrub.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::etcd {

struct EtcdOptions {
  /// The members' client addresses: "host:port", with no scheme.
  std::vector<Address> endpoints;
  /// Put before every key, so that runs can share an etcd.
  std::string prefix = "/tickgrid/";
  std::optional<net::Credentials> credentials;
  /// For any of the endpoints, a Unix socket that is dialled in its place.
  std::map<Address, std::filesystem::path> sockets;

  std::filesystem::path socket_of(const Address& endpoint) const {
    return sockets.contains(endpoint) ? sockets.at(endpoint) : std::filesystem::path();
  }
};

struct EtcdMember {
  u64 id = 0;
  std::string name;  ///< empty until it has started
  std::vector<std::string> peer_urls;
  std::vector<std::string> client_urls;
  bool learner = false;
};

struct EtcdStatus {
  u64 id = 0;
  bool leads = false;
  bool knows_a_leader = false;
  u64 database_bytes = 0;
  /// The index of the last entry that it knows to be committed.
  u64 committed = 0;
};

/// How often a member has synced its write-ahead log since it started, and how long that took in all.
struct EtcdSyncs {
  i64 count = 0;
  Duration took{};
};

/// No member answered, or etcd refused. The message is etcd's own, if it gave one.
class EtcdError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Blocking calls. Each tries the endpoints in turn, giving each `timeout`, and throws an EtcdError if all fail.
class EtcdAdmin {
 public:
  explicit EtcdAdmin(EtcdOptions options, Duration timeout = std::chrono::seconds(2))
      : options_(std::move(options)), timeout_(timeout) {}

  /// Whether some endpoint is part of a working quorum. Never throws an EtcdError.
  bool healthy() const;
  std::vector<EtcdMember> members() const;
  /// Of one member, or nothing if it does not answer.
  std::optional<EtcdStatus> status(std::size_t member) const;
  std::optional<EtcdSyncs> syncs(std::size_t member) const;
  /// Returns all the members, with the new one, which is what it must be started with.
  std::vector<EtcdMember> add_learner(const std::string& peer_url) const;
  /// Fails until the learner has caught up.
  void promote(u64 member) const;
  void remove(u64 member) const;
  /// Transfers Raft's leadership to this member. That matters because a joining member is sent the leader's database.
  void move_leadership(u64 member) const;

  /// Makes `value` the head unless there is one already. Returns whether a majority of the members has it as the head.
  bool claim(const std::string& value) const;
  /// Of one member. It is nothing if that does not answer, or has no head.
  std::optional<std::string> head(std::size_t member) const;
  /// Reads every member's head and, unless only one `member` is named, every member's keys. Never throws an EtcdError.
  std::vector<std::optional<protocol::MemberSample>> sample(std::optional<std::size_t> member = std::nullopt) const;
  /// The keys of one member, as they are. Nothing if it does not answer.
  std::optional<protocol::LogCopy> read_copy(std::size_t member) const;

 private:
  /// Asks one member, and returns nothing if it does not answer.
  std::optional<protocol::TransactionResult> transact(std::size_t member,
                                                      const protocol::Transaction& transaction) const;

  EtcdOptions options_;
  Duration timeout_;
};

}  // namespace tickgrid::etcd
