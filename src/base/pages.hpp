// The memory of large buffers, in whole huge pages. Touching a page for the first time can cost ten times as much as
// filling it, so pages that are given back are kept as spares. Reusing them takes no system call, which in a process
// with many threads would interrupt them all. See journal/spare-pages.md.
#pragma once

#include <cstddef>
#include <span>

namespace tickgrid {

/// At least `size` bytes with any contents, starting on a huge page. Any thread may call this and the other functions.
std::span<std::byte> take_pages(std::size_t size);
/// Exactly what take_pages() returned.
void give_back_pages(std::span<std::byte> pages);

/// Returns to the system as many spares as have not been needed since the last call.
void release_idle_pages();
/// Returns them all.
void release_spare_pages();
/// Whether the pages that are taken or spare fall short of this by as much as warm_pages() adds.
bool lacks_pages(std::size_t total_bytes);
/// Touches a few new pages, and keeps them as spares.
void warm_pages();

std::size_t spare_page_bytes();

}  // namespace tickgrid
