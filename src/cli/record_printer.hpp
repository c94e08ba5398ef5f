#pragma once

#include <atomic>
#include <thread>

#include "cli/output_queue.hpp"
#include "cli/run_status.hpp"

namespace tickgrid {

/// For `up --json`: follows a gateway's tick stream, across its restarts, and prints each record once on stdout.
class RecordPrinter {
 public:
  /// It prints what is published after `before`, a status from when no worker was running.
  RecordPrinter(const HttpServer& gateway, const RunStatus& before);

  /// The tick of the last record printed, or else the one that the run started from.
  Tick printed() const { return printed_; }
  bool reader_is_gone() const { return reader_is_gone_; }

 private:
  void follow(const std::stop_token& stop);
  void print(std::string_view record, const std::stop_token& stop);

  HttpClient gateway_;
  /// Records come in the order of (generation, tick).
  std::pair<u64, Tick> last_;
  /// No later generation starts at or before it.
  Tick saved_tick_;
  std::atomic<Tick> printed_;
  std::atomic<bool> reader_is_gone_ = false;
  OutputQueue output_;
  std::jthread thread_;
};

}  // namespace tickgrid
