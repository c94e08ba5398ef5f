// The memory of large buffers, in whole huge pages. Touching a page for the first time can cost ten times as much as
// filling it, so pages that are given back are kept as spares. Reusing them takes no system call, which in a process
// with many threads would interrupt them all. See journal/spare-pages.md.
#pragma once

#include <cstddef>
#include <span>

namespace tickgrid {

/// At least `size` bytes with any contents, starting on a huge page. Any thread may call this and the other functions.
std::span<std::byte> take_pages(std::size_t size);
/// `pages` must be exactly what take_pages() returned.
void give_back_pages(std::span<std::byte> pages);

/// Returns to the system the spares that have not been needed since the last call, or some if they are many.
void release_idle_pages();
/// The next release_idle_pages() leaves at least this much, in use or spare.
void keep_pages(std::size_t total_bytes);
/// Returns all spare pages to the system.
void release_spare_pages();
/// Whether warm_pages() could be called once more before the pages in use and the spares exceed `total_bytes`.
bool lacks_pages(std::size_t total_bytes);
/// Touches a few new pages, and keeps them as spares.
void warm_pages();

std::size_t spare_page_bytes();

}  // namespace tickgrid
