#pragma once

#include <memory>
#include <stop_token>
#include <string>

namespace tickgrid::cli {

/// Writes in order on a thread of its own, so that a terminal or a pipe that takes no output holds up nothing else.
/// The thread has the signal mask of the one that makes the queue.
class OutputQueue {
 public:
  OutputQueue();
  OutputQueue(const OutputQueue&) = delete;
  /// Waits for the rest to be written, but not for long.
  ~OutputQueue();

  void print(int descriptor, std::string text);
  /// Waits until all is written. False if a stop is requested first, or the reader has gone.
  bool flush(const std::stop_token& stop);
  /// What will soon be out of date is not worth printing when it is behind, and nothing should be when it is full.
  bool is_behind() const { return waiting() >= 16; }
  bool is_full() const { return waiting() >= 4096; }

 private:
  struct Shared;

  std::size_t waiting() const;

  std::shared_ptr<Shared> shared_;
};

}  // namespace tickgrid::cli
