#include "http/response_budget.hpp"

#include "http/exchange.hpp"

namespace tickgrid::http {

ResponseBudget::Reservation::Reservation(ResponseBudget& budget, net::Source source, u64 bytes)
    : budget_(budget), source_(std::move(source)), bytes_(bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  const auto found = budget_.by_source_.find(source_);
  const u64 held = found != budget_.by_source_.end() ? found->second : 0;
  // A response is admitted only if as much again stays free. One of over half the budget could never meet that rule, so
  // it is admitted if the budget is nearly unused.
  const u64 needed = std::min(2 * bytes, kBytes - kBytes / 16) + held / 2;
  if (bytes > kAlwaysGrantedBytes && budget_.reserved_bytes_ + needed > kBytes) {
    throw Problem(kGatewayOverloaded, "too many large answers are waiting to be read");
  }
  budget_.reserved_bytes_ += bytes;
  budget_.by_source_[source_] += bytes;
}

ResponseBudget::Reservation::~Reservation() {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.reserved_bytes_ -= bytes_;
  if ((budget_.by_source_[source_] -= bytes_) == 0) budget_.by_source_.erase(source_);
}

u64 ResponseBudget::reserved_bytes() const {
  const std::scoped_lock lock(mutex_);
  return reserved_bytes_;
}

}  // namespace tickgrid::http
