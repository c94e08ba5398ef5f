// Checks what the manual asks of an etcd that somebody else runs. etcd does not tell its settings, so they are judged
// by what it does.
#pragma once

#include <functional>
#include <thread>

#include "etcd/calls/admin.hpp"
#include "etcd/calls/endpoint.hpp"

namespace tickgrid::etcd {

/// Blocking calls. Each finding is a sentence that names the remedy.
class ExternalEtcd {
 public:
  /// A member that does not answer within `timeout` is passed over.
  ExternalEtcd(EtcdOptions options, Duration timeout) : options_(std::move(options)), timeout_(timeout) {}

  /// Of the members that answer. Nothing if they have no quorum.
  std::optional<std::vector<std::string>> find_wrong_settings() const;
  /// Whether it still has a revision that was out of date at the last call. It is false if that cannot be told.
  bool keeps_old_revisions();
  bool has_seen_an_old_revision() const { return outdated_revision_ != 0; }

 private:
  EtcdAnswer ask(const Address& member, const net::TlsContext& tls, std::string_view path,
                 const std::string& request) const;

  EtcdOptions options_;
  Duration timeout_;
  u64 outdated_revision_ = 0;
};

/// Checks the settings once, and the revisions for as long as the thread lives.
std::jthread watch_external_etcd(EtcdOptions options, std::function<void(const std::string&)> warn);

}  // namespace tickgrid::etcd
