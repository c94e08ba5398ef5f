#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "cli/output_queue.hpp"
#include "cluster/run_status.hpp"
#include "net/http_client.hpp"

namespace tickgrid::cli {

/// For `up --json`: follows every gateway's tick stream, across their restarts, and prints each record once on stdout.
class RecordPrinter {
 public:
  /// It prints what is published after `before`, a status from when no worker was running.
  RecordPrinter(const std::vector<net::HttpServer>& gateways, const cluster::RunStatus& before);

  /// The tick of the last record printed, or else the one that the run started from.
  Tick printed() const { return printed_; }
  bool reader_is_gone() const { return reader_is_gone_; }

 private:
  void follow(const net::HttpServer& gateway, const std::stop_token& stop);
  void print(std::string_view record, const std::stop_token& stop);

  std::mutex mutex_;
  /// Records come in the order of (generation, tick).
  std::pair<u64, Tick> last_;
  /// No rollback can go back to this tick or an earlier one.
  std::atomic<Tick> saved_tick_;
  std::atomic<Tick> printed_;
  std::atomic<bool> reader_is_gone_ = false;
  OutputQueue output_;
  std::vector<std::jthread> threads_;
};

}  // namespace tickgrid::cli
