#include "net/links/link_thread.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <future>

#include "base/hash.hpp"
#include "os/threads.hpp"

namespace tickgrid::net {
namespace {

/// What may wait for the loop, beyond one link's turn. It takes a thread about 2 ms to read.
constexpr u64 kMostWaitingBytes = 2 * MiB;

}  // namespace

LinkThread::LinkThread(asio::io_context& context, std::vector<protocol::Event>& events, LinkShared& shared)
    : common_{context, events, shared} {}

LinkThread::LinkThread(LinkThread* loop)
    : loop_(loop),
      own_context_(std::make_unique<asio::io_context>(1)),
      common_{*own_context_, own_events_, loop->common_.shared},
      thread_(os::start_background_thread([this] { serve(); })) {}

LinkThread::~LinkThread() {
  if (loop_ == nullptr) return;
  run_and_wait([this] { own_context_->stop(); });
  thread_.join();
}

void LinkThread::run(Task task) { loop_ == nullptr ? task() : asio::post(common_.context, std::move(task)); }

void LinkThread::run_and_wait(Task task) {
  if (loop_ == nullptr) return task();
  const auto packaged = std::make_shared<std::packaged_task<void()>>([this, task = std::move(task)] {
    task();
    hand_over();
  });
  std::future<void> done = packaged->get_future();
  const auto set_awaited = [this](bool is_awaited) {
    const std::lock_guard lock(mutex_);
    is_awaited_ = is_awaited;
    may_go_on_.notify_one();
  };
  set_awaited(true);
  run([packaged] { (*packaged)(); });
  done.wait();
  set_awaited(false);
  collect();
  done.get();
}

void LinkThread::tell_loop(Task task) {
  if (loop_ == nullptr) return task();
  hand_over();
  asio::post(loop_->common_.context, std::move(task));
}

void LinkThread::serve() {
  ::pthread_setname_np(::pthread_self(), "links");
  const auto keeps_running = asio::make_work_guard(common_.context);
  while (!common_.context.stopped()) {
    try {
      common_.context.run_one();
      hand_over();
    } catch (...) {
      tell_loop([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  }
}

/// The loop is woken only for the first of the events that wait.
void LinkThread::hand_over() {
  if (own_events_.empty()) return;
  std::unique_lock lock(mutex_);
  may_go_on_.wait(lock, [this] { return waiting_bytes_ < kMostWaitingBytes || is_awaited_; });
  const bool is_first = waiting_.empty();
  waiting_bytes_ += std::exchange(common_.fresh_bytes, 0) + own_events_.size() * sizeof(protocol::Event);
  std::ranges::move(own_events_, std::back_inserter(waiting_));
  lock.unlock();
  own_events_.clear();
  if (is_first) asio::post(loop_->common_.context, [this] { collect(); });
}

void LinkThread::collect() {
  const std::lock_guard lock(mutex_);
  std::ranges::move(waiting_, std::back_inserter(loop_->common_.events));
  waiting_.clear();
  waiting_bytes_ = 0;
  may_go_on_.notify_one();
}

LinkThreads::LinkThreads(asio::io_context& context, std::vector<protocol::Event>& events, LinkShared& shared,
                         u32 others) {
  ensure(others <= std::numeric_limits<u8>::max(), "too many link threads");
  all_.push_back(std::make_unique<LinkThread>(context, events, shared));
  while (all_.size() <= others) all_.push_back(std::make_unique<LinkThread>(&loop()));
}

LinkThreads::~LinkThreads() {
  while (!all_.empty()) all_.pop_back();
}

void LinkThreads::run_on_each(const std::function<void(LinkThread&)>& task) {
  for (const auto& thread : all_) thread->run([task, &each = *thread] { task(each); });
}

std::size_t LinkThreads::place_of(const Address& peer, protocol::Lane lane) {
  if (all_.size() == 1 || lane == protocol::Lane::control) return 0;
  Deal& deal = deals_.at(raw(lane));
  u8& place = deal.places.at(hash_text(peer) % deal.places.size());
  if (place == 0) place = u8(1 + deal.dealt++ % (all_.size() - 1));
  return place;
}

}  // namespace tickgrid::net
