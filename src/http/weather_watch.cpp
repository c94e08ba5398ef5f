#include "http/weather_watch.hpp"

#include <utility>

#include "grid/model/weather.hpp"

namespace tickgrid::http {

void WeatherWatch::follow(std::span<const protocol::Input> log, std::size_t count,
                          const std::function<std::vector<protocol::Input>()>& to_come) {
  if (extras_of(*without_inputs_).forecasting == nullptr) return;
  const std::lock_guard lock(mutex_);
  // The log only grows, unless etcd has lost entries and the gateway has since received a different log.
  const auto is_last = [&](const protocol::Input& input) { return input.tick == last_.tick && input.key == last_.key; };
  if (count_ > log.size() || (count_ > 0 && !is_last(log[count_ - 1]))) {
    count_ = 0;
    begins_anew_ = true;
    unread_.reset();
  }
  // A planned input that enters the log changes nothing.
  if (std::exchange(count_with_planned_, count) == count && (!begins_anew_ || unread_)) return;
  planned_ = to_come();
  if (!unread_) unread_.emplace();
  std::ranges::copy(log.subspan(count_), std::back_inserter(*unread_));
  count_ = log.size();
  if (count_ > 0) last_ = {log.back().tick, log.back().key};
}

void WeatherWatch::read_news() {
  std::unique_lock lock(mutex_);
  if (!unread_) return;
  const std::vector<protocol::Input> news = *std::exchange(unread_, std::nullopt);
  std::shared_ptr<const Kernel> model = std::exchange(begins_anew_, false) ? without_inputs_ : logged_model_;
  const std::vector<protocol::Input> planned = std::exchange(planned_, {});
  lock.unlock();
  std::shared_ptr<const Kernel> whole;
  try {
    if (model) model = grid::with_weather_inputs(*model, news);
    whole = model && !planned.empty() ? grid::with_weather_inputs(*model, planned) : model;
  } catch (const std::exception&) {
    model.reset();  // The run halts at an input that this build cannot read, and the status must still say so.
  }
  lock.lock();
  logged_model_ = std::move(model);
  model_ = std::move(whole);
}

std::optional<WeatherReport> WeatherWatch::in(Tick tick, Patience patience) {
  std::unique_lock reading(reading_, std::try_to_lock);
  if (!reading && patience == Patience::waits) reading.lock();
  if (reading) read_news();
  const std::lock_guard lock(mutex_);
  return model_ ? grid::weather_in(*model_, tick) : std::nullopt;
}

}  // namespace tickgrid::http
