#pragma once

#include <functional>
#include <thread>

#include "base/basics.hpp"

namespace tickgrid::os {

/// Starts a thread to which no signal is ever delivered.
std::thread start_background_thread(std::function<void()> work);

/// The monotonic clock less the calling thread's processor time. It advances while the thread sleeps or waits for a
/// core, and while a control group or the hypervisor holds it back.
Duration time_not_running();

/// Lowers the priority of the calling thread alone, by so many steps of `nice`.
void lower_thread_priority(int niceness);

}  // namespace tickgrid::os
