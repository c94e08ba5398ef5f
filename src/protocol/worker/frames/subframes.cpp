#include "protocol/worker/frames/subframes.hpp"

namespace tickgrid::protocol {
namespace {

u64 size_of(const auto& runs) {
  u64 bytes = 0;
  for (const grid::WeighedBatches& run : runs) bytes += run.bytes.size();
  return bytes;
}

u64 weight_of(const auto& runs) {
  u64 weight = 0;
  for (const grid::WeighedBatches& run : runs) weight += run.weight;
  return weight;
}

}  // namespace

u64 Subframe::bytes() const { return size_of(batches); }

Frame marker_with(std::span<const grid::WeighedBatches> batches, std::span<const Subframe> subframes) {
  Frame frame{.last = true, .weight = weight_of(batches)};
  u64 bytes = size_of(batches);
  frame.subframes.reserve(subframes.size());
  for (const Subframe& subframe : subframes) {
    frame.subframes.push_back({subframe.from, subframe.to, subframe.bytes(), weight_of(subframe.batches)});
    bytes += subframe.bytes();
  }
  if (bytes == 0) return frame;
  Buffer joined(bytes);
  for (const grid::WeighedBatches& run : batches) joined.append(run.bytes.span());
  for (const Subframe& subframe : subframes) {
    for (const grid::WeighedBatches& run : subframe.batches) joined.append(run.bytes.span());
  }
  frame.batches = joined.share();
  return frame;
}

std::vector<Subframe> split_off_subframes(Frame& frame) {
  std::vector<Subframe> subframes(frame.subframes.size());
  u64 end = frame.batches.size();
  for (std::size_t n = subframes.size(); n-- > 0;) {
    const auto& [from, to, bytes, weight] = frame.subframes[n];
    ensure(bytes <= end, "a marker's subframes are cut short");
    end -= bytes;
    subframes[n] = {from, to};
    if (bytes > 0) subframes[n].batches.push_back({frame.batches.slice(end, bytes), weight});
  }
  frame.batches = frame.batches.slice(0, end);
  frame.subframes.clear();
  return subframes;
}

}  // namespace tickgrid::protocol
