// Looks up host names, so that one which does not answer holds up no other.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "net/sockets.hpp"

namespace tickgrid::net {

/// What the name server has said, for any thread. Each name has at most one lookup under way, on a thread of its own.
class Lookups : public std::enable_shared_from_this<Lookups> {
 public:
  using Addresses = std::vector<asio::ip::address>;
  /// It blocks.
  using LookUp = std::function<Addresses(const std::string& host)>;

  struct Name {
    Addresses last_found;
    /// When the lookup that is under way began.
    std::optional<Instant> asked_at;
    /// Whether the last one to end took over a second.
    bool was_slow = false;
  };

  explicit Lookups(LookUp look_up) : look_up_(std::move(look_up)) {}
  /// The system's. A blocking call makes an io_context for itself alone, which would remember nothing.
  static std::shared_ptr<Lookups> of_this_process();

  /// Begins a lookup, or joins the one under way. `on_end` is called on any thread.
  void ask(const std::string& host, std::function<void()> on_end);
  Name known(const std::string& host);

 private:
  void finish(const std::string& host, Addresses found);

  const LookUp look_up_;
  std::mutex mutex_;
  std::map<std::string, Name> names_;
  std::map<std::string, std::vector<std::function<void()>>> listeners_;
};

/// Waits for lookups, but not for long. An io_context has one of these.
class Resolver : public asio::io_context::service {
 public:
  using Addresses = Lookups::Addresses;
  using Done = std::function<void(const Addresses&, bool is_guess)>;

  // NOLINTNEXTLINE(readability-identifier-naming): Asio finds a service by this name.
  static inline asio::io_context::id id;

  explicit Resolver(asio::io_context& context);

  /// Calls `done` later. If the lookup fails, or has taken over a second, it gets the last addresses that the name had.
  /// If there are none, it waits for the lookup, and may get none. A name whose last lookup was slow gets little time.
  void resolve(const std::string& host, Haste haste, Done done);
  /// A member of the cluster that goes by this name has dialled from there. That serves as a guess until a lookup
  /// succeeds.
  void note_caller(const std::string& host, const asio::ip::address& address) { callers_[host] = address; }

  /// Tests replace it.
  std::shared_ptr<Lookups> lookups = Lookups::of_this_process();

 private:
  struct Waiter {
    std::string host;
    Haste haste;
    Done done;
    asio::steady_timer timer;
    bool is_answered = false;
  };
  /// A lookup cannot be cancelled, so its thread may outlive the context. It then finds no context here.
  struct Mailbox {
    std::mutex mutex;
    asio::io_context* context = nullptr;
  };

  void shutdown() override;
  void await(const std::shared_ptr<Waiter>& waiter, Instant until);

  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::map<std::string, asio::ip::address> callers_;
};

}  // namespace tickgrid::net
