#pragma once

#include <mutex>

#include "protocol/log/schedule.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::http {

/// A copy of the model that follows the input log, so that it can say what the weather is. Each input is read once.
class WeatherWatch {
 public:
  enum class Patience : bool { none, waits };

  explicit WeatherWatch(std::shared_ptr<const Kernel> model) : without_inputs_(std::move(model)) {}

  /// Takes the inputs that it has not seen. Only within GatewayQueue::inspect(), so it does not read them yet.
  void follow(std::span<const protocol::Input> log);
  /// Nothing if the model has no weather, or the log has not been seen. Reading a long log takes seconds, so without
  /// patience it leaves out the inputs that another thread is reading. Any thread may call it.
  std::optional<WeatherReport> in(Tick tick, Patience patience);

 private:
  void read_news();

  const std::shared_ptr<const Kernel> without_inputs_;
  std::size_t count_ = 0;  ///< of those followed
  protocol::Input last_;

  std::mutex reading_;
  std::mutex mutex_;  ///< for those below
  std::optional<std::vector<protocol::Input>> unread_;
  bool begins_anew_ = true;
  std::shared_ptr<const Kernel> model_;
};

}  // namespace tickgrid::http
