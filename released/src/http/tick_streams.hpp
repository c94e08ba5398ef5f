#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "http/gateway_queue.hpp"

namespace tickgrid::http {

/// Every client's tick stream, on a thread that does nothing else. Each record is rendered once, and a client is only
/// a cursor into them, so one that reads slowly costs the others nothing.
class TickStreams {
 public:
  struct Subscription {
    std::optional<Tick> from;  ///< nothing: the latest tick
    bool replays = false;
    bool is_reconnection = false;
  };

  TickStreams(const Schema& schema, GatewayQueue& gateway) : schema_(schema), gateway_(gateway) {}

  // For any thread.
  void publish(std::vector<gateway::Publication> publications, gateway::StreamHead head);
  /// No stream is sent any record until the next call of publish().
  void withhold();
  /// Returns when the run has finished and the client has had it all, or the gateway stops.
  Task<void> serve(Connection& connection, Subscription subscription, const Headers& headers);
  /// Why no new tick can reach this gateway, or empty. Meanwhile a stream that has nothing to send is broken off, and
  /// a new one gets 503, so that its client can turn to another gateway.
  void note_trouble(std::string why);
  /// Streams end once they have sent what there is.
  void close();
  void join() { thread_.join(); }

 private:
  struct Event {
    Tick tick = 0;
    bool repeat = false;
    std::string text;
  };

  struct Cursor {
    Tick from = 0;
    bool replays = false;
    /// Repeats of ticks below `from` are sent only if they came after the client did.
    u64 joined_at_event = 0;
    Tick next_tick = 0;
    /// Nothing while the stream is behind the held events.
    std::optional<u64> next_event;
    /// Why its next tick could not be had from the archives, or empty.
    std::string obstacle;
    /// How many of `withdrawals_` it has followed.
    std::size_t withdrawals = 0;
  };

  std::string render(const gateway::Publication& publication) const;
  void hold(const gateway::Publication& publication);
  /// If the gateway has jumped to this tick, those that it skipped are to be had only from archives.
  void expect(Tick tick);
  u64 end_event() const { return first_event_ + events_.size(); }

  Task<void> stream(Connection& connection, Subscription subscription, const Headers& headers);
  std::optional<Cursor> cursor_for(Subscription subscription) const;
  std::string held_events(Cursor& cursor) const;
  Task<std::string> old_events(Cursor& cursor);
  /// Why a stream that has nothing to send should not wait for more, or empty.
  std::string obstacle_to(const std::optional<Cursor>& cursor) const;
  Task<void> wait_for_news();

  const Schema& schema_;
  GatewayQueue& gateway_;
  asio::thread_pool thread_{1};
  /// Cancelled to wake all streams. It expires only to make them send keep-alives.
  asio::steady_timer news_{thread_};
  std::deque<Event> events_;
  u64 first_event_ = 0;
  /// The held events include the first record of every tick from first_held_tick_ up to end_held_tick_.
  Tick first_held_tick_ = 0;
  Tick end_held_tick_ = 0;
  std::optional<gateway::StreamHead> head_;
  /// The first tick that each forced upgrade has withdrawn.
  std::vector<Tick> withdrawals_;
  std::string problem_;
  bool closed_ = false;
};

}  // namespace tickgrid::http
