// Fetches the imported pages that a shard wants from the coordinators, any of which may be down or lack the file.
#pragma once

#include "grid/tick_plan.hpp"
#include "protocol/job_handle.hpp"

namespace tickgrid::protocol {

class PageFetcher {
 public:
  using Mirrors = std::function<std::vector<Address>(PageNumber)>;

  /// It asks the first holder, and moves on to the next whenever one fails. Only a first attempt goes through a page's
  /// mirrors.
  PageFetcher(grid::PageCache& cache, std::vector<Address> holders, Effects& effects, Mirrors mirrors = {});

  /// Fetches what a step cannot go on without.
  void require(const grid::PagesNeeded& needed);
  /// Fetches the pages in and around the blocks of the last tick. A job asks the model which those are.
  void prefetch(std::shared_ptr<const Kernel> model, const std::vector<TileKey>& blocks);

  void handle(const PageReply& reply);
  void handle(JobOutput& output);
  void handle(const JobDone& done) { job_.ends(done); }
  Instant advance(Instant now);
  /// For an Activity: which page it is waiting for, and why that does not come.
  std::string describe_wait() const;

 private:
  void ask(bool is_first_attempt);

  grid::PageCache& cache_;
  std::vector<Address> holders_;
  std::size_t holder_ = 0;
  Mirrors mirrors_;
  Effects& effects_;
  JobHandle job_;
  std::vector<TileKey> prefetched_blocks_;

  /// One request is open at a time, which bounds the bytes in flight.
  std::vector<PageNumber> asked_;
  bool asked_mirrors_ = false;
  /// The last page that a holder did not have intact.
  std::optional<PageNumber> unavailable_;
  Instant give_up_at_;
  Duration timeout_;
};

}  // namespace tickgrid::protocol
