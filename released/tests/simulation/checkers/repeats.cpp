#include "checkers/repeats.hpp"

#include "checkers/promise.hpp"
#include "world/describe.hpp"

namespace tickgrid::sim {
namespace {

constexpr u64 kMostRepeatedBytes = 32 * KiB;
constexpr std::size_t kMostCopies = 2;

}  // namespace

std::map<std::string, u64> RepeatsChecker::pieces_of(const Address& from, const Message& message) {
  std::map<std::string, u64> pieces;
  const auto add_inputs = [&](Term term, std::span<const Input> inputs) {
    for (const Input& input : inputs) pieces[fmt::format("input {} {}", raw(term), input.key)] = input.json.size();
  };
  const auto add_changes = [&](Term term, std::span<const ScheduleChange> changes) {
    for (const ScheduleChange& change : changes) {
      if (const auto* input = std::get_if<Input>(&change)) add_inputs(term, {input, 1});
    }
  };
  std::visit(Overloaded{[&](const ScheduleUpdate& bulletin) {
                          if (bulletin.delta.size() <= kMostRepeatedBytes) return;
                          const ScheduleDelta news = decode_delta(bulletin.delta);
                          if (news.image) add_inputs(bulletin.term, news.image->inputs);
                          for (const ScheduleEntry& update : news.entries) add_changes(bulletin.term, update.changes);
                        },
                        [&](const LogUpdate& feed) {
                          if (feed.image) add_inputs(feed.term, feed.image->schedule.inputs);
                          for (const Entry& entry : feed.entries) add_changes(feed.term, entry.schedule);
                        },
                        [&](const Command& command) {
                          if (const auto* input = std::get_if<Command::AddInput>(&command.action))
                            pieces[fmt::format("command {} {}", raw(terms_[from]), command.request)] =
                                input->json.size();
                        },
                        [&](const QueryPart& part) {
                          if (part.rows.size() > kMostRepeatedBytes)
                            pieces[fmt::format("answer {} {}", part.request, raw(part.epoch))] = part.rows.size();
                        },
                        [](const auto&) {}},
             message);
  return pieces;
}

void RepeatsChecker::see_worker(const Member& worker) {
  if (std::exchange(incarnations_[worker.address], worker.incarnation) == worker.incarnation) return;
  std::erase_if(links_, [&](const auto& link) { return std::get<1>(link.first) == worker.address; });
}

void RepeatsChecker::see_queued(const Endpoint& from, const Send& send, Network::Place place) {
  if (const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message)) see_worker(heartbeat->member);
  if (place.number == 1) links_.erase({from.address, send.to, send.lane});
  const std::map<std::string, u64> pieces = pieces_of(from.address, send.message);
  if (pieces.empty()) return;
  std::multimap<std::string, u64>& on_their_way = links_[{from.address, send.to, send.lane}];
  std::erase_if(on_their_way, [&](const auto& piece) { return piece.second < place.oldest_undelivered; });
  u64 repeated_bytes = 0;
  for (const auto& [name, bytes] : pieces) {
    if (on_their_way.count(name) >= kMostCopies) repeated_bytes += bytes;
    on_their_way.emplace(name, place.number);
  }
  demand(repeated_bytes <= kMostRepeatedBytes, "no-pile-up",
         "{} sends {} {} bytes that are on their way twice already, in {:.200}", from.address, send.to, repeated_bytes,
         describe(send.message));
}

}  // namespace tickgrid::sim
