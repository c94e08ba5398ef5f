#include "protocol/store/store.hpp"

#include <algorithm>
#include <set>

#include "protocol/store/aggregator.hpp"
#include "protocol/store/repairer.hpp"
#include "protocol/uplink.hpp"

namespace tickgrid::protocol {
namespace {

class Store final : public StateMachine {
 public:
  explicit Store(StoreOptions options)
      : options_(std::move(options)),
        disk_(effects_),
        chunks_(disk_, effects_, options_.files),
        uploads_(options_.self.id, chunks_, effects_),
        repairer_(options_.self, chunks_, uploads_, effects_) {
    read_witness();
  }

  void handle(Instant now, Event event) override {
    std::visit(Overloaded{[&](Received& received) { receive(now, received.from, std::move(received.message)); },
                          [&](const LinkBroken& broken) {
                            uplink_.handle(broken);
                            repairer_.fetcher().handle(now, broken);
                          },
                          [&](const DiskResult& result) { disk_.handle(now, result); },
                          [&](const Terminate&) { effects_.exit = true; }, [](const auto&) {}},
               event);
  }

  Instant advance(Instant now) override {
    if (now >= heartbeat_at_) {
      heartbeat_at_ = now + kHeartbeatInterval;
      disk_.probe(now);
      disk_backlog_ = disk_.backlog(now);
      uploads_.drop_abandoned(now);
      repairer_.review(now);
      chunks_.scrub(now);
      if (witnessed_) uplink_.send_heartbeat(now, next_heartbeat(), effects_);
    }
    write_witness(now);
    uploads_.advance();
    const Instant repair_at = disk_.problem().empty() ? repairer_.advance(now) : kNever;
    chunks_.advance();
    return std::min({heartbeat_at_, repair_at, aggregator_.advance(now)});
  }

 private:
  void receive(Instant now, const Address& from, Message message) {
    std::visit(Overloaded{[&](const ChunkPart& part) {
                            if (repairer_.is_store(from))
                              repairer_.fetcher().handle(now, part);
                            else
                              uploads_.handle(now, from, part);
                          },
                          [&](const ChunkMissing& missing) { repairer_.fetcher().handle(now, missing); },
                          [&](const ChunkRequest& request) { serve(now, from, request); },
                          [&](const Witness& witness) { bear_witness(from, witness); },
                          [&](ChunkAssignment& assignment) { repairer_.follow(now, std::move(assignment)); },
                          [&](const ToAggregator& upward) { aggregator_.handle(now, from, upward); },
                          [&](BatchReply& reply) { aggregator_.handle(now, from, std::move(reply)); },
                          [&](const FromAggregator& news) {
                            for (Received& each : uplink_.handle(now, from, news))
                              receive(now, each.from, std::move(each.message));
                          },
                          [](const auto&) {}},
               message);
  }

  void serve(Instant now, const Address& to, const ChunkRequest& request) {
    chunks_.read(now, {request.name, request.hash}, [this, to, request](Instant, const std::optional<Bytes>& chunk) {
      if (!chunk) return effects_.send(to, Lane::control, ChunkMissing{request.name, options_.self.id});
      const u64 offset = std::min<u64>(request.offset, chunk->size());
      const Bytes part = chunk->slice(offset, std::min<u64>(request.length, chunk->size() - offset));
      effects_.send(to, Lane::bulk, ChunkPart{request.name, chunk->size(), request.hash, offset, part});
    });
  }

  /// A store sends no heartbeat until it has read its witness file. Otherwise it could vouch for a log from which etcd
  /// has lost entries.
  StoreHeartbeat next_heartbeat() {
    return {options_.self,   options_.incarnation, witnessed_.value(), repairer_.version(), repairer_.missing_chunks(),
            disk_.problem(), disk_backlog_,        ++heartbeats_};
  }

  void heartbeat(const Address& leader) { uplink_.send(leader, next_heartbeat(), Uplink::Urgency::at_once, effects_); }

  void read_witness() {
    disk_.read(std::string(kWitnessFile), [this](Instant now, const DiskResult& result) {
      const auto position = parse_witness_file(result.bytes.span());
      if (!position && !result.not_found)
        effects_.warn("witness_damaged", "the record of the log's end is damaged, and starts afresh");
      witnessed_ = position.value_or(LogPosition{});
      heartbeat_at_ = now;
    });
  }

  void bear_witness(const Address& from, const Witness& witness) {
    if (witness.position.index > heard_.index) heard_ = witness.position;
    if (!witness.urgent) return;
    if (witnessed_ && witness.position.index <= witnessed_->index)
      heartbeat(from);
    else
      awaiting_witness_.insert(from);
  }

  void write_witness(Instant now) {
    if (!witnessed_ || writing_witness_ || heard_.index <= witnessed_->index) return;
    const bool urgent = !awaiting_witness_.empty() && disk_.problem().empty();
    if (!urgent && now < witness_at_) return;
    writing_witness_ = true;
    witness_at_ = now + kWitnessEvery;
    disk_.write(
        std::string(kWitnessFile), witness_file(heard_),
        [this, position = heard_, waiting = std::exchange(awaiting_witness_, {})](Instant, const DiskResult& result) {
          writing_witness_ = false;
          if (result.error.empty()) witnessed_ = position;
          for (const Address& leader : waiting) heartbeat(leader);
          if (witnessed_->index < heard_.index) return;
          for (const Address& leader : std::exchange(awaiting_witness_, {})) heartbeat(leader);
        });
  }

  StoreOptions options_;
  store::Disk disk_;
  store::ChunkFiles chunks_;
  store::UploadReceiver uploads_;
  store::Repairer repairer_;
  store::Aggregator aggregator_{options_.coordinators, effects_};
  Uplink uplink_{options_.coordinators};
  u64 heartbeats_ = 0;
  Instant heartbeat_at_ = Instant::min();
  Duration disk_backlog_{};

  /// The furthest position on the disk, once that has been read, and the furthest that it has been told of.
  std::optional<LogPosition> witnessed_;
  LogPosition heard_;
  std::set<Address> awaiting_witness_;
  bool writing_witness_ = false;
  Instant witness_at_ = Instant::min();
};

}  // namespace

std::unique_ptr<StateMachine> make_store(StoreOptions options) { return std::make_unique<Store>(std::move(options)); }

}  // namespace tickgrid::protocol
