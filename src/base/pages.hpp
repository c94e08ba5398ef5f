// The memory of large buffers. Touching a page for the first time can cost ten times as much as filling it, so pages
// that are given back are kept as spares, and moved into the next mapping, whatever its size. Spares are always used
// before new pages, so the process holds no more than it needed at its recent peak. See journal/spare-pages.md.
#pragma once

#include <cstddef>
#include <span>

namespace tickgrid {

/// At least `size` bytes with any contents, starting on a huge page. For any thread, as are the others.
std::span<std::byte> take_pages(std::size_t size);
/// Exactly what take_pages() returned.
void give_back_pages(std::span<std::byte> pages);

/// Returns to the system the spares that have not been needed since the last call.
void release_idle_pages();
/// Returns them all.
void release_spare_pages();
/// Adds a few spare pages and returns true, unless those taken and those spare come to `total_bytes` already.
bool warm_pages(std::size_t total_bytes);

std::size_t spare_page_bytes();

}  // namespace tickgrid
