#include "protocol/coordinator/health/link_probe.hpp"

#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kMostTests = 4;
constexpr u64 kMostProbeBytes = 2 * MiB;
/// A link that has never been measured is sent small probes first, since a full one might fill it for a minute.
constexpr u64 kFirstProbeBytes = 512;
constexpr u64 kGrowth = 8;
constexpr Duration kLongestEcho = 1s;
constexpr u32 kProbesToPass = 10;
/// A probe of a suspect at work waits behind its frames. It gets this many times as long as a control's, so that the
/// worst of many busy links passes.
constexpr int kAllowanceAtWork = 4;
/// Sound links stall for up to a second.
constexpr Duration kLateForLong = 2s;
/// If no other link passes in this time, the test shows nothing.
constexpr Duration kLongestTest = 30s;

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
  if (test.presumed == Presumed::sound)
    return std::max(budget_, kUsualPeriod) * (test.is_at_work && !test.is_control ? kAllowanceAtWork : 1);
  // The first probe of an idle machine may have to make the link, and no tick waits for it.
  return test.against == 0 && !test.is_at_work ? 10 * budget_ : budget_;
}

void LinkProbe::note(Instant now, Test& test, bool is_in_time) {
  if (test.is_of_own_machine && !is_in_time) ++late_from_own_;
  test.awaits_answer = false;
  if (is_in_time != (test.presumed == Presumed::sound)) {
    ++test.against;
    if (is_in_time && test.against == kProbesToPass) test.passed = true;
    if (is_in_time) return;
    if (now - test.against_since >= kLongestTest) test.passed = true;
    if (test.is_control || (test.follows_control && now - test.against_since >= kLateForLong)) test.passed = false;
  } else if (is_in_time && test.bytes < bytes_) {
    test.bytes = std::min(kGrowth * test.bytes, bytes_);
    test.against = 0;
  } else if (test.presumed == Presumed::slow_or_busy && test.excused < test.against) {
    ++test.excused;
  } else {
    test.passed = is_in_time;
  }
}

/// On the leader's link, which a probe that is late has probably left.
u64 LinkProbe::bytes_in_flight(Instant now) const {
  u64 bytes = 0;
  for (const auto& [machine, test] : tests_) {
    if (test.awaits_answer && now - test.sent_at <= time_limit({.presumed = test.presumed, .against = test.against}))
      bytes += test.bytes;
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
                                    Presumed presumed) {
  // A machine may have left the quarantine, in which case nobody continues its test.
  std::erase_if(tests_, [&](const auto& each) { return now - each.second.continued_at > kHeardLately; });
  if (!tests_.contains(machine) && tests_.size() >= kMostTests) return std::nullopt;
  const u64 first_bytes = presumed == Presumed::sound ? kFirstProbeBytes : bytes_;
  const std::optional<bool> passed = go_on(now, machine, detector, {presumed, machine == own_machine_, first_bytes});
  if (passed || presumed != Presumed::sound || !tests_.contains(machine)) return passed;
  const Test& test = tests_.at(machine);
  const bool is_late = test.against > 0 || (test.awaits_answer && now - test.sent_at > time_limit(test));
  if (is_late && !test.is_control && control_passed_at_ <= test.against_since) test_a_control(now, detector);
  return std::nullopt;
}

/// The machines take turns. A spare will not do, since its idle link passes even if all the others are full.
void LinkProbe::test_a_control(Instant now, const FailureDetector& detector) {
  const auto begun = std::ranges::find_if(tests_, [](const auto& each) { return each.second.is_control; });
  std::string machine = begun != tests_.end() ? begun->first : "";
  if (machine.empty()) {
    std::vector<const Member*> at_work;
    for (const auto& [id, heard] : detector.workers()) {
      const WorkerHeartbeat& one = heard.heartbeat;
      if (one.phase != WorkerHeartbeat::Phase::idle && !tests_.contains(one.member.machine))
        at_work.push_back(&one.member);
    }
    if (at_work.empty()) return;
    machine = at_work[controls_++ % at_work.size()]->machine;
  }
  if (go_on(now, machine, detector, {Presumed::sound, machine == own_machine_, kFirstProbeBytes, true}) == true)
    control_passed_at_ = now;
}

std::optional<bool> LinkProbe::go_on(Instant now, const std::string& machine, const FailureDetector& detector,
                                     Test fresh) {
  const auto is_there = [&](const auto& worker) { return worker.second.heartbeat.member.machine == machine; };
  const auto worker = std::ranges::find_if(detector.workers(), is_there);
  if (worker == detector.workers().end()) return std::nullopt;
  const auto [found, is_new] = tests_.try_emplace(machine, fresh);
  Test& test = found->second;
  if (test.presumed != fresh.presumed || test.is_control != fresh.is_control) return std::nullopt;
  test.continued_at = now;
  test.is_at_work = worker->second.heartbeat.phase != WorkerHeartbeat::Phase::idle;
  if (!is_new) {
    // Silence counts against a link that may be sound only if the worker is running.
    const bool is_overdue =
        test.presumed == Presumed::slow || worker->second.heartbeat_at - test.sent_at > kLongestEcho;
    if (test.awaits_answer && is_overdue && now - test.sent_at > time_limit(test)) note(now, test, false);
    if (test.passed) return tests_.extract(found).mapped().passed;
    // If all links are full, the probes grow rarer.
    const bool is_in_vain = test.presumed == Presumed::sound && control_passed_at_ <= test.against_since;
    const Duration pause = std::max(budget_, is_in_vain ? test.sent_at - test.against_since : 0s);
    if (test.awaits_answer || (test.against > 0 && now < test.sent_at + pause)) return std::nullopt;
  }
  if (bytes_in_flight(now) + test.bytes > std::max(bytes_, test.bytes)) return std::nullopt;
  if (test.against == 0) test.against_since = now;
  test.follows_control = control_passed_at_ > test.against_since;
  test.id = ++last_id_;
  test.sent_at = now;
  test.awaits_answer = true;
  effects_.send(far_end(worker->second.heartbeat.member, detector), Lane::tick, Probe{test.id, zeros(test.bytes)});
  return std::nullopt;
}

void LinkProbe::handle(Instant now, const Probe& reply) {
  for (auto& [machine, test] : tests_) {
    if (test.awaits_answer && reply.id == test.id) note(now, test, now - test.sent_at <= time_limit(test));
  }
}

}  // namespace tickgrid::protocol
