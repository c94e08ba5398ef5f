#pragma once

#include <list>
#include <mutex>
#include <set>

#include "cluster/client/gateway_client.hpp"
#include "data/run_source.hpp"

namespace tickgrid::data {

/// Reads a live run through its gateways. It needs only the read token, and the run never waits for it.
class GatewaySource final : public RunSource {
 public:
  /// Once `is_interrupted` is true, its requests throw. Any thread may ask that.
  GatewaySource(
      std::vector<net::HttpServer> gateways, Scenario scenario,
      std::function<bool()> is_interrupted = [] { return false; });

  const Scenario& scenario() const override { return scenario_; }
  protocol::Excerpt excerpt(Tick tick) override;
  Bytes chunk(const protocol::ChunkRef& ref) override;
  std::string records(Tick first, Tick last) override;
  bool is_live() const override { return true; }
  bool is_interrupted() const override { return is_interrupted_(); }
  Tick present() override;

 private:
  std::list<cluster::GatewayClient> borrow_client();

  /// The one that has pinned the checkpoint is first.
  std::vector<net::HttpServer> gateways_;
  Scenario scenario_;
  std::function<bool()> is_interrupted_;
  cluster::GatewayClient client_;
  std::mutex mutex_;
  std::list<cluster::GatewayClient> idle_clients_;
  std::set<protocol::LogIndex> lost_checkpoints_;
};

/// The scenario of the run that these gateways serve.
Scenario download_scenario(const std::vector<net::HttpServer>& gateways, scenario::Models models);

}  // namespace tickgrid::data
