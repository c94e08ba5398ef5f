#include "protocol/store/files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/hash.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::protocol {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic kChunkMagic{'T', 'G', '-', 'C', 'H', 'U', 'N', 'K'};
constexpr Magic kWitnessMagic{'T', 'G', '-', 'W', 'I', 'T', 'N', 'S'};
constexpr std::size_t kPositionOffset = sizeof(Magic) + sizeof(u64);
constexpr std::size_t kProvenanceOffset = kPositionOffset + sizeof(LogPosition);
constexpr std::size_t kEssentialsOffset = kProvenanceOffset + sizeof(Provenance);
constexpr std::size_t kPlainEssentialsBytes = offsetof(Essentials, refusals);
constexpr u64 kVersionOfWholeEssentials = 15;

struct ChunkHeader {
  Magic magic = kChunkMagic;
  u32 version = kPlainStorageVersion;
  u32 kind = 0;
  LogIndex entry{};
  WorkerId worker{};
  u32 part = 0;
  u64 size = 0;
  u64 hash = 0;

  friend bool operator==(const ChunkHeader&, const ChunkHeader&) = default;
};
static_assert(sizeof(ChunkHeader) == kChunkHeaderBytes && std::has_unique_object_representations_v<ChunkHeader>);

ChunkHeader header_of(const ChunkKey& key, u64 size, u32 version) {
  const ChunkName& name = key.name;
  return {kChunkMagic, version, raw(name.kind), name.entry, name.worker, name.part, size, key.hash};
}

/// Reads the number after the next hyphen. If there is none, the name will not survive being printed again.
template <class Number>
Number next_number(std::string_view& text, int base = 10) {
  text.remove_prefix(std::min(text.size(), text.find('-') + 1));
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

}  // namespace

std::string chunk_file_name(const ChunkKey& key) {
  const ChunkName& name = key.name;
  return fmt::format("{}-{}-{}-{}-{:016x}.chunk", name.kind == ChunkName::Kind::archive ? "archive" : "checkpoint",
                     raw(name.entry), raw(name.worker), name.part, key.hash);
}

std::optional<ChunkKey> parse_chunk_file_name(std::string_view file) {
  std::string_view rest = file;
  ChunkKey key;
  key.name.kind = file.starts_with("archive") ? ChunkName::Kind::archive : ChunkName::Kind::checkpoint;
  key.name.entry = LogIndex{next_number<u64>(rest)};
  key.name.worker = WorkerId{next_number<u32>(rest)};
  key.name.part = next_number<u32>(rest);
  key.hash = next_number<u64>(rest, 16);
  return chunk_file_name(key) == file ? std::optional(key) : std::nullopt;
}

Buffer begin_chunk_file(const ChunkKey& key, u64 size) {
  Buffer file(kChunkHeaderBytes + std::min(size, kLargeChunkBytes));
  file.append_value(header_of(key, size, kPlainStorageVersion));
  return file;
}

std::string chunk_file_damage(const ChunkKey& key, std::span<const std::byte> file) {
  if (file.size() < kChunkHeaderBytes) return "it is cut off within its header";
  const auto header = read_value<ChunkHeader>(file.data());
  const auto chunk = file.subspan(kChunkHeaderBytes);
  if (header.magic != kChunkMagic) return "it is not a chunk's file";
  if (!can_read_storage(header.version)) return "it is in " + describe_unreadable_storage(header.version);
  if (header.version > kPlainStorageVersion) return "no chunk has its version";
  if (header != header_of(key, header.size, header.version)) return "its header names another chunk";
  if (header.size != chunk.size()) return fmt::format("it holds {} bytes of {}", chunk.size(), header.size);
  if (hash_bytes(chunk) != key.hash) return "its bytes do not match their hash";
  return {};
}

Bytes witness_file(LogPosition position, Provenance provenance, const Essentials& essentials) {
  const bool is_plain = essentials == essentials.plain();
  Buffer file;
  file.append_value(kWitnessMagic);
  file.append_value(is_plain ? u64{kPlainStorageVersion} : kVersionOfWholeEssentials);
  file.append_value(position);
  file.append_value(provenance);
  if (essentials != Essentials{})
    file.append(std::as_bytes(std::span(&essentials, 1)).first(is_plain ? kPlainEssentialsBytes : sizeof essentials));
  file.append_value(hash_bytes(file.span()));
  return file.share();
}

std::optional<LogPosition> parse_witness_file(std::span<const std::byte> file) {
  constexpr std::size_t kLeastBytes = kEssentialsOffset + sizeof(u64);
  constexpr std::array kSizes{kLeastBytes, kLeastBytes + kPlainEssentialsBytes, kLeastBytes + sizeof(Essentials)};
  if (std::ranges::count(kSizes, file.size()) == 0) return std::nullopt;
  if (read_value<Magic>(file.data()) != kWitnessMagic) return std::nullopt;
  if (!can_read_storage(version_of_witness_file(file).value_or(0))) return std::nullopt;
  return read_value<LogPosition>(file.data() + kPositionOffset);
}

std::optional<Provenance> provenance_in_witness_file(std::span<const std::byte> file) {
  if (!parse_witness_file(file)) return std::nullopt;
  return read_value<Provenance>(file.data() + kProvenanceOffset);
}

Essentials essentials_in_witness_file(std::span<const std::byte> file) {
  Essentials essentials;
  if (file.size() < kEssentialsOffset + kPlainEssentialsBytes) return essentials;
  const bool is_plain = file.size() < kEssentialsOffset + sizeof essentials;
  std::ranges::copy(file.subspan(kEssentialsOffset, is_plain ? kPlainEssentialsBytes : sizeof essentials),
                    std::as_writable_bytes(std::span(&essentials, 1)).begin());
  return essentials;
}

std::optional<u64> version_of_witness_file(std::span<const std::byte> file) {
  if (file.size() < sizeof(Magic) + 2 * sizeof(u64)) return std::nullopt;
  const std::span hashed = file.first(file.size() - sizeof(u64));
  if (hash_bytes(hashed) != read_value<u64>(file.data() + hashed.size())) return std::nullopt;
  return read_value<u64>(file.data() + sizeof(Magic));
}

}  // namespace tickgrid::protocol
