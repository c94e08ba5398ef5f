#include "protocol/coordinator/commands/intent_keeper.hpp"

namespace tickgrid::protocol {
namespace {

/// Far more than an operator gives in the few seconds for which a gateway repeats one.
constexpr std::size_t kMostRemembered = 256;
/// Clients are told a stop's id in JSON, whose readers may keep numbers as doubles.
constexpr u64 kStopIds = u64{1} << 52;

bool has(const Commanded& commanded, u64 request) { return std::ranges::count(commanded.requests, request) > 0; }

}  // namespace

bool IntentKeeper::is_outrun(const Command& command) const {
  const bool sets_intent = std::holds_alternative<Intent>(command.action) ||
                           std::holds_alternative<Command::Hold>(command.action) ||
                           std::holds_alternative<Command::Suspend>(command.action);
  return sets_intent && command.log_end < context_.metadata().commanded.entry && !has(commanded_, command.request);
}

bool IntentKeeper::note(u64 request) {
  if (has(commanded_, request)) return false;
  if (commanded_.requests.size() == kMostRemembered) commanded_.requests.erase(commanded_.requests.begin());
  commanded_.requests.push_back(request);
  return true;
}

bool IntentKeeper::obey(u64 request, Intent intent, bool may_be_cold) {
  if (!note(request)) return false;
  intent_ = intent;
  commanded_.holder = intent == Intent::stop ? 1 + request % kStopIds : 0;
  commanded_.keeps_pause = false;
  commanded_.launch.clear();
  if (intent == Intent::stop && may_be_cold) commanded_.launch.push_back(context_.options.incarnation);
  return true;
}

void IntentKeeper::obey(u64 request, Command::Hold hold) {
  if (!note(request) || (hold.lifts ? commanded_.holder != hold.holder : intent_ != Intent::run)) return;
  if (hold.lifts) return lift();
  intent_ = Intent::pause;
  commanded_.holder = hold.holder;
}

void IntentKeeper::suspend(u64 request, bool may_be_cold) {
  const bool is_paused = commanded_.keeps_pause || (intent_ == Intent::pause && commanded_.holder == 0);
  if (obey(request, Intent::stop, may_be_cold)) commanded_.keeps_pause = is_paused;
}

void IntentKeeper::lift() {
  intent_ = std::exchange(commanded_.keeps_pause, false) ? Intent::pause : Intent::run;
  commanded_.holder = 0;
}

bool IntentKeeper::has_logged(u64 request) const { return has(context_.metadata().commanded, request); }

bool IntentKeeper::stops_this_launch() const {
  const auto was_there = [&](Incarnation process) { return std::ranges::count(commanded_.launch, process) > 0; };
  const auto store_was_there = [&](const auto& store) { return was_there(store.second.heartbeat.incarnation); };
  return was_there(context_.options.incarnation) || std::ranges::any_of(context_.detector.stores(), store_was_there);
}

void IntentKeeper::begin_launch() {
  if (intent_ == Intent::stop && !stops_this_launch()) lift();
  commanded_.launch.clear();
}

void IntentKeeper::propose(Entry& entry, bool may_be_cold) {
  const RunMetadata& metadata = context_.metadata();
  if (!may_be_cold) commanded_.launch.clear();
  if (commanded_.requests != metadata.commanded.requests) {
    commanded_.entry = successor(context_.state().position().index);
    // The stores outlive this leader, but not the launch.
    if (stops_this_launch()) {
      commanded_.launch = {context_.options.incarnation};
      for (const auto& [id, heard] : context_.detector.stores())
        commanded_.launch.push_back(heard.heartbeat.incarnation);
    }
  }
  if (intent_ != metadata.intent) entry.metadata.emplace_back(intent_);
  if (commanded_ != metadata.commanded) entry.metadata.emplace_back(commanded_);
}

}  // namespace tickgrid::protocol
