#include "net/links/socket_set.hpp"

#include <sys/epoll.h>

#include <array>
#include <cstring>

#include "net/links/wire.hpp"

namespace tickgrid::net {

SocketSet::Member::Member(SocketSet& set, Tcp::socket& taken, Reader reader) : set_(set), socket_(taken.release()) {
  epoll_event wanted{.events = EPOLLIN, .data = {.fd = socket_.get()}};
  if (::epoll_ctl(set.epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &wanted) != 0) throw LinkError(std::strerror(errno));
  set.readers_[socket_.get()] = std::move(reader);
}

void SocketSet::Member::ignore() {
  ::epoll_ctl(set_.epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  set_.readers_.erase(socket_.get());
}

SocketSet::SocketSet(asio::io_context& context) : epoll_(::epoll_create1(EPOLL_CLOEXEC)), bell_(context) {
  if (!epoll_) throw std::system_error(errno, std::generic_category(), "epoll_create1");
  bell_.assign(epoll_.get());
  listen();
}

Instant SocketSet::doze(Instant now, Duration pause) {
  if (now < read_at_ + pause) {
    bell_.release();
    return read_at_ + pause;
  }
  if (bell_.is_open()) return kNever;
  if (read_ready()) return now;
  bell_.assign(epoll_.get());
  listen();
  return kNever;
}

void SocketSet::listen() {
  bell_.async_wait(asio::posix::descriptor_base::wait_read, [this](ErrorCode cancelled) {
    if (cancelled || !bell_.is_open()) return;
    read_ready();
    listen();
  });
}

bool SocketSet::read_ready() {
  std::array<epoll_event, 64> ready;
  const int count = ::epoll_wait(epoll_.get(), ready.data(), ready.size(), 0);
  bool can_wait = count > 0 && count < std::ssize(ready);
  for (const epoll_event& event : std::span(ready).first(std::max(count, 0))) {
    // It is copied, since it may destroy its own member.
    if (const auto found = readers_.find(event.data.fd); found != readers_.end()) can_wait &= Reader(found->second)();
  }
  read_at_ = can_wait ? clock_now() : Instant::min();
  return count > 0;
}

}  // namespace tickgrid::net
