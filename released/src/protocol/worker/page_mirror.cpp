#include "protocol/worker/page_mirror.hpp"

#include <bit>

#include "base/hash.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kMostDirectReaders = 128;
constexpr std::size_t kReadersPerMirror = 32;

}  // namespace

/// By rendezvous hashing, so that few pages change their mirrors when workers come or go. Ranks rise along every way,
/// so workers that differ about the roster cannot wait for each other.
std::vector<Address> mirrors_of(PageNumber page, const Roster& roster, WorkerId reader) {
  if (roster.size() <= kMostDirectReaders) return {};
  const std::size_t branches = std::bit_ceil(roster.size() / kReadersPerMirror);
  const u64 own_rank = hash_pair(page, raw(reader));
  std::pair<u64, const Member*> of_branch{own_rank, nullptr};
  std::pair<u64, const Member*> root = of_branch;
  for (const Member& member : roster) {
    const u64 rank = hash_pair(page, raw(member.id));
    if (rank > root.first) root = {rank, &member};
    if (rank > of_branch.first && rank % branches == own_rank % branches) of_branch = {rank, &member};
  }
  std::vector<Address> way;
  if (of_branch.second != nullptr) way.push_back(of_branch.second->address);
  if (root.second != nullptr && root != of_branch) way.push_back(root.second->address);
  return way;
}

void PageMirror::handle(Instant now, const Address& reader, const PageRequest& request) {
  if (!file_ || request.upstream.empty()) return;
  // Those readers have turned to a coordinator long ago.
  std::erase_if(awaited_, [&](const auto& page) { return page.second.ask_again_at < now - kLongestPageTimeout; });
  for (const PageNumber number : request.numbers) {
    if (const auto page = pages_.find(number); page != pages_.end()) {
      effects_.send(reader, Lane::tick, PageReply{number, page->second});
      continue;
    }
    Awaited& awaited = awaited_[number];
    awaited.readers.insert(reader);
    if (now < awaited.ask_again_at) continue;
    awaited.ask_again_at = now + kFirstPageTimeout;
    std::vector<Address> rest(request.upstream.begin() + 1, request.upstream.end());
    const Lane lane = rest.empty() ? Lane::control : Lane::tick;
    effects_.send(request.upstream.front(), lane, PageRequest{{number}, std::move(rest)});
  }
}

void PageMirror::handle(const PageReply& reply) {
  const auto awaited = awaited_.find(reply.number);
  if (awaited == awaited_.end() || !file_->is_sound(reply.number, reply.packed)) return;
  // A copy, so that a page does not keep a whole receive buffer alive.
  const Bytes packed = Bytes::copy_of(reply.packed.span());
  for (const Address& reader : awaited->second.readers)
    effects_.send(reader, Lane::tick, PageReply{reply.number, packed});
  awaited_.erase(awaited);
  keep(reply.number, packed);
}

void PageMirror::keep(PageNumber number, const Bytes& packed) {
  pages_[number] = packed;
  oldest_first_.push_back(number);
  for (bytes_ += packed.size(); bytes_ > budget_bytes_; oldest_first_.pop_front()) {
    bytes_ -= pages_.at(oldest_first_.front()).size();
    pages_.erase(oldest_first_.front());
  }
}

}  // namespace tickgrid::protocol
