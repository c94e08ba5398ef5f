// Looks up host names, so that one which does not answer holds up no other.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "io/sockets.hpp"

namespace tickgrid {

/// Each name has at most one lookup under way, on a thread of its own. An io_context has one of these.
class Resolver : public asio::io_context::service {
 public:
  using Addresses = std::vector<asio::ip::address>;
  using Done = std::function<void(const Addresses&)>;

  // NOLINTNEXTLINE(readability-identifier-naming): Asio finds a service by this name.
  static inline asio::io_context::id id;

  explicit Resolver(asio::io_context& context);

  /// Calls `done` later. If the lookup fails, or takes over a second, it gets the last addresses that the name had. If
  /// there are none, it waits for the lookup, and may get none.
  void resolve(const std::string& host, Done done);
  /// A member of the cluster that goes by this name has dialled from there. That serves until a lookup succeeds,
  /// and after a shorter wait.
  void note_caller(const std::string& host, const asio::ip::address& address);
  /// Whether all that it has for the name is such an address, at which another member may be listening.
  bool only_guesses(const std::string& host) const;

  /// It blocks. Tests replace it.
  std::function<Addresses(const std::string& host)> look_up;

 private:
  struct Waiter {
    asio::steady_timer timer;
    Done done;
  };
  struct Name {
    Addresses last_known;
    bool was_found = false;
    bool is_under_way = false;
    std::vector<std::weak_ptr<Waiter>> waiters;
  };
  /// A lookup cannot be cancelled, so its thread may outlive the context. It then finds no context here.
  struct Mailbox {
    std::mutex mutex;
    asio::io_context* context = nullptr;
  };

  void shutdown() override;
  static void await(const Name& name, const std::shared_ptr<Waiter>& waiter);
  void start_lookup(const std::string& host);
  void finish_lookup(const std::string& host, Addresses found);

  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::map<std::string, Name> names_;
};

}  // namespace tickgrid
