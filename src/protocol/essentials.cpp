#include "protocol/essentials.hpp"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kLinkBytes = sizeof(u64);

struct InputHeader {
  Tick tick = 0;
  u32 key_bytes = 0;
  u32 json_bytes = 0;
};
static_assert(sizeof(InputHeader) == 16 && std::has_unique_object_representations_v<InputHeader>);
/// In `key_bytes`: the input's `body_hash` follows its JSON.
constexpr u32 kHasBodyHash = u32{1} << 31;

std::string_view take(std::string_view& text, std::size_t bytes) {
  ensure(bytes <= text.size(), "a text of the stores' essentials ends within an item");
  return std::exchange(text, text.substr(bytes)).substr(0, bytes);
}

template <class Value>
Value take_value(std::string_view& text) {
  return read_value<Value>(reinterpret_cast<const std::byte*>(take(text, sizeof(Value)).data()));
}

}  // namespace

bool is_piece(u64 hash, const Bytes& bytes) { return bytes.size() > kLinkBytes && hash_bytes(bytes.span()) == hash; }

std::string piece_file_name(u64 hash) { return fmt::format("{:016x}.piece", hash); }

std::optional<u64> parse_piece_file_name(std::string_view file) {
  u64 hash = 0;
  std::from_chars(file.data(), file.data() + file.size(), hash, 16);
  return piece_file_name(hash) == file ? std::optional(hash) : std::nullopt;
}

u64 extend_chain(Pieces& pieces, u64 last, std::string_view text) {
  while (!text.empty()) {
    Buffer piece;
    if (last != 0 && pieces.at(last).size() < kPieceBytes)
      piece.append(pieces.at(last).span());
    else
      piece.append_value(last);
    const std::string_view taken = text.substr(0, kPieceBytes - piece.size());
    piece.append(std::as_bytes(std::span(taken)));
    text.remove_prefix(taken.size());
    last = hash_bytes(piece.span());
    pieces[last] = piece.share();
  }
  return last;
}

std::vector<u64> chain_of(const Pieces& pieces, u64 last) {
  std::vector<u64> chain;
  while (last != 0) {
    chain.push_back(last);
    const auto piece = pieces.find(last);
    last = piece != pieces.end() ? read_value<u64>(piece->second.data()) : 0;
  }
  return chain;
}

std::vector<u64> chains_of(const Pieces& pieces, const Essentials& essentials) {
  std::vector<u64> all;
  for (const u64 last : essentials.chains()) std::ranges::copy(chain_of(pieces, last), std::back_inserter(all));
  return all;
}

std::optional<std::string> text_of_chain(const Pieces& pieces, u64 last) {
  const std::vector<u64> chain = chain_of(pieces, last);
  std::string text;
  for (const u64 hash : chain | std::views::reverse) {
    if (!pieces.contains(hash)) return std::nullopt;
    text += pieces.at(hash).text().substr(kLinkBytes);
  }
  return text;
}

std::string pack_inputs(std::span<const Input> inputs) {
  std::string text;
  for (const Input& input : inputs) {
    const InputHeader header{input.tick, u32(input.key.size()) | (input.body_hash ? kHasBodyHash : 0),
                             u32(input.json.size())};
    text.append(reinterpret_cast<const char*>(&header), sizeof header).append(input.key).append(input.json);
    if (input.body_hash) text.append(reinterpret_cast<const char*>(&*input.body_hash), sizeof(u64));
  }
  return text;
}

std::vector<Input> unpack_inputs(std::string_view text) {
  std::vector<Input> inputs;
  while (!text.empty()) {
    const auto header = take_value<InputHeader>(text);
    inputs.push_back({header.tick, std::string(take(text, header.key_bytes & ~kHasBodyHash)),
                      std::string(take(text, header.json_bytes))});
    if ((header.key_bytes & kHasBodyHash) != 0) inputs.back().body_hash = take_value<u64>(text);
  }
  return inputs;
}

template <class Stored>
std::string pack(const Stored& item) {
  const std::string encoded = encode(item);
  const auto bytes = u32(encoded.size());
  return std::string(reinterpret_cast<const char*>(&bytes), sizeof bytes) + encoded;
}

template <class Stored>
std::vector<Stored> unpack(std::string_view text) {
  std::vector<Stored> items;
  while (!text.empty()) items.push_back(decode<Stored>(take(text, take_value<u32>(text))));
  return items;
}

template std::string pack(const RefusedInput&);
template std::string pack(const TickRecord&);
template std::vector<RefusedInput> unpack(std::string_view);
template std::vector<TickRecord> unpack(std::string_view);

}  // namespace tickgrid::protocol
