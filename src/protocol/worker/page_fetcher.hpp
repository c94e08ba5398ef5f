// Fetches the imported pages that a shard wants from the coordinators, any of which may be down or lack the file.
#pragma once

#include "grid/page_cache.hpp"
#include "protocol/machine.hpp"

namespace tickgrid {

class PageFetcher {
 public:
  /// `first` spreads the workers over the holders.
  PageFetcher(PageCache& cache, std::vector<Address> holders, std::size_t first, Effects& effects);

  void handle(const PageReply& reply);
  Instant advance(Instant now);
  /// For an Activity: which page it is waiting for, and why that does not come.
  std::string describe_wait() const;

 private:
  PageCache& cache_;
  std::vector<Address> holders_;
  std::size_t holder_;
  Effects& effects_;

  /// One request is open at a time, which bounds the bytes in flight.
  std::vector<PageNumber> asked_;
  /// The last page that a holder did not have intact.
  std::optional<PageNumber> unavailable_;
  Instant give_up_at_;
  Duration patience_;
};

}  // namespace tickgrid
