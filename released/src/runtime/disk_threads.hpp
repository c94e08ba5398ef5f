#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "net/sockets.hpp"
#include "os/folder.hpp"
#include "os/metrics.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::runtime {

/// Answers each DiskRequest with a DiskResult, from a few threads. Requests for one file are carried out in order. The
/// queue has no bound of its own: the state machine limits how many requests it has outstanding.
class DiskThreads {
 public:
  DiskThreads(asio::io_context& context, std::vector<protocol::Event>& events, const std::filesystem::path& folder);
  /// Finishes the requests that have begun, and drops the rest.
  ~DiskThreads();

  std::vector<std::string> files() const { return folder_.files(); }
  void submit(protocol::DiskRequest request);
  void add_metrics(os::MetricsPage& page) const;

 private:
  struct Job {
    protocol::DiskRequest request;
    Instant submitted;
  };
  struct Counts {
    os::Histogram latency;
    u64 bytes = 0;
    u64 errors = 0;
  };

  void work();
  std::optional<Job> take_job();
  bool may_begin(std::list<Job>::const_iterator job) const;
  protocol::DiskResult carry_out(const protocol::DiskRequest& request);
  void report(const Job& job, protocol::DiskResult result);

  asio::io_context& context_;
  std::vector<protocol::Event>& events_;
  std::array<Counts, 3> counts_;  ///< by kind, and only for the context's thread
  os::Folder folder_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Job> waiting_;
  std::set<std::string> busy_files_;
  bool removing_ = false;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace tickgrid::runtime
