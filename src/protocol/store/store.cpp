#include "protocol/store/store.hpp"

#include <algorithm>
#include <set>

#include "protocol/publication_times.hpp"
#include "protocol/routing/path_probe.hpp"
#include "protocol/store/aggregator.hpp"
#include "protocol/store/essentials_copy.hpp"
#include "protocol/store/query_relay.hpp"
#include "protocol/store/repairer.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"
#include "protocol/uplink.hpp"

namespace tickgrid::protocol {
namespace {

constexpr Duration kReadAgainAfter = 1s;
constexpr Duration kScrubWitnessAfter = 30s;

class Store final : public StateMachine {
 public:
  explicit Store(StoreOptions options)
      : options_(std::move(options)),
        disk_(effects_),
        chunks_(disk_, effects_, options_.files),
        uploads_(options_.self.id, options_.incarnation, chunks_, effects_),
        repairer_(options_.self, chunks_, uploads_, effects_),
        essentials_(options_.self.id, disk_, effects_, options_.files) {}

  void handle(Instant now, Event event) override {
    now_ = now;
    std::visit(Overloaded{[&](Received& received) { receive(now, received.from, std::move(received.message)); },
                          [&](const LinkBroken& broken) {
                            uplink_.handle(broken);
                            repairer_.fetcher().handle(now, broken);
                          },
                          [&](const LinkReceiving& receiving) { uploads_.handle(now, receiving); },
                          [&](const DiskResult& result) { disk_.handle(now, result); },
                          [&](const Terminate& asked) { terminate(asked); }, [](const auto&) {}},
               event);
  }

  Instant advance(Instant now) override {
    now_ = now;
    if (now >= read_at_) read_witness();
    if (now >= heartbeat_at_) {
      heartbeat_at_ = now + kHeartbeatInterval;
      disk_.probe(now);
      disk_backlog_ = disk_.backlog(now);
      uploads_.drop_abandoned(now);
      repairer_.review(now);
      chunks_.scrub(now);
      essentials_.scrub(now);
      scrub_witness(now);
      if (witnessed_) uplink_.send_heartbeat(now, next_heartbeat(), effects_);
      uplink_.ask_for_ending(options_.ending_question, effects_);
    }
    essentials_.advance(now);
    write_witness(now);
    uploads_.advance();
    const Instant repair_at = disk_.problem().empty() ? repairer_.advance(now) : kNever;
    chunks_.advance();
    return std::min({heartbeat_at_, repair_at, aggregator_.advance(now)});
  }

 private:
  void receive(Instant now, const Address& from, Message message) {
    std::visit(Overloaded{[&](const ChunkPart& part) {
                            taken_bytes_ += part.bytes.size();
                            if (repairer_.is_store(from))
                              repairer_.fetcher().handle(now, part);
                            else
                              uploads_.handle(now, from, part);
                          },
                          [&](const ChunkMissing& missing) { repairer_.fetcher().handle(now, missing); },
                          [&](const ChunkRequest& request) { serve(now, from, request); },
                          [&](const RollCall& call) { answer(from, call); },
                          [&](const Witness& witness) { bear_witness(now, from, witness); },
                          [&](const PieceReply& piece) { essentials_.handle(piece); },
                          [&](const Leave& leave) {
                            if (leave.now && leave.incarnation == options_.incarnation) exit_dismissed();
                          },
                          [&](ChunkAssignment& assignment) {
                            if (assignment.run == checked_by_) repairer_.follow(now, std::move(assignment));
                          },
                          [&](const Ending& ending) { effects_.ending = ending; },
                          [&](const Probe& probe) { effects_.send(from, Lane::tick, probe); },
                          [&](PathProbe& probe) { pass_probe_on(from, std::move(probe), effects_); },
                          [&](const RelayedQuery& relayed) { query_relay_.ask(from, relayed); },
                          [&](QueryPart& part) { query_relay_.pass_back(std::move(part)); },
                          [&](const ToAggregator& upward) { aggregator_.handle(now, from, upward); },
                          [&](BatchReply& reply) { aggregator_.handle(now, from, std::move(reply)); },
                          [&](const FromAggregator& news) {
                            for (Received& each : uplink_.handle(now, from, news))
                              receive(now, each.from, std::move(each.message));
                          },
                          [](const auto&) {}},
               message);
  }

  /// Once it is leaving, its exit tells whoever runs it that its chunks are safe.
  void terminate(const Terminate& asked) {
    if (asked.for_good && !std::exchange(leaving_, true))
      effects_.info("store_leaving", "others must hold its chunks first");
    const bool is_witness = witnessed_ != LogPosition{} || essentials_.heard().position != LogPosition{};
    const bool is_unused = !is_witness && repairer_.version() == LogIndex{} && chunks_.is_empty();
    effects_.exit |= !leaving_;
    if (leaving_ && is_unused) exit_dismissed();
  }

  void exit_dismissed() {
    options_.on_dismissal();
    effects_.exit = true;
  }

  void serve(Instant now, const Address& to, const ChunkRequest& request) {
    chunks_.read(now, {request.name, request.hash}, [this, to, request](Instant, const std::optional<Bytes>& chunk) {
      if (!chunk) {
        const bool unreadable =
            chunks_.condition({request.name, request.hash}) == store::ChunkFiles::Condition::unreadable;
        return effects_.send(to, Lane::control, ChunkMissing{request.name, options_.self.id, unreadable});
      }
      const u64 offset = std::min<u64>(request.offset, chunk->size());
      const Bytes part = chunk->slice(offset, std::min<u64>(request.length, chunk->size() - offset));
      effects_.send(to, Lane::bulk, ChunkPart{request.name, chunk->size(), request.hash, offset, part});
    });
  }

  /// A store sends no heartbeat until it has read its witness file. Otherwise it could vouch for a log from which etcd
  /// has lost entries.
  StoreHeartbeat next_heartbeat(u64 roll_call = 0) {
    options_.remember(is_current() ? witnessed_->index : LogIndex{});
    const std::vector<Shortfall> shortfalls = repairer_.shortfalls();
    return {.location = options_.self,
            .incarnation = options_.incarnation,
            .witnessed = witnessed_.value(),
            .assignment = repairer_.version(),
            .missing_chunks = shortfalls.size(),
            .problem = disk_.problem(),
            .disk_backlog = disk_backlog_,
            .shortfalls = shortfalls,
            .inspection = repairer_.inspection(),
            .leaving = leaving_,
            .provenance = provenance_,
            .is_current = is_current(),
            .roll_call = roll_call,
            .lacks_essentials = essentials_.is_lacking(),
            .keeps_catalogue = essentials_.keeps_catalogue(),
            .sequence = ++heartbeats_,
            .is_copy = options_.is_copy && !is_current(),
            .unassigned = repairer_.unassigned(),
            .taken_bytes = taken_bytes_,
            .free_bytes = chunks_.has_queue() || disk_.is_removing() ? DiskResult{}.free_bytes : disk_.free_bytes(),
            .last_free_bytes = disk_.free_bytes(),
            .wall_time = options_.wall_time ? std::optional(options_.wall_time(now_)) : std::nullopt,
            .saved_tick = saved_tick_,
            .saved_age = times_.age_after(now_, saved_tick_)};
  }

  bool is_current() const { return witnessed_ && current_from_ && witnessed_->index >= *current_from_; }

  void heartbeat(const Address& leader) { uplink_.send(leader, next_heartbeat(), Uplink::Urgency::at_once, effects_); }

  void answer(const Address& leader, const RollCall& call) {
    const auto urgency = call.urgent ? Uplink::Urgency::at_once : Uplink::Urgency::with_heartbeats;
    if (witnessed_) uplink_.send(leader, next_heartbeat(call.number), urgency, effects_);
  }

  void read_witness() {
    read_at_ = kNever;
    disk_.read(std::string(kWitnessFile), [this](Instant now, const DiskResult& result) {
      if (!result.error.empty() && !result.not_found) {
        if (!std::exchange(read_has_failed_, true))
          effects_.error("witness_unreadable", "this store stays out until it can read `witness`: " + result.error);
        read_at_ = now + kReadAgainAfter;
        return;
      }
      const auto position = parse_witness_file(result.bytes.span());
      if (!position && !result.not_found)
        effects_.warn("witness_damaged", "the record of the log's end is damaged, and starts afresh");
      if (position) witness_bytes_ = result.bytes;
      scrub_at_ = now + kScrubWitnessAfter;
      witnessed_ = position.value_or(LogPosition{});
      provenance_ = provenance_in_witness_file(result.bytes.span()).value_or(Provenance{});
      essentials_.start_from(*witnessed_, position ? essentials_in_witness_file(result.bytes.span()) : Essentials{});
      if (options_.remembered != LogIndex{} && witnessed_->index >= options_.remembered)
        current_from_ = options_.remembered;
      heartbeat_at_ = now;
    });
  }

  /// A run that rests does not write the file again, so damage to it would otherwise last.
  void scrub_witness(Instant now) {
    if (witness_at_disk_ || witness_bytes_.empty() || now < scrub_at_) return;
    witness_at_disk_ = true;
    scrub_at_ = now + kScrubWitnessAfter;
    disk_.read(std::string(kWitnessFile), [this](Instant, const DiskResult& result) {
      if (result.error.empty() && result.bytes.text() == witness_bytes_.text()) {
        witness_at_disk_ = false;
        return;
      }
      effects_.warn("witness_damaged", "the record of the log's end is damaged, and is written again");
      disk_.write(std::string(kWitnessFile), witness_bytes_,
                  [this](Instant, const DiskResult&) { witness_at_disk_ = false; });
    });
  }

  void bear_witness(Instant now, const Address& from, const Witness& witness) {
    const RunId own = provenance_.run != RunId{} ? provenance_.run : essentials_.heard().provenance.run;
    if (witness.store != options_.incarnation || (own != RunId{} && own != witness.provenance.run)) return;
    checked_by_ = witness.provenance.run;
    essentials_.hear(now, from, witness);
    saved_tick_ = witness.saved_tick;
    times_.note(witness.recorded_tick, now);
    times_.forget_through(saved_tick_);
    if (witness.is_current && !current_from_) {
      current_from_ = witness.position.index;
      // Any of them may have to take over.
      for (const Address& coordinator : options_.coordinators) beat_once_synced(coordinator, witness.position);
    }
    if (witness.urgent) beat_once_synced(from, witness.position);
  }

  void beat_once_synced(const Address& to, LogPosition position) {
    if (witnessed_ && position.index <= witnessed_->index)
      heartbeat(to);
    else
      awaiting_witness_.insert(to);
  }

  void write_witness(Instant now) {
    if (witness_at_disk_ || !essentials_.is_ready()) return;
    const bool urgent = !awaiting_witness_.empty() && disk_.problem().empty();
    if (!urgent && now < witness_at_) return;
    witness_at_disk_ = true;
    witness_at_ = now + kWitnessEvery;
    const Witness written = essentials_.begin_write();
    scrub_at_ = now + kScrubWitnessAfter;
    const Bytes file = witness_file(written.position, written.provenance, written.essentials);
    disk_.write(std::string(kWitnessFile), file,
                [this, written, file, waiting = awaiting_witness_](Instant, const DiskResult& result) {
                  witness_at_disk_ = false;
                  essentials_.end_write(result.error.empty());
                  if (result.error.empty()) {
                    witnessed_ = written.position;
                    witness_bytes_ = file;
                    provenance_ = written.provenance;
                  }
                  for (const Address& leader : waiting) heartbeat(leader);
                  if (witnessed_->index < essentials_.heard().position.index) return;
                  for (const Address& leader : std::exchange(awaiting_witness_, {})) heartbeat(leader);
                });
    if (written.position == essentials_.heard().position) awaiting_witness_.clear();
    // The next pieces are fetched meanwhile.
    essentials_.advance(now);
  }

  StoreOptions options_;
  store::Disk disk_;
  store::ChunkFiles chunks_;
  store::UploadReceiver uploads_;
  store::Repairer repairer_;
  store::EssentialsCopy essentials_;
  store::Aggregator aggregator_{options_.coordinators, effects_};
  Uplink uplink_{options_.coordinators};
  store::QueryRelay query_relay_{effects_};
  /// That of the event or the advance() under way.
  Instant now_;
  Tick saved_tick_ = kNoTick;
  PublicationTimes times_;
  u64 heartbeats_ = 0;
  u64 taken_bytes_ = 0;
  Instant heartbeat_at_ = Instant::min();
  Duration disk_backlog_{};
  bool leaving_ = false;

  /// The furthest position on the disk, once that has been read.
  std::optional<LogPosition> witnessed_;
  Provenance provenance_;
  /// What the file should hold. Empty until there has been a sound one.
  Bytes witness_bytes_;
  Instant scrub_at_ = kNever;
  /// The run whose leader has found no fault with the witness on this disk.
  RunId checked_by_{};
  /// With this entry synced, the disk lacks nothing that the store has ever witnessed.
  std::optional<LogIndex> current_from_;
  Instant read_at_ = Instant::min();
  bool read_has_failed_ = false;
  std::set<Address> awaiting_witness_;
  bool witness_at_disk_ = false;
  Instant witness_at_ = Instant::min();
};

}  // namespace

std::unique_ptr<StateMachine> make_store(StoreOptions options) { return std::make_unique<Store>(std::move(options)); }

}  // namespace tickgrid::protocol
