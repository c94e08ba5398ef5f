#include "protocol/coordinator/durability/dealing.hpp"

#include <cmath>
#include <queue>

namespace tickgrid::protocol {
namespace {

/// The previous one, the saved one and the one that is being written.
constexpr double kCheckpointsAtOnce = 3;
/// A checkpoint is dealt in about this many slices for each store and each writer.
constexpr std::size_t kSlicesEach = 8;
/// Further copysets are used only if the fullest store gains more slices than this.
constexpr double kLeastGainedSlices = 2;
constexpr double kMostUnderestimate = 1.25;
constexpr u32 kMostOtherCopysets = 5;
constexpr double kAmpleBytes = 1e15;

using StoreBytes = std::map<StoreId, double>;

struct Part {
  Member writer;
  double bytes = 0;
  u32 slices = 0;
};

/// The tiles that the writers hold, shrunk as those of the saved tick were. One of each pair stands for both.
std::vector<Part> estimate_parts(const LeaderContext& context, const CheckpointOrder& order) {
  std::vector<Part> parts;
  double held_bytes = 0;
  for (const WorkerId writer : order.writers) {
    const auto heard = context.detector.workers().find(writer);
    const WriterPair* pair = order.pair_of(writer);
    if (heard == context.detector.workers().end() || (pair != nullptr && pair->second.worker == writer)) continue;
    const WorkerHeartbeat& heartbeat = heard->second.heartbeat;
    parts.push_back({heartbeat.member, double(heartbeat.tile_bytes + heartbeat.message_load_bytes + 1)});
    held_bytes += parts.back().bytes;
  }
  const std::optional<Manifest>& saved = context.metadata().saved;
  double saved_load_bytes = 0;
  if (saved) {
    for (const CheckpointChunk& chunk : saved->chunks)
      saved_load_bytes += double(partition::total_of(chunk.load).bytes);
  }
  // Workers that have yet to load hold nothing.
  const double scale =
      saved && saved_load_bytes > 0 ? double(saved->bytes()) / std::min(saved_load_bytes, held_bytes) : 1;
  const auto slices = double(kSlicesEach * (context.metadata().stores.size() + parts.size()));
  for (Part& part : parts) {
    part.slices = u32(std::ceil(slices * part.bytes / held_bytes));
    part.bytes *= scale;
  }
  return parts;
}

/// A store that does not work is in a copyset only for lack of others, and the save goes on without it.
double free_bytes_of(const LeaderContext& context, StoreId store) {
  const auto heard = context.detector.stores().find(store);
  if (heard == context.detector.stores().end() || !heard->second.heartbeat.problem.empty()) return kAmpleBytes;
  return std::min(double(heard->second.heartbeat.last_free_bytes), kAmpleBytes);
}

/// What is left on the fullest of the stores that get anything.
double least_left(const LeaderContext& context, const StoreBytes& shares, double times = 1) {
  double least = kAmpleBytes;
  for (const auto& [store, bytes] : shares) least = std::min(least, free_bytes_of(context, store) - times * bytes);
  return least;
}

struct Deal {
  std::vector<Copyset> copysets;
  std::vector<u32> slices;  ///< by copyset
  StoreBytes shares;
};

/// Each slice goes to the copyset whose fullest store has the most room.
Deal deal(const LeaderContext& context, const std::vector<Copyset>& copysets, u32 slices, double slice_bytes) {
  Deal dealt{copysets, std::vector<u32>(copysets.size())};
  StoreBytes left;
  const auto rank = [&](std::size_t at) {
    double least = kAmpleBytes;
    double sum = 0;
    for (const StoreLocation& store : copysets[at]) {
      const double bytes = left.try_emplace(store.id, free_bytes_of(context, store.id)).first->second;
      least = std::min(least, bytes);
      sum += bytes;
    }
    return std::tuple(least, sum, copysets.size() - at);
  };
  // Ranks only fall, so one that is out of date is corrected when it comes to the top.
  std::priority_queue<decltype(rank(0))> roomiest;
  for (std::size_t at = 0; at < copysets.size(); ++at) roomiest.push(rank(at));
  while (slices > 0) {
    const std::size_t at = copysets.size() - std::get<2>(roomiest.top());
    if (roomiest.top() == rank(at)) {
      for (const StoreLocation& store : copysets[at]) {
        left[store.id] -= slice_bytes;
        dealt.shares[store.id] += slice_bytes;
      }
      ++dealt.slices[at];
      --slices;
    }
    roomiest.pop();
    roomiest.push(rank(at));
  }
  return dealt;
}

/// Each writer first takes what it can of the copysets that have a store on its own machine.
void give_portions(const Deal& dealt, std::vector<Part> parts, CheckpointOrder& order) {
  std::vector<u32> untaken;
  std::multimap<std::string, u32> by_machine;
  order.copysets.clear();
  for (std::size_t at = 0; at < dealt.copysets.size(); ++at) {
    if (dealt.slices[at] == 0) continue;
    for (const StoreLocation& store : dealt.copysets[at]) by_machine.emplace(store.machine, u32(untaken.size()));
    order.copysets.push_back(dealt.copysets[at]);
    untaken.push_back(dealt.slices[at]);
  }
  const auto take = [&](Part& part, u32 copyset) {
    const u32 slices = std::min(part.slices, untaken[copyset]);
    if (slices > 0) order.portions.push_back({part.writer.id, copyset, slices});
    part.slices -= slices;
    untaken[copyset] -= slices;
  };
  for (Part& part : parts) {
    for (auto [at, end] = by_machine.equal_range(part.writer.machine); at != end; ++at) take(part, at->second);
  }
  u32 next = 0;
  for (Part& part : parts) {
    for (take(part, next); part.slices > 0;) take(part, ++next);
  }
  std::ranges::stable_sort(order.portions, {}, &Portion::writer);
  for (const WriterPair& pair : std::exchange(order.pairs, {})) std::erase(order.writers, pair.second.worker);
}

}  // namespace

bool deal_by_room(const LeaderContext& context, CheckpointOrder& order,
                  const std::function<std::vector<Copyset>(u32)>& other_copysets) {
  const std::vector<Part> parts = estimate_parts(context, order);
  StoreBytes whole_parts;
  double bytes = 0;
  u32 slices = 0;
  for (const Part& part : parts) {
    for (const StoreLocation& store : order.copyset_of(part.writer)) whole_parts[store.id] += part.bytes;
    bytes += part.bytes;
    slices += part.slices;
  }
  if (least_left(context, whole_parts, kCheckpointsAtOnce) >= 0) return true;

  const double slice_bytes = bytes / slices;
  std::vector<Copyset> copysets = order.copysets;
  std::optional<Deal> best;
  for (u32 others = 0; others <= kMostOtherCopysets; ++others) {
    if (others > 0) std::ranges::move(other_copysets(others), std::back_inserter(copysets));
    Deal dealt = deal(context, copysets, slices, slice_bytes);
    const double gain = least_left(context, dealt.shares) - least_left(context, best ? best->shares : whole_parts);
    if (gain > kLeastGainedSlices * slice_bytes) best = std::move(dealt);
  }
  if (best) give_portions(*best, parts, order);
  return least_left(context, best ? best->shares : whole_parts, kMostUnderestimate) >= 0;
}

}  // namespace tickgrid::protocol
