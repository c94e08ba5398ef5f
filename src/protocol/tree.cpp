#include "protocol/tree.hpp"

#include "base/hash.hpp"

namespace tickgrid {
namespace {

/// The members below a node are cut into branches of this size, each headed by its first.
std::size_t branch_size(std::span<const Member> below) { return (below.size() + kTreeFanOut - 1) / kTreeFanOut; }

std::vector<const Member*> heads_of(std::span<const Member> below) {
  std::vector<const Member*> heads;
  for (std::size_t at = 0; at < below.size(); at += branch_size(below)) heads.push_back(&below[at]);
  return heads;
}

}  // namespace

std::vector<const Member*> top_of_tree(const Roster& roster) { return heads_of(roster); }

TreePlace place_in_tree(const Roster& roster, const Member& member) {
  const std::vector<const Member*> heads = heads_of(roster);
  const std::size_t branch = (&member - roster.data()) / branch_size(roster);
  const Member* opposite = heads.size() > 1 ? heads[(branch + heads.size() / 2) % heads.size()] : nullptr;
  const Member* parent = nullptr;
  for (std::span<const Member> below = roster;;) {
    const std::size_t size = branch_size(below);
    const std::size_t start = (&member - below.data()) / size * size;
    const Member* head = &below[start];
    below = below.subspan(start + 1, std::min(size, below.size() - start) - 1);
    if (head == &member) return {parent, heads_of(below), opposite};
    parent = head;
  }
}

Coverage coverage_of(std::span<const Range> ranges) {
  // The hashes of inner boundaries cancel only where one range ends exactly as another begins.
  Coverage coverage;
  for (const Range range : ranges) {
    coverage.keys += range.width();
    coverage.hash += hash_pair(range.end, 0) - hash_pair(range.from, 0);
  }
  return coverage;
}

void ReportSum::add(Report report) {
  if (has(report.sender)) return;
  senders_.push_back(report.sender);
  sum_.generation = report.generation;
  sum_.tick = report.tick;
  sum_.tally += report.tally;
  sum_.coverage.keys += report.coverage.keys;
  sum_.coverage.hash += report.coverage.hash;
  sum_.inherited_digest += report.inherited_digest;
  sum_.cross_worker += report.cross_worker;
  sum_.moved_bytes += report.moved_bytes;
  std::ranges::move(report.workers, std::back_inserter(sum_.workers));
}

}  // namespace tickgrid
