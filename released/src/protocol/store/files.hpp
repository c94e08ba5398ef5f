// The files in a store's folder. docs/reference/formats.md describes them.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// What a chunk's file is named after. With the hash in it, no write can replace a chunk by different bytes.
struct ChunkKey {
  ChunkName name;
  u64 hash = 0;

  friend auto operator<=>(const ChunkKey&, const ChunkKey&) = default;
};

inline ChunkKey key_of(const ChunkRef& ref) { return {ref.name, ref.hash}; }

std::string chunk_file_name(const ChunkKey& key);
/// Nothing for any other file.
std::optional<ChunkKey> parse_chunk_file_name(std::string_view file);

inline constexpr std::size_t kChunkHeaderBytes = 48;

/// A file's header, with room to append the chunk's `size` bytes.
Buffer begin_chunk_file(const ChunkKey& key, u64 size);
/// What is wrong with the file, in words for an operator. Empty if it holds exactly this chunk.
std::string chunk_file_damage(const ChunkKey& key, std::span<const std::byte> file);
/// The chunk in a sound file.
inline Bytes chunk_in(const Bytes& file) { return file.slice(kChunkHeaderBytes, file.size() - kChunkHeaderBytes); }

inline constexpr std::string_view kWitnessFile = "witness";

Bytes witness_file(LogPosition position, Provenance provenance = {}, const Essentials& essentials = {});
/// Each gives nothing if the file is damaged.
std::optional<LogPosition> parse_witness_file(std::span<const std::byte> file);
std::optional<Provenance> provenance_in_witness_file(std::span<const std::byte> file);
/// Of a sound file. They are empty if its store kept none.
Essentials essentials_in_witness_file(std::span<const std::byte> file);
/// The storage version of the build that wrote it. Nothing if the file is damaged.
std::optional<u64> version_of_witness_file(std::span<const std::byte> file);

}  // namespace tickgrid::protocol
