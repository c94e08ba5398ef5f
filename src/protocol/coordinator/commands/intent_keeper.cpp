#include "protocol/coordinator/commands/intent_keeper.hpp"

namespace tickgrid::protocol {
namespace {

/// Far more than an operator gives in the few seconds for which a gateway repeats one.
constexpr std::size_t kMostRemembered = 256;
/// Clients are told a stop's id in JSON, whose readers may keep numbers as doubles.
constexpr u64 kStopIds = u64{1} << 52;

bool has(const Commanded& commanded, u64 request) { return std::ranges::count(commanded.requests, request) > 0; }

/// All the machines' departures for one stop count as one request.
u64 departure_for(u64 stop) { return ~stop; }

}  // namespace

bool IntentKeeper::is_outrun(const Command& command) const {
  const auto* intent = std::get_if<Intent>(&command.action);
  const auto* hold = std::get_if<Command::Hold>(&command.action);
  // A client's retry is outrun by its own first try, and asks for what holds already.
  const bool is_plain = intent_ == Intent::pause ? commanded_.holder == 0 : !commanded_.keeps_pause;
  const bool changes_intent = (intent != nullptr && (*intent != intent_ || !is_plain)) ||
                              (hold != nullptr && (hold->lifts || intent_ == Intent::run)) ||
                              (std::holds_alternative<Command::Suspend>(command.action) && intent_ != Intent::stop);
  if (has(commanded_, command.request)) return false;
  const Commanded& logged = context_.metadata().commanded;
  if (rearranges(command.action)) return command.log_end < logged.last_order();
  return changes_intent && command.log_end < logged.entry;
}

bool IntentKeeper::note(u64 request) {
  if (!remember(request)) return false;
  last_order_ = request;
  return true;
}

bool IntentKeeper::note_repartition(u64 request) {
  // The run's own build may be unable to read where that is noted.
  if (context_.awaits_upgrade() || !remember(request)) return false;
  last_repartition_ = request;
  return true;
}

bool IntentKeeper::remember(u64 request) {
  if (has(commanded_, request)) return false;
  if (commanded_.requests.size() == kMostRemembered) commanded_.requests.erase(commanded_.requests.begin());
  commanded_.requests.push_back(request);
  return true;
}

bool IntentKeeper::obey(u64 request, Intent intent, bool may_be_cold) {
  if (!note(request)) return false;
  const bool had_departed = has_any_departed();
  intent_ = intent;
  commanded_.holder = intent == Intent::stop ? 1 + request % kStopIds : 0;
  if (had_departed) note_departure(commanded_.holder);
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

bool IntentKeeper::note_departure(u64 stop) {
  if (intent_ != Intent::stop || commanded_.holder != stop) return false;
  note(departure_for(stop));
  return true;
}

bool IntentKeeper::has_any_departed() const {
  return intent_ == Intent::stop && has(commanded_, departure_for(commanded_.holder));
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
  const bool is_kept = context_.options.keeps_stops && !has_any_departed();
  if (intent_ == Intent::stop && !stops_this_launch() && !is_kept) lift();
  commanded_.launch.clear();
}

void IntentKeeper::propose(Entry& entry, bool may_be_cold) {
  const RunMetadata& metadata = context_.metadata();
  if (!may_be_cold) commanded_.launch.clear();
  const auto is_new = [&](std::optional<u64> one) { return one && has(commanded_, *one) && !has_logged(*one); };
  const LogIndex next = successor(context_.state().position().index);
  if (is_new(last_repartition_)) commanded_.repartition_entry = next;
  if (is_new(last_order_)) {
    commanded_.entry = next;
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
