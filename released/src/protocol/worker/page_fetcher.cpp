#include "protocol/worker/page_fetcher.hpp"

#include <fmt/format.h>

#include "grid/shard_stepper.hpp"

namespace tickgrid::protocol {
namespace {

constexpr std::size_t kPagesAtOnce = 16;

}  // namespace

PageFetcher::PageFetcher(grid::PageCache& cache, std::vector<Address> holders, Effects& effects, Mirrors mirrors)
    : cache_(cache),
      holders_(std::move(holders)),
      mirrors_(std::move(mirrors)),
      effects_(effects),
      job_(effects),
      timeout_(kFirstPageTimeout) {}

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
  const bool is_retry = !asked_.empty();
  if (is_retry && now < give_up_at_) return give_up_at_;
  // A mirror's failure is not held against the coordinator.
  if (!is_retry || !asked_mirrors_) {
    if (is_retry) {
      effects_.debug("pages_overdue", holders_.at(holder_++ % holders_.size()));
      timeout_ = std::min(2 * timeout_, kLongestPageTimeout);
    }
    const std::span wanted = cache_.wanted();
    asked_.assign(wanted.begin(), wanted.begin() + std::ptrdiff_t(std::min(wanted.size(), kPagesAtOnce)));
  }
  if (asked_.empty()) return kNever;
  ask(!is_retry);
  return give_up_at_ = now + timeout_;
}

void PageFetcher::ask(bool is_first_attempt) {
  const Address& holder = holders_.at(holder_ % holders_.size());
  PageRequest direct;
  for (const PageNumber number : asked_) {
    std::vector<Address> way = is_first_attempt && mirrors_ ? mirrors_(number) : std::vector<Address>();
    if (way.empty()) {
      direct.numbers.push_back(number);
      continue;
    }
    way.push_back(holder);
    effects_.send(way.front(), Lane::tick, PageRequest{{number}, {way.begin() + 1, way.end()}});
  }
  asked_mirrors_ = direct.numbers.size() < asked_.size();
  if (!direct.numbers.empty()) effects_.send(holder, Lane::control, std::move(direct));
}

std::string PageFetcher::describe_wait() const {
  if (asked_.empty()) return "is waiting for a coordinator to send imported pages";
  return fmt::format("is waiting for a coordinator to send imported page {}{}", asked_.front(),
                     unavailable_ == asked_.front() ? ", which is damaged or missing in their imported.pages" : "");
}

}  // namespace tickgrid::protocol
