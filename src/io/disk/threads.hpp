#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "io/disk/folder.hpp"
#include "io/metrics.hpp"
#include "io/sockets.hpp"
#include "protocol/machine.hpp"

namespace tickgrid {

/// Answers each DiskRequest with a DiskResult, from a few threads. Requests for one file are carried out in order.
/// Its queue is as long as the machine lets it be, by how many answers it is prepared to wait for.
class DiskThreads {
 public:
  DiskThreads(asio::io_context& context, std::vector<Event>& events, const std::filesystem::path& folder);
  /// Finishes the requests that have begun, and drops the rest.
  ~DiskThreads();

  std::vector<std::string> files() const { return folder_.files(); }
  void submit(DiskRequest request);
  void add_metrics(MetricsPage& page) const;

 private:
  struct Job {
    DiskRequest request;
    Instant submitted;
  };
  struct Counts {
    Histogram latency;
    u64 bytes = 0;
    u64 errors = 0;
  };

  void work();
  std::optional<Job> take_job();
  bool may_begin(std::list<Job>::const_iterator job) const;
  DiskResult carry_out(const DiskRequest& request);
  void report(const Job& job, DiskResult result);

  asio::io_context& context_;
  std::vector<Event>& events_;
  std::array<Counts, 3> counts_;  ///< by kind, and only for the context's thread
  Folder folder_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Job> waiting_;
  std::set<std::string> busy_files_;
  bool removing_ = false;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace tickgrid
