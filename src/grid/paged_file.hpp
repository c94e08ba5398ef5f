// A model's imported data: a small index that every process has, and compressed pages that few do. The index holds each
// page's hash, so it stands for all of the data in a run's fingerprint. docs/formats.md has the bytes.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "tickgrid/pages.hpp"

namespace tickgrid {

/// The two files that an import leaves.
struct ImportFiles {
  std::string name;  ///< of both, without ".index" or ".pages"
  std::string index;
  Bytes pages;  ///< empty on a machine that has only the index
};

/// From the records that an import's program wrote. Throws a UserError if they are malformed.
ImportFiles pack_import(std::string name, std::span<const std::byte> records);

class PagedFile {
 public:
  /// Throws a UserError if the index is damaged, or the pages are not all there.
  explicit PagedFile(ImportFiles files);
  PagedFile(const PagedFile&) = delete;

  const ImportFiles& files() const { return files_; }
  std::string_view facts() const { return facts_; }
  std::string_view attachment() const { return attachment_; }

  bool lacks_pages() const { return files_.pages.empty() && !entries_.empty(); }
  u64 packed_bytes(PageNumber number) const { return entries_.at(number).packed_bytes; }

  /// The compressed page, unchecked. Empty if this machine lacks it.
  Bytes packed(PageNumber number) const;
  bool is_sound(PageNumber number, const Bytes& packed) const;
  /// Throws a Violation unless it is sound.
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

}  // namespace tickgrid
