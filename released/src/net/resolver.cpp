#include "net/resolver.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <thread>

namespace tickgrid::net {
namespace {

constexpr Duration kPatience = std::chrono::seconds(1);
/// A takeover has no second to spare.
constexpr Duration kLittlePatience = std::chrono::milliseconds(100);

Lookups::Addresses ask_the_system(const std::string& host) {
  asio::io_context context;
  ErrorCode ignored;
  Lookups::Addresses addresses;
  for (const auto& entry : Tcp::resolver(context).resolve(host, "0", Tcp::resolver::numeric_service, ignored))
    addresses.push_back(entry.endpoint().address());
  return addresses;
}

}  // namespace

std::shared_ptr<Lookups> Lookups::of_this_process() {
  static const auto kShared = std::make_shared<Lookups>(ask_the_system);
  return kShared;
}

void Lookups::ask(const std::string& host, std::function<void()> on_end) {
  {
    const std::scoped_lock lock(mutex_);
    listeners_[host].push_back(std::move(on_end));
    if (names_[host].asked_at) return;
    names_[host].asked_at = clock_now();
  }
  const auto look_up_and_tell = [self = shared_from_this(), host] {
    Addresses found;
    try {
      found = self->look_up_(host);
    } catch (const std::exception&) {
      found.clear();  // The process is short of something, and whoever dials will try again.
    }
    self->finish(host, std::move(found));
  };
  try {
    std::thread(look_up_and_tell).detach();
  } catch (const std::system_error&) {
    finish(host, {});
  }
}

Lookups::Name Lookups::known(const std::string& host) {
  const std::scoped_lock lock(mutex_);
  return names_[host];
}

void Lookups::finish(const std::string& host, Addresses found) {
  std::ranges::stable_partition(found, &asio::ip::address::is_v4);
  const std::scoped_lock lock(mutex_);
  Name& name = names_[host];
  name.was_slow = clock_now() - std::exchange(name.asked_at, std::nullopt).value() > kPatience;
  if (!found.empty()) name.last_found = std::move(found);
  for (const auto& tell : std::exchange(listeners_[host], {})) tell();
}

Resolver::Resolver(asio::io_context& context) : service(context) { mailbox_->context = &context; }

void Resolver::shutdown() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->context = nullptr;
}

void Resolver::resolve(const std::string& host, Haste haste, Done done) {
  const auto waiter =
      std::make_shared<Waiter>(Waiter{host, haste, std::move(done), asio::steady_timer(get_io_context())});
  const auto wake = [weak = std::weak_ptr(waiter)] {
    if (const auto still_waiting = weak.lock()) {
      still_waiting->is_answered = true;
      still_waiting->timer.cancel();
    }
  };
  const Lookups::Name name = lookups->known(host);
  const bool is_patient = haste == Haste::none && !name.last_found.empty() && !name.was_slow;
  await(waiter, name.asked_at.value_or(clock_now()) + (is_patient ? kPatience : kLittlePatience));
  lookups->ask(host, [mailbox = mailbox_, wake] {
    const std::scoped_lock lock(mailbox->mutex);
    if (mailbox->context != nullptr) asio::post(*mailbox->context, wake);
  });
}

void Resolver::await(const std::shared_ptr<Waiter>& waiter, Instant until) {
  waiter->timer.expires_at(until);
  waiter->timer.async_wait([this, waiter](ErrorCode) {
    const Lookups::Name name = lookups->known(waiter->host);
    if (!name.last_found.empty())
      return waiter->done(name.last_found, waiter->haste == Haste::may_guess && !waiter->is_answered);
    if (const auto caller = callers_.find(waiter->host); caller != callers_.end())
      return waiter->done({caller->second}, true);
    if (waiter->is_answered || name.was_slow) return waiter->done({}, false);
    await(waiter, clock_now() + kLittlePatience);
  });
}

}  // namespace tickgrid::net
