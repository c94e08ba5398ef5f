#include "grid/paged_file.hpp"

#include <fmt/format.h>
#include <lz4.h>

#include "base/hash.hpp"

namespace tickgrid::grid {
namespace {

constexpr std::string_view kMagic = "tickgrid pages 1";

using View = std::span<const std::byte>;

std::string_view text_of(View bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

View take_record(View& rest) {
  if (rest.size() < sizeof(u32) || rest.size() - sizeof(u32) < read_value<u32>(rest.data())) {
    throw UserError("the imported data is cut short");
  }
  const View record = rest.subspan(sizeof(u32), read_value<u32>(rest.data()));
  rest = rest.subspan(sizeof(u32) + record.size());
  return record;
}

void append_record(View record, Buffer& out) {
  out.append_value(u32(record.size()));
  out.append(record);
}

PagedFile::Entry append_packed(View page, Buffer& pages) {
  if (page.size() > kMaxPageBytes) throw UserError(fmt::format("a page has more than {} bytes", kMaxPageBytes));
  std::array<char, LZ4_COMPRESSBOUND(kMaxPageBytes)> scratch;
  const int size = LZ4_compress_default(text_of(page).data(), scratch.data(), int(page.size()), scratch.size());
  const View packed = std::as_bytes(std::span(scratch).first(size));
  pages.append(packed);
  return {pages.size() - packed.size(), u32(packed.size()), u32(page.size()), hash_bytes(packed)};
}

}  // namespace

std::string take_source_list(View& records) { return std::string(text_of(take_record(records))); }

ImportFiles pack_import(std::string name, View records) {
  Buffer body;
  append_record(take_record(records), body);
  append_record(take_record(records), body);
  Buffer pages;
  while (!records.empty()) body.append_value(append_packed(take_record(records), pages));

  Buffer index;
  index.append(std::as_bytes(std::span(kMagic)));
  index.append_value(hash_bytes(body.span()));
  index.append(body.span());
  return {std::move(name), std::string(text_of(index.span())), pages.share()};
}

std::string find_damage(const ImportFiles& files) try {
  const PagedFile file(files);
  if (file.lacks_pages()) return fmt::format("{}.pages is missing or empty", files.name);
  for (PageNumber number = 0; number < file.page_count(); ++number) {
    if (!file.is_sound(number, file.packed(number)))
      return fmt::format("page {} of {}.pages is damaged", number, files.name);
  }
  return {};
} catch (const UserError& error) {
  return error.what();
}

PagedFile::PagedFile(ImportFiles files) : files_(std::move(files)) {
  const auto refuse = [&](std::string_view suffix) {
    throw UserError(fmt::format("{}.{} is damaged, or of another version", files_.name, suffix));
  };
  constexpr std::size_t kHeaderBytes = kMagic.size() + sizeof(u64);
  if (files_.index.size() < kHeaderBytes || !files_.index.starts_with(kMagic)) refuse("index");
  const View index = std::as_bytes(std::span(files_.index));
  View rest = index.subspan(kHeaderBytes);
  if (hash_bytes(rest) != read_value<u64>(index.data() + kMagic.size())) refuse("index");
  facts_ = text_of(take_record(rest));
  attachment_ = text_of(take_record(rest));
  for (; rest.size() >= sizeof(Entry); rest = rest.subspan(sizeof(Entry)))
    entries_.push_back(read_value<Entry>(rest.data()));

  const u64 pages_bytes = entries_.empty() ? 0 : entries_.back().offset + entries_.back().packed_bytes;
  if (!files_.pages.empty() && files_.pages.size() != pages_bytes) refuse("pages");
}

Bytes PagedFile::packed(PageNumber number) const {
  if (files_.pages.empty() || number >= entries_.size()) return {};
  return files_.pages.slice(entries_[number].offset, entries_[number].packed_bytes);
}

bool PagedFile::is_sound(PageNumber number, const Bytes& packed) const {
  return number < entries_.size() && packed.size() == entries_[number].packed_bytes &&
         hash_bytes(packed.span()) == entries_[number].hash;
}

Bytes PagedFile::unpack(PageNumber number, const Bytes& packed) const {
  if (!is_sound(number, packed)) {
    throw DamagedPage(fmt::format("page {} of {}.pages is missing or damaged", number, files_.name));
  }
  const int size = int(entries_[number].bytes);
  Buffer page;
  char* to = reinterpret_cast<char*>(page.extend(size));
  ensure(LZ4_decompress_safe(packed.text().data(), to, int(packed.size()), size) == size, "a page does not unpack");
  return page.share();
}

}  // namespace tickgrid::grid
