#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/basics.hpp"
#include "os/files.hpp"

namespace tickgrid::os {

struct Invocation {
  Path program;
  std::vector<std::string> arguments;
  /// Each is "NAME=value". If this is not set, the child inherits this process's environment.
  std::optional<std::vector<std::string>> environment;
  /// If this is empty, the child inherits this process's working folder.
  Path working_folder;
  int niceness = 0;
  /// Runs the file that this process runs, even if `program` has since come to name another, or none.
  bool is_this_program = false;
  /// If it is not -1, the child gets this descriptor as kSharedDescriptor.
  int shared = -1;
};

inline constexpr int kSharedDescriptor = 4;

struct Exit {
  std::optional<int> status;  ///< nothing if a signal ended it
  std::string description;    ///< such as "was killed by signal 9"
  std::string output = {};    ///< what it wrote to its log, if a supervisor ran it and its status is not 0
};

/// A process that cannot outlive this object, nor the thread that made it: the kernel kills it if that thread ends,
/// even by SIGKILL. It has a process group of its own, so that Ctrl-C does not reach it.
class Child {
 public:
  /// Its output goes to `output`. Of our other descriptors it gets only `inherited` and the invocation's. Throws a
  /// std::system_error.
  Child(const Invocation& invocation, int output, int inherited);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t pid() const { return pid_; }
  /// For any thread. It can never reach another process that has taken over the pid.
  void signal(int number) const;
  /// Nothing if it is still running after `timeout`.
  std::optional<Exit> wait(Duration timeout) const;

 private:
  pid_t pid_ = 0;
  UniqueFd handle_;
};

}  // namespace tickgrid::os
