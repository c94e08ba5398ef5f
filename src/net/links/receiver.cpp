#include "net/links/receiver.hpp"

#include <boost/asio/post.hpp>

#include "protocol/timing/heartbeats.hpp"

namespace tickgrid::net {
namespace {

Tcp::socket moved_to(asio::io_context& context, Tcp::socket socket) {
  if (&socket.get_executor().context() == &context) return socket;
  const Tcp protocol = socket.local_endpoint().protocol();
  return {context, protocol, socket.release()};
}

}  // namespace

Receiver::Receiver(LinkCommon& common, Tcp::socket socket, std::unique_ptr<Channel> channel, Address peer,
                   protocol::Lane lane)
    : common_(common),
      socket_(moved_to(common.context, std::move(socket))),
      channel_(std::move(channel)),
      peer_(std::move(peer)),
      lane_(lane) {}

void Receiver::start(std::vector<std::byte> first_bytes, std::function<void()> on_end) {
  first_bytes_ = std::move(first_bytes);
  on_end_ = std::move(on_end);
  serve();
}

void Receiver::serve() {
  if (is_stopped_) return;
  const auto again = [weak = weak_from_this()](auto... /*error*/) {
    if (const auto alive = weak.lock()) alive->serve();
  };
  try {
    receive() ? asio::post(common_.context, again) : socket_.async_wait(Tcp::socket::wait_read, again);
  } catch (const LinkError& error) {
    if (const auto* refusal = dynamic_cast<const Refusal*>(&error)) common_.note_refusal("from", peer_, *refusal);
    on_end_();
  }
}

/// Whether there may be more to read.
bool Receiver::receive() {
  copy_in(std::exchange(first_bytes_, {}));
  const std::span<std::byte> overflow = common_.overflow;
  for (std::size_t total = 0; total < kTurnBytes;) {
    std::span<std::byte> space = messages_.space();
    const bool rest_fits = space.size() <= kTurnBytes;
    if (!rest_fits) space = space.first(kTurnBytes);
    const Channel::Transfer transfer = channel_->read(space, overflow.first(rest_fits ? overflow.size() : 0));
    const std::size_t direct = std::min(transfer.bytes, space.size());
    take(direct);
    copy_in(overflow.first(transfer.bytes - direct));
    if (transfer.bytes > 0) report_progress();
    if (transfer.blocked) return false;
    total += transfer.bytes;
  }
  return true;
}

void Receiver::report_progress() {
  if (!messages_.is_amid_contents()) return;
  const Instant now = clock_now();
  if (report_at_ && now < *report_at_) return;
  if (std::exchange(report_at_, now + protocol::kHeartbeatInterval))
    common_.events.emplace_back(protocol::LinkReceiving{peer_, lane_});
}

void Receiver::copy_in(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const std::span<std::byte> space = messages_.space();
    const std::size_t count = std::min(space.size(), bytes.size());
    std::memcpy(space.data(), bytes.data(), count);
    bytes = bytes.subspan(count);
    take(count);
  }
}

void Receiver::take(std::size_t count) {
  LaneCounts& counts = common_.counts_of(lane_);
  counts.received_bytes += count;
  common_.fresh_bytes += count;
  if (std::optional<protocol::Message> message = messages_.filled(count)) {
    ++counts.received_messages;
    report_at_.reset();
    common_.events.emplace_back(protocol::Received{peer_, std::move(*message)});
  }
}

}  // namespace tickgrid::net
