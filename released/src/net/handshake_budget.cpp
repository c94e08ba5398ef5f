#include "net/handshake_budget.hpp"

namespace tickgrid::net {

HandshakeBudget::HandshakeBudget(Admission& admission, const Source& source, Duration advance, std::mutex* mutex)
    : admission_(admission), mutex_(mutex), account_{source} {
  admission_.charge(account_, clock_now(), advance);
}

void HandshakeBudget::lift() {
  lifted_ = true;
  admission_.authenticate({account_.source, nullptr, account_.charged});
}

bool HandshakeBudget::admits(std::span<const std::byte> received) {
  if (intake_ && !intake_->admits(received)) return false;
  const auto locked = lock();
  return !admission_.must_drop(account_, clock_now());
}

void HandshakeBudget::charge(Duration spent) {
  spent_ += spent + kWakingCost;
  if (lifted_ || spent_ <= account_.charged) return;
  const auto locked = lock();
  admission_.charge(account_, clock_now(), spent_ - account_.charged);
}

std::unique_lock<std::mutex> HandshakeBudget::lock() const {
  return mutex_ != nullptr ? std::unique_lock(*mutex_) : std::unique_lock<std::mutex>();
}

}  // namespace tickgrid::net
