#include "protocol/store/store.hpp"

#include <algorithm>
#include <set>

#include "protocol/store/essentials_copy.hpp"
#include "protocol/store/keeper.hpp"

namespace tickgrid {
namespace {

/// The leader asks urgently for the entries that it waits for. The rest are synced this often.
constexpr Duration kWitnessEvery = 200ms;
constexpr Duration kReadAgainAfter = 1s;

class Store final : public Machine {
 public:
  explicit Store(StoreOptions options)
      : options_(std::move(options)),
        disk_(effects_),
        shelf_(disk_, effects_, options_.files),
        intake_(options_.self.id, shelf_, effects_),
        keeper_(options_.self, shelf_, intake_, effects_),
        essentials_(options_.self.id, disk_, effects_, options_.files) {}

  void handle(Instant now, Event event) override {
    std::visit(Overloaded{[&](Received& received) { receive(now, received.from, std::move(received.message)); },
                          [&](const LinkBroken& broken) { keeper_.fetcher().handle(now, broken); },
                          [&](const LinkReceiving& receiving) { intake_.handle(now, receiving); },
                          [&](const DiskResult& result) { disk_.handle(now, result); },
                          [&](const Terminate& asked) { terminate(asked); }, [](const auto&) {}},
               event);
  }

  Instant advance(Instant now) override {
    if (now >= read_at_) read_witness();
    if (now >= beat_at_) {
      beat_at_ = now + kBeatEvery;
      disk_.probe(now);
      disk_backlog_ = disk_.backlog(now);
      intake_.drop_abandoned(now);
      keeper_.review(now);
      shelf_.scrub(now);
      essentials_.scrub(now);
      for (const Address& coordinator : options_.coordinators) beat(coordinator);
    }
    essentials_.advance(now);
    write_witness(now);
    intake_.advance();
    const Instant repair_at = disk_.trouble().empty() ? keeper_.advance(now) : kNever;
    shelf_.advance();
    return std::min(beat_at_, repair_at);
  }

 private:
  void receive(Instant now, const Address& from, Message message) {
    std::visit(
        Overloaded{[&](const ChunkPart& part) {
                     if (keeper_.is_store(from))
                       keeper_.fetcher().handle(now, part);
                     else
                       intake_.handle(now, from, part);
                   },
                   [&](const ChunkMissing& missing) { keeper_.fetcher().handle(now, missing); },
                   [&](const ChunkRequest& request) { serve(now, from, request); },
                   [&](const RollCall& call) { beat(from, call.number); },
                   [&](const Witness& witness) { bear_witness(now, from, witness); },
                   [&](const Piece& piece) { essentials_.handle(piece); },
                   [&](const Leave& leave) { effects_.exit |= leave.now && leave.incarnation == options_.incarnation; },
                   [&](Keep& keep) {
                     if (keep.run == checked_by_) keeper_.follow(now, std::move(keep));
                   },
                   [](const auto&) {}},
        message);
  }

  /// Once it is leaving, its exit tells whoever runs it that its chunks are safe.
  void terminate(const Terminate& asked) {
    if (asked.for_good && !std::exchange(leaving_, true))
      effects_.info("store_leaving", "others must hold its chunks first");
    const bool is_witness = witnessed_ != LogPosition{} || essentials_.heard().position != LogPosition{};
    const bool is_unused = !is_witness && keeper_.version() == LogIndex{} && shelf_.is_empty();
    effects_.exit |= !leaving_ || is_unused;
  }

  void serve(Instant now, const Address& to, const ChunkRequest& request) {
    shelf_.read(now, {request.name, request.hash}, [this, to, request](Instant, const std::optional<Bytes>& chunk) {
      if (!chunk) {
        const bool unreadable = shelf_.condition({request.name, request.hash}) == store::Shelf::Condition::unreadable;
        return effects_.send(to, Lane::control, ChunkMissing{request.name, options_.self.id, unreadable});
      }
      const u64 offset = std::min<u64>(request.offset, chunk->size());
      const Bytes part = chunk->slice(offset, std::min<u64>(request.length, chunk->size() - offset));
      effects_.send(to, Lane::bulk, ChunkPart{request.name, chunk->size(), request.hash, offset, part});
    });
  }

  /// A store says nothing until it knows what it has witnessed, or it would vouch for a log that has gone back.
  void beat(const Address& to, u64 roll_call = 0) {
    if (!witnessed_) return;
    options_.remember(is_current() ? witnessed_->index : LogIndex{});
    const std::vector<Shortfall> shortfalls = keeper_.shortfalls();
    effects_.send(to, Lane::control,
                  StoreBeat{options_.self, options_.incarnation, *witnessed_, keeper_.version(), shortfalls.size(),
                            disk_.trouble(), disk_backlog_, shortfalls, keeper_.inspection(), leaving_, provenance_,
                            is_current(), roll_call, essentials_.is_lacking(), essentials_.keeps_catalogue()});
  }

  bool is_current() const { return witnessed_ && current_from_ && witnessed_->index >= *current_from_; }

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
      witnessed_ = position.value_or(LogPosition{});
      provenance_ = provenance_in_witness_file(result.bytes.span()).value_or(Provenance{});
      essentials_.start_from(*witnessed_, position ? essentials_in_witness_file(result.bytes.span()) : Essentials{});
      if (options_.remembered != LogIndex{} && witnessed_->index >= options_.remembered)
        current_from_ = options_.remembered;
      beat_at_ = now;
    });
  }

  void bear_witness(Instant now, const Address& from, const Witness& witness) {
    const RunId own = provenance_.run != RunId{} ? provenance_.run : essentials_.heard().provenance.run;
    if (witness.store != options_.incarnation || (own != RunId{} && own != witness.provenance.run)) return;
    checked_by_ = witness.provenance.run;
    essentials_.hear(now, from, witness);
    if (witness.is_current && !current_from_) {
      current_from_ = witness.position.index;
      // Any of them may have to take over.
      for (const Address& coordinator : options_.coordinators) beat_once_synced(coordinator, witness.position);
    }
    if (witness.urgent) beat_once_synced(from, witness.position);
  }

  void beat_once_synced(const Address& to, LogPosition position) {
    if (witnessed_ && position.index <= witnessed_->index)
      beat(to);
    else
      awaiting_witness_.insert(to);
  }

  void write_witness(Instant now) {
    if (writing_witness_ || !essentials_.is_ready()) return;
    const bool urgent = !awaiting_witness_.empty() && disk_.trouble().empty();
    if (!urgent && now < witness_at_) return;
    writing_witness_ = true;
    witness_at_ = now + kWitnessEvery;
    const Witness written = essentials_.begin_write();
    disk_.write(std::string(kWitnessFile), witness_file(written.position, written.provenance, written.essentials),
                [this, written, waiting = awaiting_witness_](Instant, const DiskResult& result) {
                  writing_witness_ = false;
                  essentials_.end_write(result.error.empty());
                  if (result.error.empty()) {
                    witnessed_ = written.position;
                    provenance_ = written.provenance;
                  }
                  for (const Address& leader : waiting) beat(leader);
                  if (witnessed_->index < essentials_.heard().position.index) return;
                  for (const Address& leader : std::exchange(awaiting_witness_, {})) beat(leader);
                });
    if (written.position == essentials_.heard().position) awaiting_witness_.clear();
    // The next pieces are fetched meanwhile.
    essentials_.advance(now);
  }

  StoreOptions options_;
  store::Disk disk_;
  store::Shelf shelf_;
  store::Intake intake_;
  store::Keeper keeper_;
  store::EssentialsCopy essentials_;
  Instant beat_at_ = Instant::min();
  Duration disk_backlog_{};
  bool leaving_ = false;

  /// The furthest position on the disk, once that has been read.
  std::optional<LogPosition> witnessed_;
  Provenance provenance_;
  /// The run whose leader has found no fault with the witness on this disk.
  RunId checked_by_{};
  /// With this entry synced, the disk lacks nothing that the store has ever witnessed.
  std::optional<LogIndex> current_from_;
  Instant read_at_ = Instant::min();
  bool read_has_failed_ = false;
  std::set<Address> awaiting_witness_;
  bool writing_witness_ = false;
  Instant witness_at_ = Instant::min();
};

}  // namespace

std::unique_ptr<Machine> make_store(StoreOptions options) { return std::make_unique<Store>(std::move(options)); }

}  // namespace tickgrid
