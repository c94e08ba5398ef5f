#include "grid/messages/inbox.hpp"

#include <utility>

namespace tickgrid::grid {
namespace {

/// Less work than this is not worth another thread.
constexpr std::size_t kLeastGroupsPerSlice = 256;

std::span<const BatchGroup> within(std::span<const BatchGroup> groups, Range range) {
  return {std::ranges::lower_bound(groups, block_of(range.from), {}, &BatchGroup::block),
          std::ranges::lower_bound(groups, range.end, {}, &BatchGroup::block)};
}

}  // namespace

void SortedBatches::add(const BatchFormat& format, WeighedBatches messages) {
  const std::size_t first = batches_.size();
  format.parse(messages.bytes.span(), batches_);
  u64 weight = 0;
  for (const Batch& batch : std::span(batches_).subspan(first)) {
    ensure(batch.contents != Contents::tile, "a tile came among messages");
    weight += weight_of_batch(batch.plain_bytes);
  }
  ensure(weight == messages.weight, "messages do not weigh what their sender has said");
  weight_ += weight;
  bytes_ += messages.bytes.size();
  buffers_.push_back(std::move(messages.bytes));
}

void SortedBatches::sort() {
  std::ranges::sort(batches_, {}, &Batch::block);
  for (const Batch& batch : batches_) {
    if (groups_.empty() || groups_.back().block != batch.block) groups_.push_back({batch.block, {&batch, 0}});
    BatchGroup& group = groups_.back();
    group.batches = {group.batches.data(), group.batches.size() + 1};
    group.bytes += sizeof(BatchHeader) + batch.plain_bytes;
  }
}

u64 Inbox::bytes() const {
  u64 sum = 0;
  for (const auto& part : sorted) sum += part->bytes();
  for (const WeighedBatches& messages : unparsed) sum += messages.bytes.size();
  return sum;
}

u64 Inbox::weight() const {
  u64 sum = 0;
  for (const auto& part : sorted) sum += part->weight();
  for (const WeighedBatches& messages : unparsed) sum += messages.weight;
  return sum;
}

MessageIndex MessageIndex::of(Inbox inbox) {
  std::optional<MessageIndex> index(std::in_place, std::move(inbox), 1);
  run_inline({"index_messages", stages(index)});
  return *std::move(index);
}

std::vector<Stage> MessageIndex::stages(std::optional<MessageIndex>& index) {
  return {{[&](const JobThread&) { return index->plan_parsing(); },
           [&](const JobThread&, std::size_t task) { index->parse(task); }},
          {[&](const JobThread&) { return index->plan_merging(); },
           [&](const JobThread&, std::size_t task) { index->merge(task); }}};
}

std::size_t MessageIndex::plan_parsing() {
  parsing_tasks_ = std::min<std::size_t>(inbox_.unparsed.size(), threads_);
  inbox_.sorted.resize(inbox_.sorted.size() + parsing_tasks_);
  return parsing_tasks_;
}

void MessageIndex::parse(std::size_t task) {
  const auto part = std::make_shared<SortedBatches>();
  for (std::size_t n = task; n < inbox_.unparsed.size(); n += parsing_tasks_)
    part->add(*inbox_.format, std::exchange(inbox_.unparsed[n], {}));
  part->sort();
  inbox_.sorted[inbox_.sorted.size() - parsing_tasks_ + task] = part;
}

/// As in a sample sort, the slices are cut at evenly spaced samples of the sorted parts.
std::size_t MessageIndex::plan_merging() {
  std::size_t count = 0;
  for (const auto& part : inbox_.sorted) count += part->groups().size();
  groups_.resize(count);
  const std::size_t slices = std::clamp<std::size_t>(count / kLeastGroupsPerSlice, 1, threads_);
  const std::size_t stride = count / (4 * slices) + 1;
  std::vector<TileKey> samples;
  std::size_t at = stride / 2;
  for (const auto& part : inbox_.sorted) {
    for (; at < part->groups().size(); at += stride) samples.push_back(part->groups()[at].block);
    at -= part->groups().size();
  }
  std::ranges::sort(samples);
  TileKey from = 0;
  for (std::size_t n = 1; n <= slices; ++n) {
    const TileKey end = n < slices ? samples[samples.size() * n / slices] : kEndKey;
    slices_.push_back({{std::exchange(from, end), end}});
  }
  return slices;
}

void MessageIndex::merge(std::size_t task) {
  Slice& slice = slices_[task];
  std::size_t first = 0;
  for (const auto& part : inbox_.sorted) first += within(part->groups(), slice.range).data() - part->groups().data();
  const auto begin = groups_.begin() + std::ptrdiff_t(first);
  auto end = begin;
  for (const auto& part : inbox_.sorted) end = std::ranges::copy(within(part->groups(), slice.range), end).out;
  const std::span groups(begin, end);
  std::ranges::sort(groups, {}, &BatchGroup::block);
  for (const BatchGroup& group : groups) {
    if (slice.blocks.empty() || slice.blocks.back() != group.block) slice.blocks.push_back(group.block);
  }
}

std::span<const BatchGroup> MessageIndex::groups(Range range) const { return within(groups_, range); }

std::vector<TileKey> MessageIndex::blocks() const {
  std::vector<TileKey> all;
  for (const Slice& slice : slices_) all.insert(all.end(), slice.blocks.begin(), slice.blocks.end());
  return all;
}

u64 MessageIndex::index_bytes() const {
  u64 bytes = groups_.capacity() * sizeof(BatchGroup);
  for (const auto& part : inbox_.sorted) bytes += part->index_bytes();
  return bytes;
}

}  // namespace tickgrid::grid
