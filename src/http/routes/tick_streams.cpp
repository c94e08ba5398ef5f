#include "http/routes/tick_streams.hpp"

#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "http/formats/record_json.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::http {
namespace {

constexpr std::size_t kHeldEvents = 8192;
constexpr std::size_t kBytesAtOnce = 32 * KiB;
constexpr Duration kKeepAliveEvery = 2s;
/// Clients take every event for a record, so the end is an event only on request.
constexpr std::string_view kEndComment = ": end\n\n";
/// An EventSource sees no comment, and dispatches no event without data.
constexpr std::string_view kEndEvent = "event: end\ndata\n\n";

std::string effort_members(const gateway::Effort& effort) {
  const std::string reserve = effort.reserve ? fmt::format(R"(,"reserve_ms":{:.3f})", in_ms(*effort.reserve)) : "";
  return fmt::format(R"(,"busy_ms":{{"max":{:.3f},"mean":{:.3f},"median":{:.3f}}},"workers":{},"checkpointing":{}{})",
                     in_ms(effort.max_busy), in_ms(effort.mean_busy), in_ms(effort.median_busy), effort.workers,
                     effort.checkpointing, reserve);
}

Problem lacks_records_before(Tick tick) {
  return {410, fmt::format("this amended run has no records before tick {}; `tickgrid reference` computes them", tick)};
}

}  // namespace

TickStreams::Event TickStreams::render(const gateway::Publication& publication) const {
  const auto& [record, repeat, effort] = publication;
  return {record.tick, repeat, record_json(schema_, record, effort ? effort_members(*effort) : "")};
}

void TickStreams::append(const Event& event, Cursor& cursor, std::string& text) const {
  text.append("data: ").append(event.data).append("\n");
  if (!event.repeat && event.tick >= cursor.next_id) {
    fmt::format_to(std::back_inserter(text), "id: {}@{}\n", event.tick, run_);
    cursor.next_id = event.tick + 1;
  }
  text += '\n';
}

void TickStreams::publish(std::vector<gateway::Publication> publications, gateway::StreamHead head) {
  asio::post(thread_, [this, publications = std::move(publications), head] {
    for (const gateway::Publication& publication : publications) hold(publication);
    expect(head.published + 1);
    head_ = head;
    run_ = name_of(head.run);
    news_.cancel();
  });
}

void TickStreams::hold(const gateway::Publication& publication) {
  if (!publication.repeat) {
    expect(publication.record.tick);
    ++end_held_tick_;
  }
  events_.push_back(render(publication));
  if (events_.size() <= kHeldEvents) return;
  if (!events_.front().repeat) first_held_tick_ = std::max(first_held_tick_, events_.front().tick + 1);
  events_.pop_front();
  ++first_event_;
}

void TickStreams::expect(Tick tick) {
  // A forced upgrade has withdrawn some of the held records.
  if (tick < end_held_tick_) {
    first_event_ += std::exchange(events_, {}).size();
    withdrawals_.push_back(tick);
  }
  if (tick != end_held_tick_) first_held_tick_ = end_held_tick_ = tick;
}

void TickStreams::withhold() {
  asio::post(thread_, [this] { head_.reset(); });
}

void TickStreams::close() {
  asio::post(thread_, [this] {
    closed_ = true;
    news_.cancel();
  });
}

void TickStreams::note_trouble(std::string why) {
  asio::post(thread_, [this, why = std::move(why)] {
    problem_ = why;
    news_.cancel();
  });
}

Task<void> TickStreams::serve(Connection& connection, Subscription subscription, const Headers& headers) {
  return asio::co_spawn(thread_, stream(connection, std::move(subscription), headers), asio::use_awaitable);
}

Task<void> TickStreams::stream(Connection& connection, Subscription subscription, const Headers& headers) {
  std::optional<Cursor> cursor = cursor_for(subscription);
  bool has_begun = false;
  Instant last_write = std::chrono::steady_clock::now();
  for (;;) {
    // A gateway that has just started lets the stream wait, since an EventSource would give up at a 503.
    if (head_ && !subscription.run.empty() && subscription.run != run_) {
      if (has_begun) co_return;
      throw meant_for_another_run();
    }
    if (!cursor) cursor = cursor_for(subscription);
    for (; cursor && cursor->replays && cursor->withdrawals < withdrawals_.size(); cursor->next_event.reset())
      cursor->next_tick = std::min(cursor->next_tick, withdrawals_[cursor->withdrawals++]);
    if (head_ && cursor) {
      // Nobody has had the ticks before those of a branch, so only they may be passed over.
      const Tick first = subscription.from ? head_->first_published_tick : head_->first_tick;
      cursor->next_tick = std::max(cursor->next_tick, first);
      if (cursor->next_tick < head_->first_recorded_tick) {
        if (has_begun) co_return;
        throw lacks_records_before(head_->first_recorded_tick);
      }
    }
    std::string text;
    if (head_ && cursor && cursor->next_tick < first_held_tick_) {
      text = co_await old_events(*cursor);
    } else if (head_ && cursor) {
      text = held_events(*cursor);
      if (text.empty() && head_->finished) break;
    }
    if (const std::string obstacle = text.empty() ? obstacle_to(cursor) : ""; !obstacle.empty()) {
      if (has_begun) co_return;
      throw Reply::problem_of({gateway::Refusal::Kind::unavailable, obstacle});
    }
    if (!std::exchange(has_begun, true)) {
      const Headers all = with_run(headers);
      co_await connection.begin_events(all);
    }
    const Instant now = std::chrono::steady_clock::now();
    if (text.empty() && now - last_write >= kKeepAliveEvery) text = ": keep-alive\n\n";
    if (text.empty()) {
      co_await wait_for_news();
    } else {
      co_await connection.write_events(text);
      last_write = now;
    }
  }
  // An EventSource connects again whenever a stream ends, until it gets this status.
  if (!has_begun) {
    const Response nothing_more{.status = 204, .headers = with_run(headers)};
    co_await connection.write(nothing_more);
    co_return;
  }
  co_await connection.write_events(subscription.wants_end_event ? kEndEvent : kEndComment);
  co_await connection.write_events("");
}

Headers TickStreams::with_run(Headers headers) const {
  if (!run_.empty()) headers.emplace_back("Tickgrid-Run", run_);
  return headers;
}

std::string TickStreams::obstacle_to(const std::optional<Cursor>& cursor) const {
  if (closed_) return "the gateway is stopping";
  return cursor && !cursor->obstacle.empty() ? cursor->obstacle : problem_;
}

std::optional<TickStreams::Cursor> TickStreams::cursor_for(const Subscription& subscription) const {
  if (!head_) return std::nullopt;
  const Tick from = subscription.from.value_or(std::max<Tick>(head_->announced, 0));
  return Cursor{from, subscription.replays, end_event(), from, {}, {}, withdrawals_.size(), from};
}

std::string TickStreams::held_events(Cursor& cursor) const {
  if (!cursor.next_event || *cursor.next_event < first_event_) {
    const auto is_sent = [&](const Event& event) { return !event.repeat && event.tick < cursor.next_tick; };
    cursor.next_event = end_event() - (std::find_if(events_.rbegin(), events_.rend(), is_sent) - events_.rbegin());
  }
  std::string text;
  for (u64& number = *cursor.next_event; number < end_event() && text.size() < kBytesAtOnce; ++number) {
    const Event& event = events_[number - first_event_];
    if (event.repeat) {
      if (cursor.replays && (event.tick >= cursor.from || number >= cursor.joined_at_event))
        append(event, cursor, text);
    } else if (event.tick == cursor.next_tick) {
      append(event, cursor, text);
      ++cursor.next_tick;
    }
  }
  return text;
}

/// Returns no records if they are unavailable at the moment.
Task<std::string> TickStreams::old_events(Cursor& cursor) {
  cursor.next_event.reset();
  const gateway::Request request = gateway::AskRecords{cursor.next_tick};
  const auto reply = co_await gateway_.ask(request, nullptr);
  std::string text;
  if (const gateway::Refusal* refusal = reply->refusal()) {
    cursor.obstacle = refusal->detail;
    co_return text;
  }
  for (const protocol::TickRecord& record : reply->get<protocol::Records>().records) {
    if (record.tick != cursor.next_tick || record.tick >= first_held_tick_ || text.size() >= kBytesAtOnce) break;
    append(render({record}), cursor, text);
    ++cursor.next_tick;
  }
  co_return text;
}

Task<void> TickStreams::wait_for_news() {
  if (news_.expiry() <= std::chrono::steady_clock::now()) news_.expires_after(kKeepAliveEvery);
  co_await news_.async_wait(asio::as_tuple(asio::use_awaitable));
}

}  // namespace tickgrid::http
