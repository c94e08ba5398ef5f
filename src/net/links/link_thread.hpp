// A thread on which links live. See journal/link-threads.md.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "net/links/dialled_links.hpp"

namespace tickgrid::net {

/// Either the loop, which is the thread that runs the state machine, or a thread of its own. The links are the same on
/// both. A thread of its own passes their events on to the loop, in order, and stands still while the loop is far
/// behind, so that the peers have to wait as they would for the loop itself.
class LinkThread {
 public:
  using Task = std::function<void()>;

  /// The loop.
  LinkThread(asio::io_context& context, std::vector<protocol::Event>& events, LinkShared& shared);
  /// Starts a thread of its own.
  explicit LinkThread(LinkThread* loop);
  ~LinkThread();

  /// For its tasks and handlers.
  LinkCommon& common() { return common_; }
  DialledLinks& dialled() { return dialled_; }

  /// For the loop. Tasks run in order.
  void run(Task task);
  /// The same, but it returns only when the task has run, and the loop has every event that came before.
  void run_and_wait(Task task);
  /// For its tasks and handlers. The loop runs the task once it has every event so far.
  void tell_loop(Task task);

 private:
  void serve();
  void hand_over();
  void collect();

  LinkThread* const loop_ = nullptr;  ///< null if this is the loop
  std::unique_ptr<asio::io_context> own_context_;
  std::vector<protocol::Event> own_events_;
  LinkCommon common_;
  DialledLinks dialled_{common_};

  std::mutex mutex_;
  std::condition_variable may_go_on_;
  std::vector<protocol::Event> waiting_;
  u64 waiting_bytes_ = 0;
  bool is_awaited_ = false;

  std::thread thread_;
};

/// The loop, and a process's other link threads. For the loop.
class LinkThreads {
 public:
  LinkThreads(asio::io_context& context, std::vector<protocol::Event>& events, LinkShared& shared, u32 others);
  /// The loop goes last, since the others refer to it.
  ~LinkThreads();

  LinkThread& loop() const { return *all_.front(); }
  /// The loop comes first.
  const std::vector<std::unique_ptr<LinkThread>>& all() const { return all_; }
  /// The place in all() of the thread that has this lane to and from this peer. It never changes. The control lane's
  /// messages are small and few, so it stays on the loop, and a heartbeat waits for no other thread.
  std::size_t place_of(const Address& peer, protocol::Lane lane);
  LinkThread& of(const Address& peer, protocol::Lane lane) { return *all_[place_of(peer, lane)]; }
  void run_on_each(const std::function<void(LinkThread&)>& task);

 private:
  /// Peers are dealt out in turn, since a hash would spread a few of them unevenly. Those with one hash go together,
  /// which bounds the table.
  struct Deal {
    std::array<u8, 1024> places{};
    std::size_t dealt = 0;
  };

  std::vector<std::unique_ptr<LinkThread>> all_;
  std::array<Deal, kLanes> deals_{};
};

}  // namespace tickgrid::net
