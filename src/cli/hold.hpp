#pragma once

#include "cluster/gateway_client.hpp"
#include "os/exit_action.hpp"
#include "os/signals.hpp"

namespace tickgrid::cli {

/// Holds a live run on one tick, and lets it go on afterwards unless somebody else has paused or stopped it.
/// It does so even if this process is killed. It must be made before any thread is started.
class Hold {
 public:
  /// `servers` are those of `gateway`.
  Hold(cluster::GatewayClient& gateway, const std::vector<net::HttpServer>& servers);
  Hold(const Hold&) = delete;
  ~Hold();

  Tick tick() const { return tick_; }
  /// Whether a signal has asked us to stop. A few seconds after that, the gateway's requests throw.
  bool is_interrupted();

 private:
  void pause(const std::vector<net::HttpServer>& servers);
  void release() noexcept;

  cluster::GatewayClient& gateway_;
  os::StopSignals signals_;
  std::optional<Instant> give_up_at_;
  /// Empty if there is no pause of ours to lift.
  std::string resume_;
  /// Whether a gateway has said what became of the pause.
  bool is_pause_settled_ = false;
  std::optional<os::ExitAction> will_;
  Tick tick_ = 0;
};

}  // namespace tickgrid::cli
