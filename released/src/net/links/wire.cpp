#include "net/links/wire.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <sstream>

#include "base/hash.hpp"

namespace tickgrid::net {
namespace {

static_assert(std::endian::native == std::endian::little, "sizes and bodies travel as they lie in memory");

static_assert(grid::kMaxWindowBytes <= kMaxPartBytes, "an owner sends its part of an answer in one message");

constexpr std::string_view kMagic = "tickgrid ";
constexpr std::size_t kBodyAlignment = 16;

void require_hello(bool holds) {
  if (!holds) throw Refusal("it does not speak tickgrid's protocol, or only one end uses TLS");
}

std::string with_checksum(std::string_view words) { return fmt::format("{} {:016x}", words, hash_text(words)); }

Hello parse_hello(const std::string& line) {
  std::istringstream words(line.substr(kMagic.size()));
  Hello hello;
  require_hello(static_cast<bool>(words >> hello.version));
  if (hello.version != protocol::kWireVersion) return hello;
  std::string lane, checksum;
  words >> hello.build >> std::hex >> hello.cluster >> hello.scenario >> lane >> hello.address >> hello.process >>
      checksum;
  const auto* named = std::ranges::find(kLaneNames, lane);
  require_hello(!words.fail() && words.eof() && named != kLaneNames.end());
  if (line != with_checksum(line.substr(0, line.rfind(' ')))) throw Refusal("its hello was damaged on its way");
  hello.lane = static_cast<protocol::Lane>(named - kLaneNames.begin());
  return hello;
}

u64 checksum_of(std::string_view head, std::string_view body) {
  const std::array both{hash_text(head), hash_text(body)};
  return hash_bytes(std::as_bytes(std::span(both)));
}

u64 checksum_of(const Envelope& envelope) {
  return hash_bytes(std::as_bytes(std::span(&envelope, 1)).first(offsetof(Envelope, own_checksum)));
}

/// Whoever puts a chunk together checks it against the hash in the head of its parts.
bool has_own_hash(const protocol::Message& message) { return std::holds_alternative<protocol::ChunkPart>(message); }

void require_intact(bool holds) {
  if (!holds) throw Refusal("a message was damaged on its way");
}

}  // namespace

std::string hello_line(const Hello& hello) {
  const std::string words =
      fmt::format("{}{} {} {:x} {:x} {} {} {:x}", kMagic, hello.version, hello.build, hello.cluster, hello.scenario,
                  kLaneNames.at(raw(hello.lane)), hello.address, hello.process);
  return with_checksum(words) + "\n";
}

void require_alike(const Hello& ours, const Hello& theirs) {
  const auto require_same = [](std::string_view what, const auto& our, const auto& their) {
    if (our == their) return;
    throw Refusal(fmt::format(
        "a process with another build, model or scenario is refused: its {} is {}, and ours is {}", what, their, our));
  };
  require_same("wire version", ours.version, theirs.version);
  if (ours.cluster != theirs.cluster) throw Refusal("a process of another cluster is refused");
  require_same("build", ours.build, theirs.build);
  require_same("scenario", fmt::format("{:016x}", ours.scenario), fmt::format("{:016x}", theirs.scenario));
}

std::optional<Hello> HelloReader::feed(std::span<const std::byte>& bytes) {
  while (!bytes.empty()) {
    const auto c = static_cast<char>(bytes.front());
    bytes = bytes.subspan(1);
    if (line_.size() < kMagic.size()) {
      require_hello(c == kMagic[line_.size()]);
    } else if (c == '\n') {
      return parse_hello(line_);
    }
    line_ += c;
    require_hello(c >= ' ' && c <= '~' && line_.size() < kMaxHelloBytes);
  }
  return std::nullopt;
}

std::span<std::byte> MessageReader::space() {
  return missing_.empty() ? std::as_writable_bytes(std::span(&envelope_, 1)).subspan(envelope_bytes_read_) : missing_;
}

std::optional<protocol::Message> MessageReader::filled(std::size_t count) {
  if (missing_.empty()) {
    envelope_bytes_read_ += count;
    if (envelope_bytes_read_ == sizeof envelope_) begin_contents();
    return std::nullopt;
  }
  missing_ = missing_.subspan(count);
  if (!missing_.empty()) return std::nullopt;
  return finish();
}

void MessageReader::begin_contents() {
  envelope_bytes_read_ = 0;
  require_intact(envelope_.own_checksum == checksum_of(envelope_));
  if (envelope_.head_bytes == 0 || envelope_.head_bytes > kMaxPartBytes || envelope_.body_bytes > kMaxPartBytes) {
    throw Refusal("it sent a message of an impossible size");
  }
  const std::size_t size = std::size_t{envelope_.head_bytes} + envelope_.body_bytes;
  const std::size_t padding = -std::size_t{envelope_.head_bytes} % kBodyAlignment;
  missing_ = {contents_.extend(padding + size) + padding, size};
}

protocol::Message MessageReader::finish() {
  const Bytes contents = contents_.share();
  const std::size_t body_at = contents.size() - envelope_.body_bytes;
  const std::string_view head = contents.text().substr(body_at - envelope_.head_bytes, envelope_.head_bytes);
  const Bytes body = envelope_.body_bytes == 0 ? Bytes{} : contents.slice(body_at, envelope_.body_bytes);
  const bool omits_body = !body.empty() && envelope_.contents_checksum == checksum_of(head, {});
  require_intact(omits_body || envelope_.contents_checksum == checksum_of(head, body.text()));
  std::optional<protocol::Message> message = protocol::decode_message(head, body);
  if (!message || (omits_body && !has_own_hash(*message))) throw Refusal("it sent a malformed message");
  return std::move(*message);
}

protocol::EncodedMessage put_in_envelope(protocol::Message message) {
  const bool omits_body = has_own_hash(message);
  return put_in_envelope(encode_message(std::move(message)), omits_body);
}

protocol::EncodedMessage put_in_envelope(protocol::EncodedMessage item, bool checksum_omits_body) {
  ensure(item.head.size() <= kMaxPartBytes && item.body.size() <= kMaxPartBytes, "a message is too large for a link");
  Envelope envelope{u32(item.head.size()), u32(item.body.size()),
                    checksum_of(item.head, checksum_omits_body ? "" : item.body.text())};
  envelope.own_checksum = checksum_of(envelope);
  item.head.insert(0, reinterpret_cast<const char*>(&envelope), sizeof envelope);
  return item;
}

void SendQueue::push(protocol::EncodedMessage enveloped) {
  held_bytes_ += weight(queue_.emplace_back(std::move(enveloped)));
}

void SendQueue::push_hello(const Hello& hello) {
  held_bytes_ += weight(queue_.emplace_front(protocol::EncodedMessage{hello_line(hello)}));
}

std::span<const iovec> SendQueue::gather(std::span<iovec> pieces, std::size_t most_bytes) const {
  std::size_t count = 0;
  std::size_t skip = front_written_;
  for (const protocol::EncodedMessage& item : queue_) {
    for (std::string_view part : {std::string_view(item.head), item.body.text()}) {
      const std::size_t skipped = std::min(skip, part.size());
      skip -= skipped;
      part = part.substr(skipped, most_bytes);
      if (part.empty()) continue;
      pieces[count++] = {const_cast<char*>(part.data()), part.size()};
      most_bytes -= part.size();
      if (count == pieces.size() || most_bytes == 0) return pieces.first(count);
    }
  }
  return pieces.first(count);
}

void SendQueue::written(std::size_t count) {
  front_written_ += count;
  while (!queue_.empty()) {
    const std::size_t size = queue_.front().head.size() + queue_.front().body.size();
    if (front_written_ < size) return;
    front_written_ -= size;
    held_bytes_ -= weight(queue_.front());
    queue_.pop_front();
  }
}

}  // namespace tickgrid::net
