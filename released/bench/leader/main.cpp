// Times the work on a leader's thread that grows with the stores and the chunks: leader_bench [STORES [CHUNKS]]
// The stores exist only as heartbeats. journal/leader-costs.md has the results.
#include <fmt/format.h>

#include <ctime>

#include "protocol/coordinator/durability/chunk_placement.hpp"

namespace tickgrid::protocol {
namespace {

double processor_ms_of(auto&& work) {
  const std::clock_t began = std::clock();
  work();
  return 1000.0 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

void report(std::string_view what, double ms) { fmt::print("{:9.2f} ms  {}\n", ms, what); }

class Bench {
 public:
  Bench(u32 stores, u32 chunks) : chunks_(chunks) {
    Restart restart{.generation = Generation{1}, .epoch = Epoch{1}, .roster = {{.id = WorkerId{0}}}};
    restart.table.rows.push_back({0, ShardId{0}});
    Entry entry{.schedule = {restart}};
    for (u32 id = 0; id < stores; ++id) {
      const std::string machine = fmt::format("machine-{}", id);
      stores_.push_back({.location = {StoreId{id}, machine + ":8703", machine}, .incarnation = Incarnation{id + 1}});
      entry.metadata.emplace_back(stores_.back().location);
    }
    commit(entry);
    commit({.metadata = {manifest()}});
  }

  void run() {
    ChunkPlacement placement(context_, context_.copy_counts, answered_guard());
    report("the first count of all copies", count_copies());
    const Entry& saved = commit({.metadata = {manifest()}});
    report("taking in a manifest", processor_ms_of([&] { placement.committed(saved); }));
    report("telling every store its chunks", processor_ms_of([&] {
             for (const StoreHeartbeat& store : stores_) placement.hear(store);
           }));
    report("the next count", count_copies());
    report("a count with no news", count_copies());
    const Entry& other = commit({.metadata = {Intent::run}});
    report("an entry that changes no chunk", processor_ms_of([&] { placement.committed(other); }));
    placement.committed(commit({.metadata = {Previous::released}}));
    lose_a_third(placement);
    stores_.resize(stores_.size() / 10);
    pass(2 * kDeadAfter);
    report("a count while most stores are silent, as in a cold start", count_copies());
  }

 private:
  LogLossGuard& answered_guard() {
    pass(kHeartbeatInterval);
    LogLossGuard& guard = guard_.emplace(context_, now_);
    const u64 number = std::get<RollCall>(effects_.sends.back().message).number;
    report("the answers to a roll call, from cold", processor_ms_of([&] {
             for (StoreHeartbeat answer : stores_) {
               answer.roll_call = number;
               guard.hear(now_, answer);
             }
             guard.count_roll();
             ensure(guard.trust().is_trusted(), "the stores have not confirmed the log");
           }));
    return guard;
  }

  void lose_a_third(ChunkPlacement& placement) {
    stores_.resize(stores_.size() - stores_.size() / 3);
    pass(kGiveUpOnStoreAfter + kHeartbeatInterval);
    double ms = 0;
    u32 entries = 0;
    for (; context_.metadata().stores.size() > stores_.size(); ++entries) {
      ensure(entries < 10'000, "the lost stores are never retired");
      Entry entry;
      ms += count_copies();
      ms += processor_ms_of([&] {
        placement.propose(entry, {});
        placement.committed(commit(entry));
      });
    }
    report(fmt::format("replacing a third of the stores, in {} entries", entries), ms);
  }

  Manifest manifest() const {
    Manifest made{.order = context_.state().position().index};
    const auto stores = u32(stores_.size());
    for (u32 at = 0; at < chunks_; ++at) {
      ChunkRef ref{{ChunkName::Kind::checkpoint, made.order, WorkerId{at % stores}, at / stores}, MiB, at};
      for (u32 copy = 0; copy < kCopies; ++copy) ref.stores.push_back(StoreId{(at + copy * (stores / 3)) % stores});
      made.chunks.push_back({std::move(ref), {at, at + 1}});
    }
    return made;
  }

  const Entry& commit(Entry entry) {
    context_.log.append(std::move(entry), std::nullopt);
    while (const std::optional<Transaction> write = context_.log.next_transaction(0))
      context_.log.handle(now_, {write->id, TransactionResult::Outcome::applied, write->puts.back().second});
    return context_.log.links().back().entry;
  }

  /// The stores say all the while that they have all that the log asks of them.
  void pass(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      detector_.pass_time(now_ += kHeartbeatInterval);
      for (StoreHeartbeat& store : stores_) {
        store.witnessed = context_.state().position();
        store.provenance = context_.log.provenance();
        store.assignment = store.witnessed.index;
        detector_.hear(store);
      }
    }
  }

  double count_copies() {
    pass(kHeartbeatInterval);
    return processor_ms_of([&] { context_.copy_counts.take(now_, context_.metadata(), detector_); });
  }

  u32 chunks_;
  Instant now_{1h};
  CoordinatorOptions options_;
  Scenario scenario_;
  Effects effects_;
  FailureDetector detector_;
  EtcdQuorum etcd_{{"etcd"}, effects_};
  Downlink downlink_{options_, detector_, effects_};
  LeaderContext context_{options_, scenario_, detector_, etcd_, downlink_, effects_, StoredLog(now_, {}, {})};
  std::optional<LogLossGuard> guard_;
  std::vector<StoreHeartbeat> stores_;
};

}  // namespace
}  // namespace tickgrid::protocol

int main(int argc, char** argv) {
  tickgrid::protocol::Bench(argc > 1 ? std::stoul(argv[1]) : 1000, argc > 2 ? std::stoul(argv[2]) : 4700).run();
}
