#pragma once

#include "cli/roles.hpp"
#include "io/process/supervisor.hpp"

namespace tickgrid {

/// Has a supervisor run roles, each as a process of this same executable. It is the inverse of the command line.
class Launcher {
 public:
  explicit Launcher(Supervisor& supervisor);

  void start(const WorkerArguments& worker);
  void start(const CoordinatorArguments& coordinator);
  void start(const StoreArguments& store);
  void start(const GatewayArguments& gateway);

 private:
  void start(Listing listing, const RoleArguments& role, std::vector<std::string> more, int niceness = 0,
             int shared = -1);

  Supervisor& supervisor_;
  Path executable_;
  std::string build_;
};

}  // namespace tickgrid
