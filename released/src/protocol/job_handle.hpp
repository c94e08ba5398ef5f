#pragma once

#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

/// A job that part of a state machine has started and still needs. Destroying the handle cancels the job.
class JobHandle {
 public:
  explicit JobHandle(Effects& effects) : effects_(effects) {}
  JobHandle(const JobHandle&) = delete;
  ~JobHandle() { cancel(); }

  /// Cancels the previous job, if that is still running.
  void start(Job job) {
    cancel();
    id_ = effects_.start(std::move(job));
  }
  void cancel() {
    if (id_) effects_.cancelled_jobs.push_back(*std::exchange(id_, std::nullopt));
  }
  bool running() const { return id_.has_value(); }

  /// The output's value if it comes from this job and has this type, or else null.
  template <class T>
  T* output(JobOutput& event) const {
    return event.job == id_ ? std::any_cast<T>(&event.value) : nullptr;
  }
  /// Whether the event is this job's end. Throws the job's error, if it had one.
  bool ends(const JobDone& event) {
    if (event.job != id_) return false;
    id_.reset();
    if (event.error) std::rethrow_exception(event.error);
    return true;
  }

 private:
  Effects& effects_;
  std::optional<JobId> id_;
};

}  // namespace tickgrid::protocol
