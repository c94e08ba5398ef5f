// The imported pages that a worker has cached, and how one of its threads reads them.
#pragma once

#include <map>

#include "grid/paged_file.hpp"

namespace tickgrid::grid {

/// Compressed pages.
using PageSet = std::map<PageNumber, Bytes>;

/// Decides which pages to keep within a budget, and which to ask for.
class PageCache {
 public:
  /// The file is null if the model has imported nothing.
  PageCache(std::shared_ptr<const PagedFile> file, u64 budget_bytes);

  /// Sets the pages that will be needed soon, the soonest first. The cache keeps as many of them as fit, and the first
  /// `required` even if they overrun the budget.
  void expect(std::span<const PageNumber> numbers, std::size_t required = 0);
  /// The wanted pages that are not cached yet, the most urgent first.
  const std::vector<PageNumber>& wanted() const { return wanted_; }
  /// Returns false if the page does not match the index. A page that is not wanted is ignored.
  bool supply(PageNumber number, const Bytes& packed);
  u64 bytes() const { return bytes_; }

  /// An immutable copy of the cached pages, for a job to read.
  std::shared_ptr<const PageSet> contents();

 private:
  std::shared_ptr<const PagedFile> file_;
  u64 budget_bytes_;
  PageSet packed_;
  u64 bytes_ = 0;
  std::vector<PageNumber> wanted_;
  std::shared_ptr<const PageSet> contents_;  ///< null if it is out of date
};

/// One thread's view of the pages. It keeps those that it has decompressed lately.
class PageReader final : public Pages {
 public:
  /// Without a set, pages are read from the file itself.
  void use(std::shared_ptr<const PagedFile> file, std::shared_ptr<const PageSet> set);
  /// Whether all these pages can be read. Those that were read before the call are no longer valid after it.
  bool can_read(std::span<const PageNumber> numbers);

  std::span<const std::byte> page(PageNumber number) const override;

 private:
  std::shared_ptr<const PagedFile> file_;
  std::shared_ptr<const PageSet> set_;
  mutable std::map<PageNumber, Bytes> unpacked_;
};

}  // namespace tickgrid::grid
