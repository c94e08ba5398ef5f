#include "net/links/outbound.hpp"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>

#include "os/log.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::net {
namespace {

constexpr Duration kRedialGap = 100ms;
/// Long enough for the kernel to repeat one lost SYN, which it does after a second.
constexpr Duration kConnectTimeout = 1200ms;

/// By lane, and not counting the frames on the tick lane.
constexpr std::array<u64, kLanes> kMostHeldBytes{128 * MiB, 4096 * MiB, 512 * MiB};

void check(ErrorCode error) {
  if (error) throw LinkError(error.message());
}

bool has_name(const Address& address) {
  ErrorCode not_numeric;
  if (const auto parts = split_address(address)) asio::ip::make_address(parts->host, not_numeric);
  return not_numeric.failed();
}

u64 count_of(Tcp::socket& socket, unsigned long request) {
  int bytes = 0;
  return ::ioctl(socket.native_handle(), request, &bytes) == 0 ? u64(bytes) : 0;
}

}  // namespace

Outbound::Outbound(LinkCommon& common, Address peer, protocol::Lane lane)
    : common_(common), peer_(std::move(peer)), lane_(lane), timer_(common.context), socket_(common.context) {}

template <class Step>
auto Outbound::in_this_attempt(Step step) {
  return [weak = weak_from_this(), attempt = attempt_, step](auto... results) {
    const auto link = weak.lock();
    if (!link || link->attempt_ != attempt) return;
    try {
      step(std::move(results)...);
    } catch (const LinkError& error) {
      link->fail(error);
    }
  };
}

void Outbound::push(protocol::Message message, Instant now) {
  if (queue_.held_bytes() > kMostHeldBytes.at(raw(lane_)) + frame_bytes_)
    fail(LinkError("far too much is waiting to be sent"));
  frame_bytes_ = std::min(frame_bytes_, queue_.held_bytes());
  if (const auto* frame = std::get_if<protocol::Frame>(&message); frame != nullptr && lane_ == protocol::Lane::tick)
    frame_bytes_ += frame->batches.size();
  if (!awaits_acknowledgement()) owed_since_ = now;
  const bool is_ping = std::holds_alternative<protocol::Ping>(message);
  // Routers notice a loss by themselves, and on their many quiet links the probes would outnumber the messages.
  const bool is_routed =
      std::holds_alternative<protocol::Greeting>(message) || std::holds_alternative<protocol::Parcel>(message);
  queue_.push(put_in_envelope(std::move(message)));
  update_gauges();
  ++common_.counts_of(lane_).sent_messages;
  last_used_ = now;
  if (is_routed) return stop_probing();
  if (!is_ping && std::exchange(unprobed_, false) && socket_.is_open())
    set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void Outbound::stop_probing() {
  if (!std::exchange(unprobed_, true) && socket_.is_open()) set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 0);
}

void Outbound::ask_who_answers(std::function<void(std::optional<u64>)> tell) {
  tell_who_answers_ = std::move(tell);
  haste_ = Haste::none;
  attempting_ = true;
  dial();
}

void Outbound::break_unless_to(u64 process) {
  if (reached_process_.value_or(process) != process) fail(LinkError("its address now leads to another process"));
}

Outbound::Condition Outbound::poll(Instant now) {
  const u64 bytes = channel_ && channel_->established() ? count_of(socket_, SIOCOUTQ) : 0;
  if (bytes < std::exchange(unacknowledged_bytes_, bytes)) {
    acknowledged_at_ = now;
  } else if (bytes > 0 && count_of(socket_, SIOCOUTQNSD) == bytes) {
    // Nothing is in flight, so the path is not at fault. Either the peer is not reading, or this machine's own queue
    // has refused a packet. Linux would try that again only after 200 ms, and setting this option makes it try now.
    set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
    return {};
  }
  if (is_caught_up(now)) return {};
  return {.queueing = is_moving(now), .stalled = now - owed_since_ >= protocol::kStalledAfter};
}

/// Nearly everything has been acknowledged by the time that it could count as a queue, so one poll is then enough.
Instant Outbound::poll_at(Instant now) const {
  const Instant soon = now + protocol::kPollLinksEvery;
  if (lane_ == protocol::Lane::bulk) return soon;
  return std::max(soon, owed_since_ + protocol::kBackloggedAfter - protocol::kPollLinksEvery);
}

u64 Outbound::undelivered_bytes() const {
  return queue_.held_bytes() + unacknowledged_bytes_ + (channel_ ? channel_->withheld_bytes() : 0);
}

/// A burst of copies makes a short queue of its own, and half a burst would be of no use.
bool Outbound::is_clear(Instant now) const {
  const bool has_short_queue = is_moving(now) && now - owed_since_ < 2 * protocol::kStalledAfter;
  return channel_ && channel_->established() && (is_caught_up(now) || has_short_queue);
}

void Outbound::flush() {
  if ((queue_.empty() && !tell_who_answers_) || write_scheduled_) return;
  if (!attempting_) {
    attempting_ = true;
    timer_.expires_at(next_dial_);
    timer_.async_wait(in_this_attempt([this](ErrorCode) { dial(); }));
  } else if (channel_ && channel_->established()) {
    in_this_attempt([this] { write(); })();
  }
}

void Outbound::dial() {
  next_dial_ = clock_now() + kRedialGap;
  resolve(common_.context, peer_, haste_,
          in_this_attempt([this](const std::vector<Tcp::endpoint>& endpoints, bool is_guess) {
            if (endpoints.empty()) throw LinkError("its name does not resolve");
            introduction_.reset();
            is_guess_ = is_guess;
            if (is_guess || (has_name(peer_) && std::ranges::count(common_.shared.aliases, peer_) == 0))
              introduction_.emplace();
            connect(endpoints[attempt_ % endpoints.size()]);
          }));
}

void Outbound::connect(const Tcp::endpoint& endpoint) {
  ErrorCode not_opened;
  socket_.open(endpoint.protocol(), not_opened);
  check(not_opened);
  tune_dialled(socket_, lane_);
  if (lane_ == protocol::Lane::tick && common_.shared.sends_large_bursts) tune_for_bursts(socket_);
  if (unprobed_) set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 0);
  time_out_after(kConnectTimeout);
  socket_.async_connect(endpoint, in_this_attempt([this, endpoint](ErrorCode error) {
                          check(error);
                          // Dialling a local port on which nobody listens can pick that very port to dial from.
                          if (socket_.local_endpoint(error) == endpoint) check(asio::error::connection_refused);
                          greet();
                        }));
}

/// Messages follow the hello without waiting for the answer, unless it has to show who is there.
void Outbound::greet() {
  Hello hello = common_.shared.self;
  hello.lane = lane_;
  writable().push_hello(hello);
  tune_connected(socket_, lane_, common_.shared.threads);
  channel_ = common_.make_channel(socket_, Channel::End::dialler);
  update_gauges();
  answer_.emplace();
  time_out_after(kGreetingTimeout);
  watch();
}

void Outbound::time_out_after(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait(in_this_attempt([this, deadline = timer_.expiry()](ErrorCode) {
    if (timer_.expiry() == deadline) check(asio::error::timed_out);
  }));
}

/// Nothing comes after the peer's hello, but reading is how the connection's end is noticed.
void Outbound::watch() {
  while (read_answer()) {
  }
  socket_.async_wait(Tcp::socket::wait_read, in_this_attempt([this](ErrorCode error) {
                       check(error);
                       watch();
                     }));
  flush();
}

/// Whether there may be more to read.
bool Outbound::read_answer() {
  std::array<std::byte, kMaxHelloBytes> space;
  const Channel::Transfer transfer = channel_->read(space, {});
  std::span<const std::byte> bytes(space.data(), transfer.bytes);
  if (const auto theirs = answer_ ? answer_->feed(bytes) : std::nullopt) {
    require_alike(common_.shared.self, *theirs);
    if (introduction_ && theirs->address != peer_) {
      if (!is_guess_) throw Refusal(fmt::format("its name leads to {}", theirs->address));
      haste_ = Haste::none;
      throw LinkError(
          fmt::format("its name has not resolved, and {} is where it was last known to be", theirs->address));
    }
    introduction_.reset();
    answer_.reset();
    timer_.expires_at(kNever);
    reached_process_ = theirs->process;
    if (tell_who_answers_) throw LinkError("the call is over");
  }
  if (!bytes.empty()) throw Refusal("it sent more than a hello");
  return !transfer.blocked;
}

void Outbound::write() {
  write_scheduled_ = false;
  std::array<iovec, 512> pieces;
  Channel::Transfer transfer;
  try {
    transfer = channel_->write(writable().gather(pieces, kTurnBytes));
  } catch (const LinkError&) {
    if (answer_) read_answer();  // It may have said why it hung up.
    throw;
  }
  writable().written(transfer.bytes);
  update_gauges();
  unacknowledged_bytes_ += transfer.bytes;
  common_.counts_of(lane_).sent_bytes += transfer.bytes;

  write_scheduled_ = transfer.blocked || !writable().empty();
  if (transfer.blocked) {
    socket_.async_wait(Tcp::socket::wait_write, in_this_attempt([this](ErrorCode error) {
                         check(error);
                         write();
                       }));
  } else if (write_scheduled_) {
    asio::post(common_.context, in_this_attempt([this] { write(); }));
  }
}

void Outbound::update_gauges() {
  held_bytes_.set(queue_.held_bytes());
  connected_.set(channel_ && !tell_who_answers_ ? 1 : 0);
}

void Outbound::fail(const LinkError& error) {
  if (tell_who_answers_) return tell_who_answers_(reached_process_);
  const auto* refusal = dynamic_cast<const Refusal*>(&error);
  if (refusal != nullptr) common_.note_refusal("to", peer_, *refusal);
  os::write_log(protocol::LogEvent::Level::debug, "link_broken",
                fmt::format("the {} link to {}: {}", kLaneNames.at(raw(lane_)), peer_, error.what()));
  ++common_.counts_of(lane_).breaks;
  common_.events.emplace_back(protocol::LinkBroken{peer_, lane_, refusal != nullptr ? refusal->what() : ""});

  ++attempt_;
  attempting_ = write_scheduled_ = false;
  queue_ = {};
  unacknowledged_bytes_ = 0;
  channel_.reset();
  update_gauges();
  reached_process_.reset();
  timer_.cancel();
  // With a reset, so that the kernel does not go on sending what has been given up.
  ErrorCode ignored;
  socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  socket_.close(ignored);
}

}  // namespace tickgrid::net
