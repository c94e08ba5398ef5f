#pragma once

#include <sched.h>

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

/// Binds the calling thread, which is one of `threads`, to a core of its own for as long as this lasts. It does nothing
/// unless the thread may use exactly so many cores.
class OnOwnCore {
 public:
  OnOwnCore(u32 thread, u32 threads);
  OnOwnCore(const OnOwnCore&) = delete;
  /// If somebody else has given the thread other cores meanwhile, those stay.
  ~OnOwnCore();

 private:
  cpu_set_t all_{};
  cpu_set_t own_{};
  bool is_bound_ = false;
};

/// Lowers the priority of the calling thread alone, by so many steps of `nice`.
void lower_thread_priority(int niceness);

}  // namespace tickgrid::os
