// This process, as the operating system sees it.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/basics.hpp"

namespace tickgrid::os {

class MetricsPage;

/// Cheap enough to call several times in a tick.
u64 resident_bytes();

/// Has the allocator reuse large buffers rather than fault them in afresh, and keep little that is free. Call it first
/// thing in a role's process.
void tune_allocator();

/// For a process that frees tens of megabytes in each tick, and needs them again in the next. Call it after
/// tune_allocator().
void keep_freed_memory();

/// Lets the heap keep this much that is free, if that is more than tune_allocator() allows. Each thread's heap may keep
/// as much at its end, which only a lower figure gives back.
void allow_free_heap(u64 bytes);

/// Returns to the system the memory that has lain unused since the last call. A Host does it for itself.
void release_idle_memory();

/// Raises the limit on open files as far as is allowed, and makes room for many. A Host does it for itself.
void raise_descriptor_limit();

void add_process_metrics(MetricsPage& page);

}  // namespace tickgrid::os
