#include "protocol/worker/frames/subframes.hpp"

namespace tickgrid::protocol {
namespace {

u64 size_of(const auto& runs) {
  u64 bytes = 0;
  for (const Bytes& run : runs) bytes += run.size();
  return bytes;
}

}  // namespace

u64 Subframe::bytes() const { return size_of(batches); }

Frame marker_with(std::span<const Bytes> batches, std::span<const Subframe> subframes) {
  Frame frame{.last = true};
  u64 bytes = size_of(batches);
  frame.subframes.reserve(subframes.size());
  for (const Subframe& subframe : subframes)
    bytes += frame.subframes.emplace_back(SubframeHeader{subframe.from, subframe.to, subframe.bytes()}).bytes;
  if (bytes == 0) return frame;
  Buffer joined(bytes);
  for (const Bytes& run : batches) joined.append(run.span());
  for (const Subframe& subframe : subframes) {
    for (const Bytes& run : subframe.batches) joined.append(run.span());
  }
  frame.batches = joined.share();
  return frame;
}

std::vector<Subframe> split_off_subframes(Frame& frame) {
  std::vector<Subframe> subframes(frame.subframes.size());
  u64 end = frame.batches.size();
  for (std::size_t n = subframes.size(); n-- > 0;) {
    const auto& [from, to, bytes] = frame.subframes[n];
    ensure(bytes <= end, "a marker's subframes are cut short");
    end -= bytes;
    subframes[n] = {from, to};
    if (bytes > 0) subframes[n].batches.push_back(frame.batches.slice(end, bytes));
  }
  frame.batches = frame.batches.slice(0, end);
  frame.subframes.clear();
  return subframes;
}

}  // namespace tickgrid::protocol
