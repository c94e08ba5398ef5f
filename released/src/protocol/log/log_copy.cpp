#include "protocol/log/log_copy.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kChecksumDigits = 16;

std::string checksum_of(std::string_view value) { return fmt::format("{:0{}x}", hash_text(value), kChecksumDigits); }

std::string_view without_checksum(std::string_view stored) { return stored.substr(0, stored.size() - kChecksumDigits); }

std::optional<std::string> find_value(std::span<const LogCopy* const> copies, const std::string& prefix, u64 hash) {
  for (const LogCopy* copy : copies) {
    if (std::string value = joined_parts(*copy, prefix); hash_text(value) == hash) return value;
  }
  return std::nullopt;
}

}  // namespace

std::string with_checksum(std::string value) {
  value += checksum_of(value);
  return value;
}

bool has_valid_checksum(std::string_view stored) {
  return stored.size() >= kChecksumDigits && stored.ends_with(checksum_of(without_checksum(stored)));
}

std::string encode_head(const Head& head) { return with_checksum(encode(head)); }

std::optional<Head> decode_head(std::string_view stored) {
  if (!has_valid_checksum(stored)) return std::nullopt;
  return decode<Head>(without_checksum(stored));
}

std::optional<Head> head_in(const std::optional<std::string>& answer) { return answer ? decode_head(*answer) : Head{}; }

bool is_older(const Head& a, const Head& b) {
  return std::tie(a.term, a.writes, a.incarnation) < std::tie(b.term, b.writes, b.incarnation);
}

std::string key_prefix(std::string_view folder, LogIndex index) {
  return fmt::format("{}/{:016x}/", folder, raw(index));
}

std::pair<std::string, std::string> keys_after(std::string_view folder, LogIndex index,
                                               std::optional<LogIndex> through) {
  return {key_prefix(folder, successor(index)),
          key_prefix(folder, through ? successor(*through) : LogIndex{UINT64_MAX})};
}

std::string joined_parts(const LogCopy& copy, const std::string& prefix) {
  std::string value;
  for (auto part = copy.lower_bound(prefix); part != copy.end() && part->first.starts_with(prefix); ++part)
    value += part->second;
  return value;
}

MergedLog merge_copies(const Head& head, std::span<const LogCopy* const> copies, std::optional<LogIndex> after) {
  MergedLog merged;
  u64 hash = head.position.hash;
  for (u64 index = raw(head.position.index); index > raw(std::max(head.base, after.value_or(LogIndex{}))); --index) {
    const std::string prefix = key_prefix("log", LogIndex{index});
    std::optional<std::string> entry = find_value(copies, prefix, hash);
    if (!entry) return {.lost = fmt::format("entry {} of the log", index)};
    hash = decode<Entry>(*entry).previous_hash;
    merged.values[prefix] = *std::move(entry);
  }
  if (after || head.base == LogIndex{}) return merged;
  const std::string prefix = key_prefix("base", head.base);
  std::optional<std::string> base = find_value(copies, prefix, head.base_hash);
  if (!base) return {.lost = "the log's base image"};
  merged.values[prefix] = *std::move(base);
  return merged;
}

std::string find_damage(const LogCopy& copy) {
  if (!copy.contains("head")) return copy.empty() ? "" : "has lost the log's head";
  const std::optional<Head> head = decode_head(copy.at("head"));
  if (!head) return std::string(kDamagedHead);
  const std::string lost = merge_copies(*head, std::array{&copy}).lost;
  return lost.empty() ? "" : "has no sound copy of " + lost;
}

}  // namespace tickgrid::protocol
