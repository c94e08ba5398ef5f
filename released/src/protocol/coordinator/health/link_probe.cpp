#include "protocol/coordinator/health/link_probe.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kMostTests = 4;
constexpr u64 kMostProbeBytes = 2 * MiB;
/// A link that has never been measured is sent small probes first, since a full one might fill it for a minute.
constexpr u64 kFirstProbeBytes = 512;
constexpr u64 kGrowth = 8;
constexpr Duration kLongestEcho = 1s;

Bytes zeros(u64 count) {
  Buffer buffer;
  std::fill_n(buffer.extend(count), count, std::byte{});
  return buffer.share();
}

}  // namespace

void LinkProbe::set_test(u64 bytes, Duration budget) {
  // A run on one machine shows nothing of what a second would have to carry.
  if (bytes > 0) bytes_ = std::clamp(bytes / 2, kLeastFullBytes, kMostProbeBytes);
  budget_ = budget;
}

Duration LinkProbe::time_limit(const Test& test) const {
  // Short ticks leave less time than a busy host may take to wake a process.
  if (test.presumed == Presumed::sound) return std::max(budget_, kUsualPeriod);
  // The first probe may have to make the link.
  return test.against == 0 ? 10 * budget_ : budget_;
}

void LinkProbe::note(Test& test, bool is_in_time) {
  if (test.is_of_own_machine && !is_in_time) ++late_from_own_;
  test.awaits_answer = false;
  if (is_in_time != (test.presumed == Presumed::sound)) {
    if (++test.against == test.probes_to_overturn) test.passed = is_in_time;
  } else if (is_in_time && test.bytes < bytes_) {
    test.bytes = std::min(kGrowth * test.bytes, bytes_);
    test.against = 0;
  } else {
    test.passed = is_in_time;
  }
}

/// On the leader's link, which a probe that is late has probably left.
u64 LinkProbe::bytes_in_flight(Instant now) const {
  u64 bytes = 0;
  for (const auto& [machine, test] : tests_) {
    if (test.awaits_answer && now - test.sent_at <= time_limit(test)) bytes += test.bytes;
  }
  return bytes;
}

/// A probe within the leader's machine would not cross its link, so that is tested against other machines' stores. Each
/// late probe brings the next, in case the fault was theirs.
Address LinkProbe::far_end(const Member& worker, const FailureDetector& detector) const {
  if (worker.machine != own_machine_) return worker.address;
  std::vector<Address> others;
  for (const auto& [id, heard] : detector.stores()) {
    if (heard.heartbeat.location.machine != own_machine_) others.push_back(heard.heartbeat.location.address);
  }
  return others.empty() ? worker.address : others[late_from_own_ % others.size()];
}

std::optional<bool> LinkProbe::test(Instant now, const std::string& machine, const FailureDetector& detector,
                                    Presumed presumed, u32 probes) {
  // A machine may have left the quarantine, in which case nobody continues its test.
  std::erase_if(tests_, [&](const auto& each) { return now - each.second.continued_at > kHeardLately; });
  const auto is_there = [&](const auto& worker) { return worker.second.heartbeat.member.machine == machine; };
  const auto worker = std::ranges::find_if(detector.workers(), is_there);
  if (worker == detector.workers().end()) return std::nullopt;
  if (!tests_.contains(machine) && tests_.size() == kMostTests) return std::nullopt;
  const auto [found, is_new] = tests_.try_emplace(
      machine,
      Test{presumed, machine == own_machine_, presumed == Presumed::sound ? kFirstProbeBytes : bytes_, probes});
  Test& test = found->second;
  if (test.presumed != presumed) return std::nullopt;
  test.continued_at = now;
  if (!is_new) {
    // Silence counts against a sound link only if the worker is running.
    const bool is_overdue = presumed == Presumed::slow ? now - test.sent_at > time_limit(test)
                                                       : worker->second.heartbeat_at - test.sent_at > kLongestEcho;
    if (test.awaits_answer && is_overdue && now - test.sent_at > time_limit(test)) note(test, false);
    if (test.passed) return tests_.extract(found).mapped().passed;
    if (test.awaits_answer || (test.against > 0 && now < test.sent_at + budget_)) return std::nullopt;
  }
  if (bytes_in_flight(now) + test.bytes > std::max(bytes_, test.bytes)) return std::nullopt;
  test.id = ++last_id_;
  test.sent_at = now;
  test.awaits_answer = true;
  effects_.send(far_end(worker->second.heartbeat.member, detector), Lane::tick, Probe{test.id, zeros(test.bytes)});
  return std::nullopt;
}

void LinkProbe::handle(Instant now, const Probe& reply) {
  for (auto& [machine, test] : tests_) {
    if (test.awaits_answer && reply.id == test.id) note(test, now - test.sent_at <= time_limit(test));
  }
}

}  // namespace tickgrid::protocol
