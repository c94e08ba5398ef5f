// A hello and then messages, as a link's listener reads them. The first byte says how they are cut into reads,
// and whether their checksums are put right first.
#include "base/hash.hpp"
#include "fuzz/fuzz.hpp"
#include "net/links/wire.hpp"

namespace tickgrid::fuzz {
namespace {

/// Hardly any mutation would get past the checksums by itself.
std::string with_right_checksums(std::string_view messages) {
  std::string mended;
  for (net::Envelope envelope; messages.size() >= sizeof envelope;) {
    std::memcpy(&envelope, messages.data(), sizeof envelope);
    messages.remove_prefix(sizeof envelope);
    const std::string_view head = messages.substr(0, envelope.head_bytes);
    const std::string_view body = messages.substr(head.size(), envelope.body_bytes);
    messages.remove_prefix(head.size() + body.size());
    const std::array both{hash_text(head), hash_text(body)};
    envelope.contents_checksum = hash_bytes(std::as_bytes(std::span(both)));
    envelope.own_checksum =
        hash_bytes(std::as_bytes(std::span(&envelope, 1)).first(offsetof(net::Envelope, own_checksum)));
    mended.append(reinterpret_cast<const char*>(&envelope), sizeof envelope).append(head).append(body);
  }
  return mended.append(messages);
}

}  // namespace

std::vector<std::string> seeds() {
  net::SendQueue queue;
  queue.push_hello(
      {.build = "0123abcd", .cluster = 1, .scenario = 2, .lane = protocol::Lane::tick, .address = "[::1]:9000"});
  queue.push(net::put_in_envelope(protocol::Frame{.tick = 5, .batches = Bytes::copy_of("some batches")}));
  queue.push(net::put_in_envelope(protocol::Receipt{.tick = 4}));
  std::array<iovec, 8> pieces{};
  std::string seed = "\7";
  for (const iovec& piece : queue.gather(pieces, SIZE_MAX))
    seed.append(static_cast<char*>(piece.iov_base), piece.iov_len);
  return {seed};
}

void try_input(std::string_view input) try {
  if (input.empty()) return;
  const std::size_t read_size = 1 + u8(input.front());
  std::span<const std::byte> rest = std::as_bytes(std::span(input.substr(1)));

  const std::optional<net::Hello> hello = net::HelloReader().feed(rest);
  if (!hello || hello->version != protocol::kWireVersion) return;
  const std::string mended = with_right_checksums(input.substr(input.size() - rest.size()));
  if (read_size % 4 != 1) rest = std::as_bytes(std::span(mended));
  for (net::MessageReader reader; !rest.empty();) {
    const std::span<std::byte> space = reader.space();
    ensure(!space.empty(), "a reader has no space");
    const std::size_t count = std::min({space.size(), rest.size(), read_size});
    std::memcpy(space.data(), rest.data(), count);
    rest = rest.subspan(count);
    reader.filled(count);
  }
} catch (const net::Refusal&) {
}

}  // namespace tickgrid::fuzz
