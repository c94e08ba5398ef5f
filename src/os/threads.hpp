#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/basics.hpp"

namespace tickgrid::os {

/// Starts a thread to which no signal is ever delivered.
std::thread start_background_thread(std::function<void()> work);

/// The monotonic clock less the calling thread's processor time. It advances while the thread sleeps or waits for a
/// core, and while a control group or the hypervisor holds it back.
Duration time_not_running();

/// Sleeps unless the word differs from `seen`. It may return for no reason.
void wait_for_change(const std::atomic<u32>& word, u32 seen);
/// Wakes up to so many of the threads that wait for the word. Unlike a condition variable, this never waits for one
/// that was woken earlier and has yet to get a core.
void wake_waiters(const std::atomic<u32>& word, u32 threads);

/// Lowers the priority of the calling thread alone, by so many steps of `nice`.
void lower_thread_priority(int niceness);

}  // namespace tickgrid::os
