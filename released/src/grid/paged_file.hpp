// A model's imported data: a small index that every process has, and compressed pages that only some have. The index
// holds each page's hash, so it stands for all of the data in a run's fingerprint. See docs/reference/formats.md.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "tickgrid/pages.hpp"

namespace tickgrid::grid {

class DamagedPage : public Violation {
 public:
  using Violation::Violation;
};

/// The two files that an import leaves.
struct ImportFiles {
  std::string name;  ///< of both, without ".index" or ".pages"
  std::string index;
  Bytes pages;          ///< empty on a machine that has only the index
  std::string printed;  ///< the program's notes for the user; a scenario's copy does not keep them
};

/// Removes the first of the records that an import's program wrote, which lists the files that it read.
std::string take_source_list(std::span<const std::byte>& records);
/// Builds the files from the remaining records. Both functions throw a UserError if the records are malformed.
ImportFiles pack_import(std::string name, std::span<const std::byte> records);

/// Checks the index, and every page against it. Returns which file is damaged or missing, or "" if neither is.
std::string find_damage(const ImportFiles& files);

class PagedFile {
 public:
  /// Throws a UserError if the index is damaged, or the pages are not all there. Each page is checked only when it is
  /// used.
  explicit PagedFile(ImportFiles files);
  PagedFile(const PagedFile&) = delete;

  const ImportFiles& files() const { return files_; }
  std::string_view facts() const { return facts_; }
  std::string_view attachment() const { return attachment_; }

  bool lacks_pages() const { return files_.pages.empty() && !entries_.empty(); }
  PageNumber page_count() const { return PageNumber(entries_.size()); }
  u64 packed_bytes(PageNumber number) const { return entries_.at(number).packed_bytes; }

  /// The compressed page, unchecked. Empty if this machine lacks it.
  Bytes packed(PageNumber number) const;
  bool is_sound(PageNumber number, const Bytes& packed) const;
  /// Decompresses a page. Throws a Violation if the page is damaged.
  Bytes unpack(PageNumber number, const Bytes& packed) const;

  struct Entry {
    u64 offset;
    u32 packed_bytes;
    u32 bytes;
    u64 hash;
  };

 private:
  ImportFiles files_;
  std::string_view facts_;
  std::string_view attachment_;
  std::vector<Entry> entries_;
};

}  // namespace tickgrid::grid
