// Judges etcd's members from outside the coordinators, for `verify` and for the supervisor that replaces a damaged one.
#pragma once

#include "protocol/log/log_copy.hpp"

namespace tickgrid::protocol {

/// What one member answered. Every member is asked for its head once before any is asked again, so that heads can be
/// compared although a leader keeps changing them: between sound members, no second head is older than a first.
struct MemberSample {
  std::optional<std::string> first_head;
  std::optional<std::string> second_head;
  /// Every key, if they were asked for. They are read last.
  std::optional<LogCopy> copy;
  /// etcd's own id for the member.
  u64 identity = 0;
};

/// One for each member, with nothing for those that did not answer.
using MemberSamples = std::span<const std::optional<MemberSample>>;

/// Completes a sentence that begins with the name of a member that answered. It is empty if the member is sound.
std::string find_damage(MemberSamples all, std::size_t member);

/// The sound member from which a damaged one should be rebuilt now. There is none while giving up the damaged member
/// would cost etcd its quorum, or might cost the last copy of something. All the copies must have been read.
std::optional<std::size_t> choose_donor(MemberSamples all, std::size_t damaged);

/// A head that the other members do not contradict, with a sound copy of every value that it refers to.
std::optional<std::pair<Head, LogCopy>> readable_log(MemberSamples all);

}  // namespace tickgrid::protocol
