#include "net/admission.hpp"

#include <ctime>

namespace tickgrid::net {
namespace {

constexpr std::size_t kMostHistories = 8192;
/// Light users, and connections that are already admitted, may overdraw the shared budget by this much.
constexpr Duration kOverdraft = 1s;
/// About what it takes to accept a connection and close it.
constexpr Duration kRefusalCost = 20us;

}  // namespace

Duration thread_time() {
  timespec had{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &had);
  return std::chrono::duration_cast<Duration>(had.tv_sec * 1s + had.tv_nsec * 1ns);
}

std::optional<Admission::Ticket> Admission::admit(Instant now, const Source& source, std::function<void()> evict) {
  History& history = history_of(source);
  const Duration overdraft = now >= history.light_use.ready_at() ? kOverdraft : Duration{};
  if (now < history.share.ready_at() || (!history.trusted && now + overdraft < all_sources_.ready_at())) {
    refusals_.spend(now, kRefusalCost);
    history.light_use.spend(now, kRefusalCost);
    return std::nullopt;
  }
  return Ticket{source, connections_.add(source, std::move(evict), history.trusted)};
}

void Admission::charge(Ticket& ticket, Instant now, Duration spent) {
  History& history = history_of(ticket.source);
  history.share.spend(now, spent);
  history.light_use.spend(now, spent);
  all_sources_.spend(now, spent);
  ticket.charged += spent;
}

void Admission::authenticate(Ticket ticket) {
  History& history = history_of(ticket.source);
  history.trusted = true;
  history.share.refund(ticket.charged);
  history.light_use.refund(ticket.charged);
  all_sources_.refund(ticket.charged);
}

Instant Admission::serve_at(const Ticket& ticket) const {
  const History history = known_history(ticket.source);
  return std::max(history.share.ready_at(), history.trusted ? Instant{} : all_sources_.ready_at()) - kOverdraft;
}

bool Admission::must_drop(const Ticket& ticket, Instant now) const {
  const bool is_light = now >= known_history(ticket.source).light_use.ready_at();
  return now + (is_light ? kOverdraft : Duration{}) < serve_at(ticket);
}

Admission::History Admission::known_history(const Source& source) const {
  const auto found = histories_.find(source);
  return found != histories_.end() ? found->second : History{};
}

/// Sources that are forgotten start afresh, which the share of all sources together still bounds.
Admission::History& Admission::history_of(const Source& source) {
  if (histories_.size() >= kMostHistories && !histories_.contains(source)) {
    std::erase_if(histories_, [](const auto& entry) { return !entry.second.trusted; });
    if (histories_.size() > kMostHistories / 2) histories_.clear();
  }
  return histories_[source];
}

}  // namespace tickgrid::net
