#pragma once

#include <functional>
#include <thread>

namespace tickgrid {

/// Starts a thread to which no signal is ever delivered.
std::thread start_background_thread(std::function<void()> work);

/// Lowers the priority of the calling thread alone, by so many steps of `nice`.
void lower_thread_priority(int niceness);

}  // namespace tickgrid
