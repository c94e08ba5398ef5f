#include "net/links/inbound.hpp"

#include <boost/asio/post.hpp>

#include "net/links/receiver.hpp"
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
  /// It takes over the socket and the channel.
  std::shared_ptr<Receiver> receiver;
};

Inbound::Inbound(LinkThreads& threads, Listener& listener, std::size_t most_handshakes, bool remembers_owners,
                 std::function<void(const Address&)> on_dispute)
    : threads_(threads),
      common_(threads.loop().common()),
      remembers_owners_(remembers_owners),
      on_dispute_(std::move(on_dispute)),
      admission_(kMostStrangers),
      handshakes_(most_handshakes),
      sweep_timer_(common_.context) {
  sweep();
  listener.accept([this](Tcp::socket socket) {
    accept(std::move(socket));
    return std::max(admission_.accept_at(), pace_.ready_at()) - clock_now();
  });
}

void Inbound::sweep() {
  const Instant now = clock_now();
  while (!strangers_.empty() && now - strangers_.front()->accepted_at > kGreetingTimeout) strangers_.pop_front();
  std::erase_if(owners_, [this](const auto& owner) { return !is_held(owner.second); });
  sweep_timer_.expires_after(1s);
  sweep_timer_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) sweep();
  });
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
    if (!claim->is_dismissed && !claim->ownership) begin_to_hear(*claim);
  }
}

void Inbound::dismiss(Connection& member) {
  // One that was heard until now may just have died unnoticed.
  if (!member.ownership)
    common_.note_refusal("from", member.peer,
                         Refusal("its name leads to another machine; if it was replaced, switch it off"));
  // Nothing of this process may follow what the next one says.
  if (member.receiver) threads_.of(member.peer, member.lane).run_and_wait([&] { member.receiver->stop(); });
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

void Inbound::serve(Connection& stranger) {
  const auto again = [this, weak = std::weak_ptr(*stranger.place)](auto... /*error*/) {
    if (const auto alive = weak.lock()) serve(*alive);
  };
  const Instant now = clock_now();
  if (const Instant ready_at = serve_at(stranger); now < ready_at) {
    // The delay grows with the connection's age, so that many waiting connections do not keep waking at the same time.
    stranger.delay.expires_at(ready_at + (now - stranger.accepted_at));
    return stranger.delay.async_wait(again);
  }
  const Duration began = thread_time();
  bool more = false;
  try {
    more = greet(stranger);
  } catch (const LinkError& error) {
    charge(stranger, began);
    if (const auto* refusal = dynamic_cast<const Refusal*>(&error))
      common_.note_refusal("from", stranger.peer, *refusal);
    strangers_.erase(stranger.place);
    return;
  }
  if (stranger.member) {
    const std::shared_ptr<const u64>& owner = owners_[stranger.peer];
    return !is_held(owner) || *owner == stranger.process ? begin_to_hear(stranger) : on_dispute_(stranger.peer);
  }
  more ? asio::post(common_.context, again) : stranger.socket.async_wait(Tcp::socket::wait_read, again);
  charge(stranger, began);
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
  if (!common_.shared.tls) return;
  const Source& source = stranger.ticket->source;
  stranger.handshake = handshakes_.add(
      source, [this, &stranger] { strangers_.erase(stranger.place); }, admission_.trusts(source));
}

/// Whether there may be more to read.
bool Inbound::greet(Connection& stranger) {
  if (!stranger.channel) open_channel(stranger);
  const Channel::Transfer transfer = stranger.channel->read(common_.overflow, {});
  std::span<const std::byte> bytes(common_.overflow.data(), transfer.bytes);
  if (const std::optional<Hello> theirs = stranger.hello.feed(bytes)) {
    admit(stranger, *theirs);
    stranger.after_hello.assign(bytes.begin(), bytes.end());
  }
  return !transfer.blocked;
}

void Inbound::admit(Connection& stranger, const Hello& theirs) {
  // A peer that is about to be refused gets our hello too, so that it can report the reason.
  Hello ours = common_.shared.self;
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
}

void Inbound::begin_to_hear(Connection& member) {
  std::shared_ptr<const u64>& owner = owners_[member.peer];
  if (!owner || *owner != member.process) owner = std::make_shared<const u64>(member.process);
  member.ownership = owner;
  const asio::ip::address origin = far_end(member.socket).address();
  if (const auto named = split_address(member.peer); named && !origin.is_unspecified()) {
    threads_.run_on_each([host = named->host, origin](LinkThread& each) {
      asio::use_service<Resolver>(each.common().context).note_caller(host, origin);
    });
  }

  LinkThread& thread = threads_.of(member.peer, member.lane);
  member.receiver = std::make_shared<Receiver>(thread.common(), std::move(member.socket), std::move(member.channel),
                                               member.peer, member.lane);
  const auto close = [this, weak = std::weak_ptr(*member.place)] {
    if (const auto alive = weak.lock()) members_.erase(alive->place);
  };
  thread.run([&thread, close, receiver = member.receiver, bytes = std::move(member.after_hello)]() mutable {
    receiver->start(std::move(bytes), [&thread, close] { thread.tell_loop(close); });
  });
}

}  // namespace tickgrid::net
