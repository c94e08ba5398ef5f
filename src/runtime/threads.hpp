#pragma once

#include <functional>
#include <thread>

namespace tickgrid {

/// Starts a thread to which no signal is ever delivered.
std::thread start_background_thread(std::function<void()> work);

}  // namespace tickgrid
