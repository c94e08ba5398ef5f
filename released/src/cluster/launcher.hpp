#pragma once

#include "cluster/roles.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::cluster {

/// Turns a role's arguments back into a command line, and has a supervisor run this same executable with it.
class Launcher {
 public:
  explicit Launcher(supervisor::Supervisor& supervisor);

  void start(const WorkerArguments& worker);
  void start(const CoordinatorArguments& coordinator);
  void start(const StoreArguments& store);
  /// `urls` are those of all the cluster's gateways, by their ids. Without a `memory`, it gets one that lasts as long
  /// as this process.
  void start(const GatewayArguments& gateway, const std::vector<std::string>& urls, int memory = -1);

 private:
  void start(supervisor::ProcessInfo info, const RoleArguments& role, std::vector<std::string> more, int niceness = 0,
             int shared = -1);

  supervisor::Supervisor& supervisor_;
  Path executable_;
  std::string build_;
};

}  // namespace tickgrid::cluster
