#include "net/dial.hpp"

#include <boost/asio/post.hpp>
#include <list>

namespace tickgrid::net {
namespace {

/// Well within the half second that the shortest calls have.
constexpr Duration kHeadStart = std::chrono::milliseconds(100);

class Race : public std::enable_shared_from_this<Race> {
 public:
  Race(const asio::any_io_executor& executor, std::vector<Tcp::endpoint> endpoints,
       std::function<void(ErrorCode, Tcp::socket)> done)
      : endpoints_(std::move(endpoints)), done_(std::move(done)), deadline_(executor), head_start_(executor) {}

  void start(Instant deadline) {
    if (endpoints_.empty())
      return asio::post(deadline_.get_executor(), [self = shared_from_this()] { self->fail(asio::error::not_found); });
    deadline_.expires_at(deadline);
    deadline_.async_wait([self = shared_from_this()](ErrorCode) { self->fail(asio::error::timed_out); });
    try_next();
  }

  void fail(ErrorCode error) { finish(error, Tcp::socket(deadline_.get_executor())); }

 private:
  void try_next() {
    if (!done_ || sockets_.size() == endpoints_.size()) return;
    const Tcp::endpoint& endpoint = endpoints_[sockets_.size()];
    Tcp::socket& socket = sockets_.emplace_back(deadline_.get_executor());
    socket.async_connect(endpoint, [self = shared_from_this(), &socket](ErrorCode error) {
      if (!error) return self->finish(error, std::move(socket));
      ++self->failures_ == self->endpoints_.size() ? self->fail(error) : self->try_next();
    });
    head_start_.expires_after(kHeadStart);
    head_start_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) self->try_next();
    });
  }

  void finish(ErrorCode error, Tcp::socket winner) {
    if (!done_) return;
    deadline_.cancel();
    head_start_.cancel();
    ErrorCode ignored;
    for (Tcp::socket& socket : sockets_) socket.close(ignored);
    std::exchange(done_, nullptr)(error, std::move(winner));
  }

  std::vector<Tcp::endpoint> endpoints_;
  std::function<void(ErrorCode, Tcp::socket)> done_;
  asio::steady_timer deadline_;
  asio::steady_timer head_start_;
  std::list<Tcp::socket> sockets_;
  std::size_t failures_ = 0;
};

}  // namespace

std::function<void()> dial(const asio::any_io_executor& executor, std::vector<Tcp::endpoint> endpoints,
                           Instant deadline, std::function<void(ErrorCode, Tcp::socket)> done) {
  const auto race = std::make_shared<Race>(executor, std::move(endpoints), std::move(done));
  race->start(deadline);
  return [weak = std::weak_ptr(race)] {
    if (const auto running = weak.lock()) running->fail(asio::error::operation_aborted);
  };
}

}  // namespace tickgrid::net
