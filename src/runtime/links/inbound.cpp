#include "runtime/links/inbound.hpp"

#include <boost/asio/post.hpp>

namespace tickgrid::runtime {
namespace {

constexpr std::size_t kMostStrangers = 4096;

/// No step of a handshake takes long. If one seems to, the process was descheduled, and the peer is not charged for
/// that.
Duration time_spent_since(Instant began) { return std::min<Duration>(clock_now() - began, 2ms); }

HostAndPort remote_end(const Tcp::socket& socket) {
  ErrorCode gone;
  const Tcp::endpoint endpoint = socket.remote_endpoint(gone);
  return {endpoint.address().to_string(), endpoint.port()};
}

}  // namespace

/// Handlers hold it weakly, so that erasing it from its list closes it.
struct Inbound::Connection {
  explicit Connection(Tcp::socket accepted) : socket(std::move(accepted)), delay(socket.get_executor()) {}

  Tcp::socket socket;
  asio::steady_timer delay;
  std::unique_ptr<Channel> channel;
  Connections::iterator place;
  Instant accepted_at = clock_now();
  std::optional<Admission::Ticket> ticket;  ///< until it is a member
  HelloReader hello;

  bool member = false;
  Address peer;  ///< where it dialled from, until its hello says where it listens
  protocol::Lane lane = protocol::Lane::control;
  MessageReader messages;
};

Inbound::Inbound(LinkCommon& common, Listener& listener) : common_(common), admission_(kMostStrangers) {
  listener.accept([this](Tcp::socket socket) {
    accept(std::move(socket));
    return admission_.accept_at() - clock_now();
  });
}

void Inbound::close_late_strangers(Instant now) {
  while (!strangers_.empty() && now - strangers_.front()->accepted_at > kGreetingTimeout) strangers_.pop_front();
}

void Inbound::accept(Tcp::socket socket) {
  const Instant began = clock_now();
  const auto connection = std::make_shared<Connection>(std::move(socket));
  Connection& stranger = *connection;
  stranger.ticket =
      admission_.admit(began, source_of(stranger.socket), [this, &stranger] { strangers_.erase(stranger.place); });
  if (!stranger.ticket) return;
  tune_accepted(stranger.socket);
  stranger.place = strangers_.insert(strangers_.end(), connection);
  stranger.peer = join_address(remote_end(stranger.socket));
  stranger.channel = common_.make_channel(stranger.socket, Channel::End::listener);
  charge(stranger, began);
  serve(stranger);
}

void Inbound::serve(Connection& connection) {
  const auto again = [this, weak = std::weak_ptr(*connection.place)](auto... /*error*/) {
    if (const auto alive = weak.lock()) serve(*alive);
  };
  const Instant began = clock_now();
  const Instant ready_at = connection.member ? began : admission_.serve_at(*connection.ticket);
  if (began < ready_at) {
    // The delay grows with the connection's age, so that many waiting connections do not keep waking at the same time.
    connection.delay.expires_at(ready_at + (began - connection.accepted_at));
    return connection.delay.async_wait(again);
  }
  try {
    const bool more = connection.member ? receive(connection) : greet(connection);
    more ? asio::post(common_.context, again) : connection.socket.async_wait(Tcp::socket::wait_read, again);
    if (!connection.member) charge(connection, began);
  } catch (const LinkError& error) {
    if (!connection.member) charge(connection, began);
    close(connection, error);
  }
}

void Inbound::close(Connection& connection, const LinkError& error) {
  if (const auto* refusal = dynamic_cast<const Refusal*>(&error))
    common_.note_refusal("from", connection.peer, *refusal);
  (connection.member ? members_ : strangers_).erase(connection.place);
}

void Inbound::charge(Connection& stranger, Instant since) {
  admission_.charge(*stranger.ticket, since, time_spent_since(since));
}

/// Whether there may be more to read.
bool Inbound::greet(Connection& stranger) {
  const Channel::Transfer transfer = stranger.channel->read(overflow_, {});
  std::span<const std::byte> bytes(overflow_.data(), transfer.bytes);
  if (const std::optional<Hello> theirs = stranger.hello.feed(bytes)) {
    admit(stranger, *theirs);
    copy_in(stranger, bytes);
  }
  return !transfer.blocked;
}

void Inbound::admit(Connection& stranger, const Hello& theirs) {
  // A peer that is about to be refused gets our hello too, so that it can report the reason.
  Hello ours = common_.self;
  ours.lane = theirs.lane;
  std::string line = hello_line(ours);
  const iovec piece{line.data(), line.size()};
  stranger.channel->write({&piece, 1});

  if (!theirs.address.empty()) stranger.peer = theirs.address;
  require_alike(ours, theirs);
  stranger.member = true;
  stranger.lane = theirs.lane;
  members_.splice(members_.end(), strangers_, stranger.place);
  admission_.authenticate(*std::exchange(stranger.ticket, std::nullopt));
}

/// Whether there may be more to read.
bool Inbound::receive(Connection& member) {
  for (std::size_t total = 0; total < kTurnBytes;) {
    std::span<std::byte> space = member.messages.space();
    const bool rest_fits = space.size() <= kTurnBytes;
    if (!rest_fits) space = space.first(kTurnBytes);
    const Channel::Transfer transfer =
        member.channel->read(space, std::span(overflow_).first(rest_fits ? overflow_.size() : 0));
    const std::size_t direct = std::min(transfer.bytes, space.size());
    take(member, direct);
    copy_in(member, std::span(overflow_).first(transfer.bytes - direct));
    if (transfer.blocked) return false;
    total += transfer.bytes;
  }
  return true;
}

void Inbound::copy_in(Connection& member, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const std::span<std::byte> space = member.messages.space();
    const std::size_t count = std::min(space.size(), bytes.size());
    std::memcpy(space.data(), bytes.data(), count);
    bytes = bytes.subspan(count);
    take(member, count);
  }
}

void Inbound::take(Connection& member, std::size_t count) {
  LaneCounts& counts = common_.lanes.at(raw(member.lane));
  counts.received_bytes += count;
  if (std::optional<protocol::Message> message = member.messages.filled(count)) {
    ++counts.received_messages;
    common_.events.emplace_back(protocol::Received{member.peer, std::move(*message)});
  }
}

}  // namespace tickgrid::runtime
