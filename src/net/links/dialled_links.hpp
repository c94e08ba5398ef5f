#pragma once

#include <boost/container/flat_set.hpp>
#include <unordered_map>

#include "net/links/outbound.hpp"

namespace tickgrid::net {

/// The outbound links of one thread. It makes them as they are needed, watches them for stalls, and closes idle ones.
class DialledLinks {
 public:
  explicit DialledLinks(LinkCommon& common);

  /// Writes at once what it can: a system call for each link, the urgent lanes first.
  void send(std::vector<protocol::Send> sends);
  bool sending() const;
  /// Closes the links to that peer as if they had long been idle, unless they have something to write.
  void close(const Address& peer);
  void break_unless_to(const Address& peer, u64 process);

 private:
  void poll_by(Instant time);
  void poll();
  void sweep();

  LinkCommon& common_;
  std::array<std::unordered_map<Address, std::shared_ptr<Outbound>>, kLanes> links_;
  /// The links that await an acknowledgement. They are polled for as long as there are any.
  boost::container::flat_set<std::shared_ptr<Outbound>> polled_;
  PartOfSum queueing_{common_.shared.queueing_links};
  asio::steady_timer poll_timer_;
  Instant poll_at_ = kNever;
  asio::steady_timer sweep_timer_;
};

}  // namespace tickgrid::net
