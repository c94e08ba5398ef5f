// Among many workers, each imported page spreads from a coordinator down a tree of its own, so that nobody sends it
// more than a few dozen times. See journal/landscape-pages.md.
#pragma once

#include <deque>
#include <set>

#include "grid/page_cache.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// The workers through which `reader` asks for this page, the nearest first. There are none in a small roster.
std::vector<Address> mirrors_of(PageNumber page, const Roster& roster, WorkerId reader);

/// Answers other workers' requests for pages, from a small cache or by asking further up their way.
class PageMirror {
 public:
  /// The file is null if the model has imported nothing.
  PageMirror(std::shared_ptr<const grid::PagedFile> file, u64 budget_bytes, Effects& effects)
      : file_(std::move(file)), budget_bytes_(budget_bytes), effects_(effects) {}

  void handle(Instant now, const Address& reader, const PageRequest& request);
  void handle(const PageReply& reply);

 private:
  struct Awaited {
    Instant ask_again_at = Instant::min();
    std::set<Address> readers;
  };

  void keep(PageNumber number, const Bytes& packed);

  std::shared_ptr<const grid::PagedFile> file_;
  u64 budget_bytes_;
  Effects& effects_;
  std::map<PageNumber, Awaited> awaited_;
  grid::PageSet pages_;
  std::deque<PageNumber> oldest_first_;
  u64 bytes_ = 0;
};

}  // namespace tickgrid::protocol
