#include "protocol/worker/upload_timing.hpp"

#include <algorithm>

namespace tickgrid {
namespace {

using namespace std::chrono_literals;
using enum TickProgress::Stage;

/// Bulk bytes wait while a tick's frames are under way, but no longer than this after the worker has sent its own.
constexpr Duration kYieldToFrames = 20ms;
/// They stop this long before a tick is due, so that those in flight have landed.
constexpr Duration kClearTheLink = 5ms;

}  // namespace

Instant uploads_resume_at(Instant now, const TickProgress& progress, const Metronome& metronome) {
  if (!metronome.running()) return now;
  // A source is often at rest long before its slice has left the link, and its target cannot go on without that.
  if (progress.shipping && now < metronome.due(progress.tick + 1)) return metronome.due(progress.tick + 1);
  const Instant latest_end = metronome.due(progress.tick) + metronome.period() * 2 / 3 - kClearTheLink;
  if (progress.stage == stepping) return latest_end;
  if (progress.stage == awaiting_neighbours) return std::min(latest_end, progress.finished_at + kYieldToFrames);
  const Instant due = progress.next_due;
  return due != kNever && due - now < std::min(kClearTheLink, metronome.period() / 8) ? due : now;
}

}  // namespace tickgrid
