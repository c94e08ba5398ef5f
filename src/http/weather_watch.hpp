#pragma once

#include <functional>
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
  /// `count` includes the planned inputs that follow the log, which `to_come` gives.
  void follow(std::span<const protocol::Input> log, std::size_t count,
              const std::function<std::vector<protocol::Input>()>& to_come);
  /// Nothing if the model has no weather, or the log has not been seen. Reading a long log takes seconds, so without
  /// patience it leaves out the inputs that another thread is reading. Any thread may call it.
  std::optional<WeatherReport> in(Tick tick, Patience patience);

 private:
  void read_news();

  const std::shared_ptr<const Kernel> without_inputs_;
  std::size_t count_ = 0;  ///< of those followed
  std::size_t count_with_planned_ = 0;
  protocol::Input last_;

  std::mutex reading_;
  std::mutex mutex_;  ///< for those below
  std::optional<std::vector<protocol::Input>> unread_;
  std::vector<protocol::Input> planned_;
  bool begins_anew_ = true;
  /// With the log's inputs, and with the planned ones as well.
  std::shared_ptr<const Kernel> logged_model_;
  std::shared_ptr<const Kernel> model_;
};

}  // namespace tickgrid::http
