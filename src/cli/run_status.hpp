// What a gateway says of a run, and how commands ask it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/process/http_client.hpp"
#include "protocol/ids.hpp"

namespace tickgrid {

struct WorkerStatus {
  u32 id = 0;
  std::string machine;
  u64 cells = 0;
  double busy_ms = 0;
  u64 memory_bytes = 0;
  bool leaving = false;
};

/// The run has halted because it was computed by another build than the cluster's.
struct PendingUpgrade {
  std::string from;
  std::string to;
  Tick through_tick = kNoTick;  ///< the last that was published
};

/// The answer to GET /v1/status.
struct RunStatus {
  std::string state = "starting";
  std::string reason;
  /// Where the workers are, which after a rollback is behind the newest tick published.
  Tick tick = kNoTick;
  /// No later tick has been published. A gateway may not know that yet.
  std::optional<Tick> highest_tick;
  Tick saved_tick = kNoTick;
  bool save_pending = false;
  Tick last_tick = kNoTick;  ///< unknown until there is a leader
  /// If not 0, the run has been told to end before a tick that it may have published.
  Tick ticks_needed = 0;
  /// Of the newest tick. The workers' own figures are 0 until the gateway has seen a tick computed.
  u64 cells = 0;
  u64 epoch = 0;
  u64 generation = 0;
  std::optional<u32> leader;
  bool at_rest = false;
  std::string intent;
  u64 stop_id = 0;
  std::string alarm;
  u64 missing_copies = 0;
  bool saved_tick_is_held = true;
  Tick given_up_tick = kNoTick;
  bool everyone_is_leaving = false;
  /// The id that was drawn when the run was founded.
  std::string run;
  std::optional<PendingUpgrade> upgrade;
  std::vector<WorkerStatus> workers;

  /// Nothing if the text is not a status.
  static std::optional<RunStatus> parse(std::string_view text);

  bool finished() const {
    return last_tick != kNoTick && saved_tick >= last_tick && saved_tick_is_held && !upgrade && ticks_needed == 0;
  }
  /// Whether an operator's `stop` has brought it to rest, and saved all that this launch can.
  bool stopped() const {
    const bool can_replay = !upgrade && ticks_needed == 0;
    return intent == "stop" && at_rest && (saved_tick >= tick || !can_replay) && saved_tick_is_held &&
           (state == "halted" || state == "finished");
  }
  bool alarmed() const { return !alarm.empty() && reason == alarm; }

  /// The busiest worker's time, which is what a tick waits for.
  double tick_ms() const;
  /// The busiest worker's time over the mean.
  double balance() const;
};

/// Asks one of a run's gateways, and turns to the next when that one does not answer, answers 503, or hears no leader.
class GatewayClient {
 public:
  explicit GatewayClient(const std::vector<HttpServer>& gateways);

  /// As HttpClient's.
  void give_up_when(const std::function<bool()>& is_interrupted);

  HttpAnswer get(const std::string& target, Duration patience);
  HttpAnswer post(const std::string& target, Duration patience);
  /// For an order that must not be repeated: it goes to one gateway, whatever that answers.
  HttpAnswer post_once(const std::string& target, Duration patience);
  std::optional<RunStatus> status(Duration patience);
  /// The status without its workers, which costs the gateway the same however many there are.
  std::optional<RunStatus> brief_status(Duration patience);

  /// From now on, the first run that answers is the only one that will. Another at its address answers 412.
  void keep_to_one_run() { run_.emplace(); }

  /// Of the gateway whose answer was returned last.
  const std::string& url() const { return gateways_[current_].url(); }
  /// Whether any has ever answered, so that a silence is no mistake in the address.
  bool has_answered() const { return has_answered_; }

 private:
  HttpAnswer ask(const std::function<HttpAnswer(HttpClient&)>& request, bool is_status);
  HttpAnswer ask_one(HttpClient& gateway, const std::function<HttpAnswer(HttpClient&)>& request);

  std::vector<HttpClient> gateways_;
  std::size_t current_ = 0;
  bool has_answered_ = false;
  /// Set if it keeps to one run, and empty until that has answered.
  std::optional<std::string> run_;
};

}  // namespace tickgrid
