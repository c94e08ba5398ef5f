#include "protocol/worker/page_fetcher.hpp"

#include <fmt/format.h>

#include "grid/shard_stepper.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kPagesAtOnce = 16;

}  // namespace

PageFetcher::PageFetcher(grid::PageCache& cache, std::vector<Address> holders, Effects& effects)
    : cache_(cache), holders_(std::move(holders)), effects_(effects), job_(effects), timeout_(kFirstPageTimeout) {}

void PageFetcher::require(const grid::PagesNeeded& needed) {
  job_.cancel();
  prefetched_blocks_.clear();
  cache_.expect(needed.numbers, needed.required);
}

void PageFetcher::prefetch(std::shared_ptr<const Kernel> model, const std::vector<TileKey>& blocks) {
  if (job_.running() || blocks == prefetched_blocks_) return;
  prefetched_blocks_ = blocks;
  job_.start(serial_job("list_pages",
                        [model = std::move(model), blocks] { return grid::pages_around(*model->clone(), blocks); }));
}

void PageFetcher::handle(JobOutput& output) {
  if (const auto* numbers = job_.output<std::vector<PageNumber>>(output)) cache_.expect(*numbers);
}

void PageFetcher::handle(const PageReply& reply) {
  if (cache_.supply(reply.number, reply.packed)) {
    std::erase(asked_, reply.number);
    if (unavailable_ == reply.number) unavailable_.reset();
  } else if (!asked_.empty() && reply.number == asked_.front()) {
    unavailable_ = reply.number;
    effects_.warn("page_unavailable",
                  fmt::format("a coordinator lacks imported page {}, or has it damaged", reply.number));
  }
  if (asked_.empty()) timeout_ = kFirstPageTimeout;
}

Instant PageFetcher::advance(Instant now) {
  if (!asked_.empty()) {
    if (now < give_up_at_) return give_up_at_;
    effects_.debug("pages_overdue", holders_.at(holder_++ % holders_.size()));
    timeout_ = std::min(2 * timeout_, kLongestPageTimeout);
  }
  const std::span wanted = cache_.wanted();
  asked_.assign(wanted.begin(), wanted.begin() + std::ptrdiff_t(std::min(wanted.size(), kPagesAtOnce)));
  if (asked_.empty()) return kNever;
  effects_.send(holders_.at(holder_ % holders_.size()), Lane::control, PageRequest{asked_});
  return give_up_at_ = now + timeout_;
}

std::string PageFetcher::describe_wait() const {
  if (asked_.empty()) return "is waiting for a coordinator to send imported pages";
  return fmt::format("is waiting for a coordinator to send imported page {}{}", asked_.front(),
                     unavailable_ == asked_.front() ? ", which is damaged or missing in their imported.pages" : "");
}

}  // namespace tickgrid::protocol
