#include "net/links/inbound.hpp"

#include <boost/asio/post.hpp>

#include "net/resolver.hpp"

namespace tickgrid::net {
namespace {

constexpr std::size_t kMostStrangers = 4096;
/// A process that has lost its address dials again as soon as its link ends, and each dispute costs a call.
constexpr Duration kKeepDismissedFor = 1s;

HostAndPort remote_end(const Tcp::socket& socket) {
  const Tcp::endpoint endpoint = far_end(socket);
  return {endpoint.address().to_string(), endpoint.port()};
}

}  // namespace

/// Handlers hold it weakly, so that erasing it from its list closes it.
struct Inbound::Connection {
  explicit Connection(Tcp::socket accepted) : socket(std::move(accepted)), delay(socket.get_executor()) {}

  Tcp::socket socket;
  asio::steady_timer delay;
  std::unique_ptr<Channel> channel;  ///< once it has sent something
  Connections::iterator place;
  Instant accepted_at = clock_now();
  std::optional<Admission::Ticket> ticket;  ///< until it is a member
  ConnectionTable::Slot handshake;
  HelloReader hello;

  bool member = false;
  Address peer;  ///< where it dialled from, until its hello says where it listens
  protocol::Lane lane = protocol::Lane::control;
  u64 process = 0;
  /// A member is read only while it has this.
  std::shared_ptr<const u64> ownership;
  bool is_dismissed = false;
  std::vector<std::byte> after_hello;
  MessageReader messages;
  /// When LinkReceiving is next due for the message that is arriving.
  std::optional<Instant> report_at;
};

Inbound::Inbound(LinkCommon& common, Listener& listener, std::size_t most_handshakes, bool remembers_owners,
                 std::function<void(const Address&)> on_dispute)
    : common_(common),
      remembers_owners_(remembers_owners),
      on_dispute_(std::move(on_dispute)),
      admission_(kMostStrangers),
      handshakes_(most_handshakes) {
  listener.accept([this](Tcp::socket socket) {
    accept(std::move(socket));
    return std::max(admission_.accept_at(), pace_.ready_at()) - clock_now();
  });
}

void Inbound::close_late_strangers(Instant now) {
  while (!strangers_.empty() && now - strangers_.front()->accepted_at > kGreetingTimeout) strangers_.pop_front();
  std::erase_if(owners_, [this](const auto& owner) { return !is_held(owner.second); });
}

void Inbound::give_address(const Address& address, std::optional<u64> process) {
  std::vector<std::shared_ptr<Connection>> claims;
  std::ranges::copy_if(members_, std::back_inserter(claims),
                       [&](const auto& member) { return member->peer == address && !member->is_dismissed; });
  if (claims.empty()) return;
  const u64 owner = process.value_or(claims.back()->process);
  for (const auto& claim : claims) {
    if (claim->process != owner) dismiss(*claim);
  }
  for (const auto& claim : claims) {
    if (claim->is_dismissed || claim->ownership) continue;
    begin_to_hear(*claim);
    serve(*claim);
  }
}

void Inbound::dismiss(Connection& member) {
  // One that was heard until now may just have died unnoticed.
  if (!member.ownership)
    common_.note_refusal("from", member.peer,
                         Refusal("its name leads to another machine; if it was replaced, switch it off"));
  member.is_dismissed = true;
  member.ownership.reset();
  member.delay.expires_after(kKeepDismissedFor);
  member.delay.async_wait([this, weak = std::weak_ptr(*member.place)](ErrorCode) {
    if (const auto alive = weak.lock()) members_.erase(alive->place);
  });
}

void Inbound::accept(Tcp::socket socket) {
  const Duration began = thread_time();
  const auto connection = std::make_shared<Connection>(std::move(socket));
  Connection& stranger = *connection;
  stranger.ticket = admission_.admit(clock_now(), source_of(stranger.socket),
                                     [this, &stranger] { strangers_.erase(stranger.place); });
  if (!stranger.ticket) return;
  tune_accepted(stranger.socket);
  stranger.place = strangers_.insert(strangers_.end(), connection);
  stranger.peer = join_address(remote_end(stranger.socket));
  charge(stranger, began);
  stranger.socket.async_wait(Tcp::socket::wait_read, [this, weak = std::weak_ptr(connection)](ErrorCode) {
    if (const auto alive = weak.lock()) serve(*alive);
  });
}

void Inbound::serve(Connection& connection) {
  if (connection.is_dismissed) return;
  const auto again = [this, weak = std::weak_ptr(*connection.place)](auto... /*error*/) {
    if (const auto alive = weak.lock()) serve(*alive);
  };
  const Instant now = clock_now();
  const Instant ready_at = connection.member ? now : serve_at(connection);
  if (now < ready_at) {
    // The delay grows with the connection's age, so that many waiting connections do not keep waking at the same time.
    connection.delay.expires_at(ready_at + (now - connection.accepted_at));
    return connection.delay.async_wait(again);
  }
  const Duration began = connection.member ? Duration{} : thread_time();
  try {
    const bool more = connection.member ? receive(connection) : greet(connection);
    if (connection.member && !connection.ownership) return on_dispute_(connection.peer);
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

void Inbound::charge(Connection& stranger, Duration since) {
  const Instant now = clock_now();
  const Duration spent = thread_time() - since + kWakingCost;
  admission_.charge(*stranger.ticket, now, spent);
  pace_.spend(now, spent);
}

Instant Inbound::serve_at(const Connection& stranger) const {
  const Instant within_share = admission_.serve_at(*stranger.ticket);
  return admission_.trusts(stranger.ticket->source) ? within_share : std::max(within_share, pace_.ready_at());
}

void Inbound::open_channel(Connection& stranger) {
  stranger.channel = common_.make_channel(stranger.socket, Channel::End::listener);
  if (!common_.tls) return;
  const Source& source = stranger.ticket->source;
  stranger.handshake = handshakes_.add(
      source, [this, &stranger] { strangers_.erase(stranger.place); }, admission_.trusts(source));
}

/// Whether there may be more to read.
bool Inbound::greet(Connection& stranger) {
  if (!stranger.channel) open_channel(stranger);
  const Channel::Transfer transfer = stranger.channel->read(overflow_, {});
  std::span<const std::byte> bytes(overflow_.data(), transfer.bytes);
  if (const std::optional<Hello> theirs = stranger.hello.feed(bytes)) {
    admit(stranger, *theirs);
    stranger.ownership ? copy_in(stranger, bytes) : stranger.after_hello.assign(bytes.begin(), bytes.end());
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
  stranger.process = theirs.process;
  stranger.member = true;
  stranger.lane = theirs.lane;
  members_.splice(members_.end(), strangers_, stranger.place);
  stranger.handshake.reset();
  pace_.refund(stranger.ticket->charged);
  admission_.authenticate(*std::exchange(stranger.ticket, std::nullopt));
  const std::shared_ptr<const u64>& owner = owners_[stranger.peer];
  if (!is_held(owner) || *owner == stranger.process) begin_to_hear(stranger);
}

void Inbound::begin_to_hear(Connection& member) {
  std::shared_ptr<const u64>& owner = owners_[member.peer];
  if (!owner || *owner != member.process) owner = std::make_shared<const u64>(member.process);
  member.ownership = owner;
  const asio::ip::address origin = far_end(member.socket).address();
  if (const auto named = split_address(member.peer); named && !origin.is_unspecified())
    asio::use_service<Resolver>(common_.context).note_caller(named->host, origin);
}

/// Whether there may be more to read.
bool Inbound::receive(Connection& member) {
  copy_in(member, std::exchange(member.after_hello, {}));
  for (std::size_t total = 0; total < kTurnBytes;) {
    std::span<std::byte> space = member.messages.space();
    const bool rest_fits = space.size() <= kTurnBytes;
    if (!rest_fits) space = space.first(kTurnBytes);
    const Channel::Transfer transfer =
        member.channel->read(space, std::span(overflow_).first(rest_fits ? overflow_.size() : 0));
    const std::size_t direct = std::min(transfer.bytes, space.size());
    take(member, direct);
    copy_in(member, std::span(overflow_).first(transfer.bytes - direct));
    if (transfer.bytes > 0) report_progress(member);
    if (transfer.blocked) return false;
    total += transfer.bytes;
  }
  return true;
}

void Inbound::report_progress(Connection& member) {
  if (!member.messages.is_amid_contents()) return;
  const Instant now = clock_now();
  if (member.report_at && now < *member.report_at) return;
  if (std::exchange(member.report_at, now + protocol::kHeartbeatInterval))
    common_.events.emplace_back(protocol::LinkReceiving{member.peer, member.lane});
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
    member.report_at.reset();
    common_.events.emplace_back(protocol::Received{member.peer, std::move(*message)});
  }
}

}  // namespace tickgrid::net
