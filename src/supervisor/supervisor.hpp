// Keeps a machine's processes running, for `up` and for `node`.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

#include "os/child.hpp"
#include "protocol/ids.hpp"

namespace tickgrid::supervisor {

/// A process, as processes.json lists it.
struct ProcessInfo {
  std::string role;
  u32 id = 0;
  Path data_dir;
  Address address;
  Address metrics;
  /// Only a gateway has one.
  std::string url;
};

/// How one process is started. Each service has a thread to itself, so its calls may block, though not for long after a
/// stop is requested. An exception is reported, and the call is made again later.
class Service {
 public:
  virtual ~Service() = default;

  /// Returns the command to run, or nothing if the process must not start yet.
  virtual std::optional<os::Invocation> prepare(const std::stop_token& stop) = 0;
  /// A health check, called several times a second while the process runs. If it returns false, the process is killed,
  /// and prepare() is called again.
  virtual bool check() { return true; }
  /// Called when the process has ended, before the next prepare(). It must not throw.
  virtual void ended(const os::Exit& /*exit*/) {}
};

/// A service that is always started in the same way.
std::unique_ptr<Service> plain_service(os::Invocation invocation);

/// Tells the operator something. It is called from any thread.
using Notify = std::function<void(const std::string&)>;

/// Restarts any process that ends, except a worker that was drained. Keeps FOLDER/processes.json current, and each
/// process's output, up to a bound, in FOLDER/logs. Its destructor kills them all, and waits until they are gone.
class Supervisor {
 public:
  Supervisor(Path folder, const os::FolderLock& lock, Notify notify);
  ~Supervisor();

  void start(ProcessInfo info, std::unique_ptr<Service> service);

  /// The workers that have not been drained and are not being drained, oldest first.
  std::vector<u32> workers() const;
  /// Asks a worker to hand over its tiles and exit. It is not started again, however it ends.
  void drain(u32 worker);
  /// Asks them all. One that dies instead is started again with --leaving, since the last save may need it.
  void drain_workers();
  /// Returns the drained workers that have ended, and keeps nothing of them.
  std::vector<u32> reap_workers();
  bool any_worker_runs() const;
  /// Asks the store to exit once others hold its chunks, and returns whether it has. If it dies instead it is started
  /// again, so ask until then.
  bool drain_store();
  /// Kills this role's processes, and does not start them again.
  void retire(std::string_view role);
  /// Whether one of them runs, or is to be started again.
  bool runs(std::string_view role) const;

 private:
  class Supervised;

  void write_process_list();

  Path folder_;
  int lock_descriptor_;
  Notify notify_;
  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Supervised>> supervised_;
};

/// Returns early, with false, if a stop is requested.
bool sleep_for(Duration duration, const std::stop_token& stop);

}  // namespace tickgrid::supervisor
