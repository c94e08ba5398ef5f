#include <fmt/format.h>

#include "http/json.hpp"
#include "http/views.hpp"

namespace tickgrid::http {
namespace {

enum class Track : u8 { gateway, workers };

class Trace {
 public:
  void name_process(Track track, std::string_view name) { add_name("process_name", track, 0, name); }
  void name_thread(Track track, u32 thread, std::string_view name) { add_name("thread_name", track, thread, name); }

  void span(Track track, u32 thread, std::string_view name, Duration from, Duration to, json::object details = {}) {
    events_.push_back({{"name", name},
                       {"ph", "X"},
                       {"pid", raw(track)},
                       {"tid", thread},
                       {"ts", from / std::chrono::microseconds(1)},
                       {"dur", (to - from) / std::chrono::microseconds(1)},
                       {"args", std::move(details)}});
  }

  std::string text() && { return json_text({{"displayTimeUnit", "ms"}, {"traceEvents", std::move(events_)}}); }

 private:
  void add_name(std::string_view what, Track track, u32 thread, std::string_view name) {
    events_.push_back(
        {{"name", what}, {"ph", "M"}, {"pid", raw(track)}, {"tid", thread}, {"args", json::object{{"name", name}}}});
  }

  json::array events_;
};

std::string name_of_wait(const protocol::WorkerTick& worker) {
  if (worker.waited_for == protocol::WorkerTick::Wait::neighbour)
    return fmt::format("wait for worker {}", raw(worker.neighbour));
  if (worker.waited_for == protocol::WorkerTick::Wait::replica) return "wait for the log";
  return worker.waited_for == protocol::WorkerTick::Wait::seal ? "wait for the seal" : "wait for the inputs";
}

}  // namespace

// There is no common clock. Paced, every worker counts from when the tick was due; unpaced, from its own tick before,
// so that rows of different workers may be offset by as much as they were at the start.
std::string trace_json(const gateway::TickTimings& timings, Duration period) {
  Trace trace;
  trace.name_process(Track::gateway, "gateway");
  trace.name_process(Track::workers, "workers");
  const gateway::TickTiming& first = *timings.front();
  const Instant start = first.arrived - (period.count() > 0 ? first.lateness : first.gap);
  std::map<protocol::WorkerId, Duration> free_at;
  for (const auto& timing : timings) {
    const std::string name = fmt::format("tick {}", timing->tick);
    const Duration arrived = timing->arrived - start;
    trace.span(Track::gateway, 0, name, std::max(arrived - timing->gap, Duration{}), arrived);
    for (const protocol::WorkerTick& worker : timing->workers) {
      const u32 row = raw(worker.worker);
      const auto [free, is_new] = free_at.try_emplace(worker.worker);
      if (is_new) trace.name_thread(Track::workers, row, fmt::format("worker {}", row));
      const Duration origin = period.count() > 0 ? (timing->tick - first.tick) * period : free->second;
      const Duration could_begin = std::max(origin, free->second);
      const Duration began = std::max(origin + worker.began, could_begin);
      free->second = std::max(origin + worker.finished, began);
      if (worker.waited_for != protocol::WorkerTick::Wait::nothing) {
        trace.span(Track::workers, row, name_of_wait(worker), could_begin, began);
      }
      trace.span(Track::workers, row, name, began, free->second,
                 {{"cells", worker.cells}, {"busy_ms", json_ms(worker.busy)}});
    }
  }
  return std::move(trace).text();
}

}  // namespace tickgrid::http
