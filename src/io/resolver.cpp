#include "io/resolver.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <thread>

namespace tickgrid {
namespace {

constexpr Duration kPatience = std::chrono::seconds(1);
/// A link checks who answers at a caller's address, so it may try one sooner. A takeover has no second to spare.
constexpr Duration kPatienceBeforeAGuess = std::chrono::milliseconds(100);

Resolver::Addresses ask_the_system(const std::string& host) {
  asio::io_context context;
  ErrorCode ignored;
  Resolver::Addresses addresses;
  for (const auto& entry : Tcp::resolver(context).resolve(host, "0", Tcp::resolver::numeric_service, ignored))
    addresses.push_back(entry.endpoint().address());
  return addresses;
}

}  // namespace

Resolver::Resolver(asio::io_context& context) : service(context), look_up(ask_the_system) {
  mailbox_->context = &context;
}

void Resolver::shutdown() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->context = nullptr;
}

void Resolver::resolve(const std::string& host, Done done) {
  Name& name = names_[host];
  const auto waiter = std::make_shared<Waiter>(Waiter{asio::steady_timer(get_io_context()), std::move(done)});
  await(name, waiter);
  name.waiters.push_back(waiter);
  if (!std::exchange(name.is_under_way, true)) start_lookup(host);
}

void Resolver::note_caller(const std::string& host, const asio::ip::address& address) {
  if (Name& name = names_[host]; !name.was_found) name.last_known = {address};
}

bool Resolver::only_guesses(const std::string& host) const {
  const auto name = names_.find(host);
  return name != names_.end() && !name->second.was_found && !name->second.last_known.empty();
}

void Resolver::await(const Name& name, const std::shared_ptr<Waiter>& waiter) {
  waiter->timer.expires_after(name.was_found ? kPatience : kPatienceBeforeAGuess);
  waiter->timer.async_wait([waiter, &name](ErrorCode is_answered) {
    if (!is_answered && name.is_under_way && name.last_known.empty()) return await(name, waiter);
    waiter->done(name.last_known);
  });
}

void Resolver::start_lookup(const std::string& host) {
  const auto look_up_and_tell = [this, host, look_up = look_up, mailbox = mailbox_] {
    Addresses found;
    try {
      found = look_up(host);
    } catch (const std::exception&) {
      found.clear();  // The process is short of something, and whoever dials will try again.
    }
    const std::scoped_lock lock(mailbox->mutex);
    if (mailbox->context != nullptr) asio::post(*mailbox->context, [this, host, found] { finish_lookup(host, found); });
  };
  try {
    std::thread(look_up_and_tell).detach();
  } catch (const std::system_error&) {
    finish_lookup(host, {});
  }
}

void Resolver::finish_lookup(const std::string& host, Addresses found) {
  Name& name = names_.at(host);
  name.is_under_way = false;
  std::ranges::stable_partition(found, &asio::ip::address::is_v4);
  name.was_found |= !found.empty();
  if (!found.empty()) name.last_known = std::move(found);
  for (const std::weak_ptr<Waiter>& each : std::exchange(name.waiters, {})) {
    if (const auto waiter = each.lock()) waiter->timer.cancel();
  }
}

}  // namespace tickgrid
