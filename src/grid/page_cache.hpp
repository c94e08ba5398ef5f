// The imported pages that one shard has at hand.
#pragma once

#include <map>
#include <optional>

#include "grid/paged_file.hpp"

namespace tickgrid {

class PageCache final : public Pages {
 public:
  /// With a budget, pages come only through supply(). Without one they are read from the file, which may be null if the
  /// model has imported nothing.
  PageCache(std::shared_ptr<const PagedFile> file, std::optional<u64> budget_bytes);

  /// Whether anything will ever have to be supplied.
  bool fetches() const { return file_ && budget_bytes_; }

  /// The pages that will be needed soon, the soonest first. It wants as many of them as fit.
  void expect(std::span<const PageNumber> numbers);

  /// Whether all these can be read until the next call. If not they are wanted first, even if they overrun the budget.
  bool hold(std::span<const PageNumber> numbers);

  /// Those that it lacks, the most urgent first.
  const std::vector<PageNumber>& wanted() const { return wanted_; }
  /// Returns false for a page that is not what the index says. One that is not wanted is ignored.
  bool supply(PageNumber number, const Bytes& packed);
  u64 bytes() const { return bytes_; }

  std::span<const std::byte> page(PageNumber number) const override;

 private:
  /// Drops other pages until `needed_bytes` more would fit.
  void make_room(u64 needed_bytes, std::span<const PageNumber> kept);

  std::shared_ptr<const PagedFile> file_;
  std::optional<u64> budget_bytes_;
  std::map<PageNumber, Bytes> packed_;
  u64 bytes_ = 0;
  std::vector<PageNumber> wanted_;
  mutable std::map<PageNumber, Bytes> unpacked_;
};

}  // namespace tickgrid
