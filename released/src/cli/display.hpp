// Formats a run's status for a terminal or a log.
#pragma once

#include <cstdio>
#include <deque>
#include <mutex>

#include "cli/output_queue.hpp"
#include "cluster/run_status.hpp"

namespace tickgrid::cli {

/// The run's figures, and a row for each worker.
std::string status_table(const cluster::RunStatus& status);

/// Whether a person is watching the stream, on a terminal that can move its cursor.
bool is_terminal(std::FILE* stream);

/// Progress on stdout, and notices on stderr. For any thread, and it never waits for a reader.
class Display {
 public:
  enum class Style {
    panel,  ///< a few lines that are drawn over and over
    lines,  ///< a plain line now and then
    none,
  };

  explicit Display(Style style, Duration line_every) : style_(style), line_every_(line_every) {}

  void show(const cluster::RunStatus& status);
  void notify(const std::string& text);

 private:
  bool has_news(const cluster::RunStatus& status) const;
  void draw(std::string panel);

  const Style style_;
  const Duration line_every_;
  std::mutex mutex_;
  std::string panel_;
  std::deque<double> recent_tick_ms_;
  Tick shown_tick_ = kNoTick;
  std::string shown_state_;
  Instant next_line_;
  OutputQueue output_;
};

/// A notice for when the command's own display has gone.
inline void notify_at_exit(const std::string& text) { Display(Display::Style::none, 1s).notify(text); }

}  // namespace tickgrid::cli
