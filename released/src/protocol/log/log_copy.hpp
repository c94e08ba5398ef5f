// One etcd member's copy of the log, and how it is checked. etcd has no checksums on its database, and each member
// answers from its own, so nothing that is read from it is used before it has passed these checks.
//
//   head                  who leads, and where the log ends. Every transaction compares it, and changes it
//   base/INDEX/PART       the run's image after that entry
//   log/INDEX/PART        each entry since
//
// The head ends with its own checksum. It holds the hashes of the base and of the last entry, and each entry holds the
// hash of the one before. A key that is missing, renamed or outdated therefore fails just as a changed value does.
#pragma once

#include <map>

#include "protocol/codec.hpp"

namespace tickgrid::protocol {

/// Values by their keys, without the run's prefix.
using LogCopy = std::map<std::string, std::string>;

std::string with_checksum(std::string value);
bool has_valid_checksum(std::string_view stored);

std::string encode_head(const Head& head);
/// Nothing if the checksum fails. Throws a Violation for a sound head of another format.
std::optional<Head> decode_head(std::string_view stored);
/// The head that a member has answered with. Having none is valid, and older than any other.
std::optional<Head> head_in(const std::optional<std::string>& answer);
/// Whether `a` was written before `b`, if both belong to one history. It orders any two heads that differ.
bool is_older(const Head& a, const Head& b);

/// What the keys of a value's parts begin with. `folder` is "base" or "log".
std::string key_prefix(std::string_view folder, LogIndex index);
/// The range of the keys of all later values, or of those `through` one: from <= key < end.
std::pair<std::string, std::string> keys_after(std::string_view folder, LogIndex index,
                                               std::optional<LogIndex> through = {});
std::string joined_parts(const LogCopy& copy, const std::string& prefix);

struct MergedLog {
  /// The base and the entries that the head refers to, each in one part.
  LogCopy values;
  /// If this is not empty, it names a value of which no copy is sound, and `values` is incomplete.
  std::string lost;
};

/// Takes each value from any copy in which it has the right hash. With `after`, it takes only the later entries.
MergedLog merge_copies(const Head& head, std::span<const LogCopy* const> copies, std::optional<LogIndex> after = {});

/// These complete a sentence that begins with a member's name.
inline constexpr std::string_view kDamagedHead = "has a head that fails its checksum, or is of an older format";
inline constexpr std::string_view kDivergedHead = "has a different head from the other members";
/// What is wrong with a copy when it is checked against its own head, in the same form. It is empty if nothing is.
std::string find_damage(const LogCopy& copy);

/// How many of etcd's members must give the same answer, so that one of them is sound while a minority is not.
constexpr std::size_t members_needed(std::size_t members) { return (members + 1) / 2; }

}  // namespace tickgrid::protocol
