// The shape of every role: events in, effects out, and no socket, clock, thread or file inside. The same objects run
// in real processes and in the simulator.
#pragma once

#include <exception>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/job.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::protocol {

// ---- Effects ----

struct Send {
  Address to;
  Lane lane = Lane::control;
  Message message;
  /// The message is dropped unless the link is up, and has at most a short queue that is moving.
  bool best_effort = false;
};

/// One writing transaction in etcd, on keys below the run's prefix. It applies only if the key "head" has the
/// expected value. Every transaction that changes anything changes the head too, so repeating one is harmless.
struct Transaction {
  u64 id = 0;
  std::optional<std::string> expected_head;  ///< nothing: the key must not exist
  std::vector<std::pair<std::string, std::string>> puts;
  std::vector<std::pair<std::string, std::string>> delete_ranges;  ///< from <= key < end
  bool read_all = false;
  /// Unless it reads all, it may read the keys of the log's entries after this one, through the next.
  std::optional<LogIndex> read_after;
  std::optional<LogIndex> read_through;  ///< nothing: to the end
  /// The place, among etcd's endpoints, of the one member that is asked and answers from its own database.
  u32 member = 0;

  /// After this long, the outcome is unknown, unless the answer is still arriving.
  Duration timeout() const;
};

/// An operation on a file in a store's folder. A write replaces the file atomically, and is done when it is synced.
struct DiskRequest {
  enum class Kind : u8 { write, read, remove };

  u64 id = 0;
  Kind kind = Kind::write;
  std::string file;
  Bytes bytes;
};

/// Work for the process's other threads. Anything that may take long, and so all model code, runs as a job.
struct JobRequest {
  JobId id{};
  Job job;
};

/// A line for the log. `event` is a fixed name for a step of the protocol, by which tests count that step or set a
/// failpoint on it.
struct LogEvent {
  enum class Level : u8 { debug, info, warning, error };

  Level level = Level::info;
  std::string_view event;
  std::string text;
  /// Set if the text is that of a HaltReason.
  HaltReason::Kind reason = HaltReason::Kind::none;
};

struct Effects {
  std::vector<Send> sends;
  std::vector<Transaction> transactions;
  std::vector<DiskRequest> disk_requests;
  std::vector<JobRequest> jobs;
  std::vector<JobId> cancelled_jobs;
  std::vector<LogEvent> log_events;
  /// The leader's answer to an AskEnding, for the process's supervisor.
  std::optional<Ending> ending;
  /// The process has finished its work, and should exit with status 0.
  bool exit = false;
  /// This is carried over from one set of effects to the next, so that no id is used twice.
  JobId last_job{};

  void send(Address to, Lane lane, Message message) { sends.push_back({std::move(to), lane, std::move(message)}); }
  JobId start(Job job) {
    last_job = successor(last_job);
    jobs.push_back({last_job, std::move(job)});
    return last_job;
  }
  void debug(std::string_view event, std::string text) {
    log_events.push_back({LogEvent::Level::debug, event, std::move(text)});
  }
  void info(std::string_view event, std::string text) {
    log_events.push_back({LogEvent::Level::info, event, std::move(text)});
  }
  void warn(std::string_view event, std::string text) {
    log_events.push_back({LogEvent::Level::warning, event, std::move(text)});
  }
  void warn(std::string_view event, HaltReason reason) {
    log_events.push_back({LogEvent::Level::warning, event, std::move(reason.text), reason.kind});
  }
  void error(std::string_view event, std::string text) {
    log_events.push_back({LogEvent::Level::error, event, std::move(text)});
  }
};

// ---- Events ----

struct Received {
  Address from;
  Message message;
};

/// What was sent on this link so far may or may not have arrived. The next send tries to make it again. While a peer
/// is out of reach and something is being sent to it, this recurs, but at most about ten times a second.
struct LinkBroken {
  Address peer;
  Lane lane = Lane::control;
  /// Set if the two ends do not accept each other, for instance because their builds differ. It says why.
  std::string refusal;
};

/// The peer's kernel has not caught up with its acknowledgements for kStalledAfter. A kernel acknowledges whether or
/// not its process is busy, so this does not happen because a peer is late. It recurs every kPollLinksEvery for as long
/// as it holds, except while frames are queueing for several peers, since copies would then add to the queue. The bulk
/// lane is not reported.
struct LinkStalled {
  Address peer;
  Lane lane = Lane::tick;
  /// The peer has received all but the last so many bytes.
  u64 undelivered_bytes = 0;
  /// Some bytes are being acknowledged, so the path is slow or has much to carry, but it is not silent.
  bool is_moving = false;
};

/// A message from the peer has been arriving for a while, and more of it has just come. On a slow link one message can
/// take a minute, and this is all that tells such a link from a silent one. It recurs at most once in kBeatEvery.
struct LinkReceiving {
  Address peer;
  Lane lane = Lane::control;
};

struct TransactionResult {
  /// After `refused` the transaction may still have applied earlier, in an attempt whose answer was lost.
  enum class Outcome : u8 { applied, refused, unknown };

  u64 id = 0;
  Outcome outcome = Outcome::unknown;
  /// Unless the outcome is unknown: the head afterwards, and the keys that were asked for with their values.
  std::optional<std::string> head;
  std::map<std::string, std::string> contents;
  /// etcd's id for the member that answered. A member that rejoins with a fresh disk has a new one.
  u64 identity = 0;
  /// How long the member took to answer, if the host has measured that.
  Duration took{};
  /// Why etcd would not answer, in words for the operator, if no repetition can help.
  std::string complaint;
  /// How often etcd has been founded again from one disk.
  u64 era = 0;
};

struct DiskResult {
  u64 id = 0;
  std::string error;  ///< empty on success
  bool not_found = false;
  Bytes bytes;
  /// How much more the disk would take afterwards. 0 if a write has failed for lack of room.
  u64 free_bytes = std::numeric_limits<u64>::max();
};

/// A value that a job has emitted. Those from one thread arrive in order, and all arrive before the job's JobDone.
struct JobOutput {
  JobId job{};
  std::any value;
};

struct JobDone {
  JobId job{};
  std::exception_ptr error;  ///< what one of its functions threw, if any did
};

/// SIGTERM, or SIGUSR1.
struct Terminate {
  /// SIGUSR1: the machine is being removed, so a store first waits until others hold its chunks.
  bool for_good = false;
};

using Event = std::variant<Received, LinkBroken, LinkStalled, LinkReceiving, TransactionResult, DiskResult, JobOutput,
                           JobDone, Terminate>;

/// A measurement for Prometheus. A name that ends in "_total" is a counter. Metrics with the same name are listed
/// together.
struct Metric {
  std::string_view name;  ///< such as "tickgrid_worker_cells"
  std::string_view help;
  double value = 0;
  std::string labels;  ///< empty, or such as kind="checkpoint"
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  virtual void handle(Instant now, Event event) = 0;

  /// Does what is due, for no more than a millisecond or so, and returns when to be called next: `now` if there is
  /// more to do. It must also be called after each batch of events.
  virtual Instant advance(Instant now) = 0;

  /// Until then it is worth keeping idle cores busy-polling, since a sleeping core takes a while to wake.
  virtual Instant busy_poll_until() const { return Instant::min(); }

  virtual std::vector<Metric> metrics() const { return {}; }

  Effects take_effects() { return std::exchange(effects_, {.last_job = effects_.last_job}); }

 protected:
  Effects effects_;
};

}  // namespace tickgrid::protocol
