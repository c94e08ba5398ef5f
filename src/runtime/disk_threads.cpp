#include "runtime/disk_threads.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "os/process.hpp"
#include "os/threads.hpp"

namespace tickgrid::runtime {
namespace {

using Kind = protocol::DiskRequest::Kind;

constexpr int kThreads = 3;
constexpr std::array<std::string_view, 3> kKindNames{"write", "read", "remove"};

}  // namespace

DiskThreads::DiskThreads(asio::io_context& context, std::vector<protocol::Event>& events,
                         const std::filesystem::path& folder)
    : context_(context), events_(events), folder_(folder) {
  for (int i = 0; i < kThreads; ++i) threads_.push_back(os::start_background_thread([this] { work(); }));
}

DiskThreads::~DiskThreads() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void DiskThreads::submit(protocol::DiskRequest request) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({std::move(request), net::clock_now()});
  changed_.notify_one();
}

void DiskThreads::work() {
  while (const std::optional<Job> job = take_job()) {
    asio::post(context_, [this, job = *job, result = carry_out(job->request)] { report(job, result); });
    const std::lock_guard lock(mutex_);
    busy_files_.erase(job->request.file);
    if (job->request.kind == Kind::remove) removing_ = false;
    changed_.notify_one();
  }
}

std::optional<DiskThreads::Job> DiskThreads::take_job() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    for (auto place = waiting_.begin(); place != waiting_.end(); ++place) {
      if (!may_begin(place)) continue;
      Job job = std::move(*place);
      waiting_.erase(place);
      busy_files_.insert(job.request.file);
      removing_ |= job.request.kind == Kind::remove;
      return job;
    }
    changed_.wait(lock);
  }
  return std::nullopt;
}

/// One removal at a time: where the disk discards what is freed, several at once delay etcd's fsync.
bool DiskThreads::may_begin(std::list<Job>::const_iterator job) const {
  const protocol::DiskRequest& request = job->request;
  if (busy_files_.contains(request.file) || (removing_ && request.kind == Kind::remove)) return false;
  return std::none_of(waiting_.begin(), job, [&](const Job& earlier) { return earlier.request.file == request.file; });
}

protocol::DiskResult DiskThreads::carry_out(const protocol::DiskRequest& request) {
  protocol::DiskResult result{.id = request.id};
  bool is_full = false;
  try {
    if (request.kind == Kind::write) folder_.write(request.file, request.bytes.span());
    if (request.kind == Kind::read) result.bytes = folder_.read(request.file);
    if (request.kind == Kind::remove) folder_.remove(request.file);
  } catch (const std::system_error& error) {
    result.not_found = request.kind != Kind::write && error.code() == std::errc::no_such_file_or_directory;
    is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
    if (request.kind != Kind::remove || !result.not_found)
      result.error = fmt::format("cannot {} {}: {}", kKindNames.at(raw(request.kind)), request.file, error.what());
  }
  result.free_bytes = is_full ? 0 : folder_.free_bytes();
  return result;
}

void DiskThreads::report(const Job& job, protocol::DiskResult result) {
  Counts& counts = counts_.at(raw(job.request.kind));
  counts.latency.observe(net::clock_now() - job.submitted);
  if (result.error.empty()) {
    counts.bytes += job.request.bytes.size() + result.bytes.size();
  } else {
    ++counts.errors;
  }
  events_.emplace_back(std::move(result));
}

void DiskThreads::add_metrics(os::MetricsPage& page) const {
  const auto for_each_kind = [this](auto add) {
    for (std::size_t i = 0; i < counts_.size(); ++i) add(counts_[i], os::label("kind", kKindNames[i]));
  };
  for_each_kind([&](const Counts& counts, const std::string& kind) {
    page.histogram("tickgrid_disk_request_seconds", "How long requests took, waiting included.", counts.latency, kind);
  });
  for_each_kind([&](const Counts& counts, const std::string& kind) {
    page.counter("tickgrid_disk_bytes_total", "Bytes written and read.", static_cast<double>(counts.bytes), kind);
  });
  for_each_kind([&](const Counts& counts, const std::string& kind) {
    page.counter("tickgrid_disk_errors_total", "Requests that failed.", static_cast<double>(counts.errors), kind);
  });
}

}  // namespace tickgrid::runtime
