#pragma once

#include <list>
#include <memory>

#include "net/links/link_thread.hpp"
#include "net/security/admission.hpp"

namespace tickgrid::net {

/// The connections that others have made to this process. Each is a stranger until its hello has been accepted, and
/// strangers are bounded in age and, by an Admission, in number and in their share of the thread. Only so many
/// may be in the middle of a TLS handshake, which takes far more memory than a silent connection does. All that happens
/// on the loop. A member is then read by a Receiver, on the thread that has its link.
class Inbound {
 public:
  /// Only one process at a time is heard under an address. If another claims it, that one waits, and `on_dispute` must
  /// later lead to give_address().
  Inbound(LinkThreads& threads, Listener& listener, std::size_t most_handshakes, bool remembers_owners,
          std::function<void(const Address&)> on_dispute);

  /// To that Hello::process, or else to the last that has claimed it. The links of the others end.
  void give_address(const Address& address, std::optional<u64> process);

  std::size_t members() const { return members_.size(); }

 private:
  struct Connection;
  using Connections = std::list<std::shared_ptr<Connection>>;

  void sweep();
  void accept(Tcp::socket socket);
  void serve(Connection& stranger);
  void open_channel(Connection& stranger);
  bool greet(Connection& stranger);
  void admit(Connection& stranger, const Hello& theirs);
  bool is_held(const std::shared_ptr<const u64>& owner) const {
    return owner.use_count() > (remembers_owners_ ? 0 : 1);
  }
  void begin_to_hear(Connection& member);
  void dismiss(Connection& member);
  /// `since` is a thread_time().
  void charge(Connection& stranger, Duration since);
  Instant serve_at(const Connection& stranger) const;

  LinkThreads& threads_;
  LinkCommon& common_;
  const bool remembers_owners_;
  std::function<void(const Address&)> on_dispute_;
  Admission admission_;
  ConnectionTable handshakes_;
  /// An Admission allows long bursts. This spreads them out, so that the members' traffic keeps half of the thread.
  TokenBucket<2, 20> pace_;
  Connections strangers_;  ///< oldest first
  Connections members_;
  /// The process that is heard under each address. Its links share this.
  std::map<Address, std::shared_ptr<const u64>> owners_;
  asio::steady_timer sweep_timer_;
};

}  // namespace tickgrid::net
