#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "protocol/store/files.hpp"
#include "protocol/transfer/uploader.hpp"

namespace tickgrid::store_test {

using namespace protocol;

using Lines = std::vector<std::string>;

inline const Copyset kStores{{StoreId{0}, "s0", "m0"}, {StoreId{1}, "s1", "m1"}, {StoreId{2}, "s2", "m2"}};

struct Chunk {
  explicit Chunk(std::string_view text, u64 entry = 7, ChunkName::Kind kind = ChunkName::Kind::checkpoint)
      : bytes(Bytes::copy_of(text)),
        ref{{kind, LogIndex{entry}}, text.size(), hash_text(text), {StoreId{0}, StoreId{1}, StoreId{2}}} {}

  ChunkPart part(u64 from, u64 end) const {
    return {ref.name, ref.size, ref.hash, from, bytes.slice(from, end - from)};
  }
  ChunkPart whole() const { return part(0, ref.size); }
  ChunkAck ack(u32 store, ChunkAck::State state, u64 received = 0) const {
    return {ref.name, StoreId{store}, state, received, ref.hash};
  }
  std::string file_name() const { return chunk_file_name(key_of(ref)); }
  Bytes file() const {
    Buffer buffer = begin_chunk_file(key_of(ref), ref.size);
    buffer.append(bytes.span());
    return buffer.share();
  }

  Bytes bytes;
  ChunkRef ref;
};

/// What was said about chunks, a line for each message.
inline Lines transcript(const std::vector<Send>& sends) {
  constexpr std::array kStates{"receiving", "synced", "failed"};
  Lines lines;
  for (const Send& send : sends) {
    const auto say = [&](const std::string& text) { lines.push_back(send.to + ": " + text); };
    std::visit(
        Overloaded{[&](const ChunkPart& part) { say(fmt::format("part {}+{}", part.offset, part.bytes.size())); },
                   [&](const ChunkRequest& ask) { say(fmt::format("request {}+{}", ask.offset, ask.length)); },
                   [&](const ChunkAck& ack) { say(fmt::format("{} {}", kStates[raw(ack.state)], ack.received)); },
                   [&](const ChunkMissing&) { say("missing"); }, [](const auto&) {}},
        send.message);
  }
  return lines;
}

}  // namespace tickgrid::store_test
