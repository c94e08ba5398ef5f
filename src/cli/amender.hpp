// The part of `up` that carries out the amendments which its gateways are sent.
#pragma once

#include <future>
#include <thread>

#include "cluster/client/run_status.hpp"
#include "cluster/local_cluster.hpp"
#include "data/amendments/folder_amendment.hpp"

namespace tickgrid::cli {

class Amender {
 public:
  Amender(const cluster::RunFolder& folder, const Scenario& scenario, scenario::Models models,
          supervisor::Notify notify)
      : folder_(folder), scenario_(scenario), models_(models), notify_(std::move(notify)) {}

  /// Vets the requests one at a time, in the background, while the run goes on. Returns whether one has passed.
  /// From then on, no order is confirmed that the new run would lack.
  bool poll(const cluster::RunStatus& status);
  bool is_busy() const { return request_.has_value(); }
  /// Those that had been asked to leave when one passed.
  const std::vector<u32>& leaving_workers() const { return leaving_workers_; }

  /// For one that has passed. It ends the cluster, and leaves the folder with the amended run, or if that fails with
  /// the old one. `stop` brings the run to rest, as far as it can, and returns false if an alarm has halted it. So does
  /// this then, and refuses the amendment, since its sender cannot have known which ticks are in doubt.
  bool carry_out(cluster::LocalCluster& cluster, const std::function<bool()>& stop);

 private:
  struct Vetted {
    data::Amendment amendment;
    protocol::Excerpt run;
  };

  void begin_vetting(const cluster::RunStatus& status);
  Vetted vet(const std::stop_token& stop) const;
  /// Returns false if the run has been told to stop.
  bool take_last_orders(const cluster::RunStatus& known);
  std::vector<net::HttpServer> gateways() const;
  void answer(const http::AmendmentVerdict& verdict);

  const cluster::RunFolder& folder_;
  const Scenario& scenario_;
  const scenario::Models models_;
  const supervisor::Notify notify_;
  const http::AmendmentBox box_{folder_.amendment_box()};
  std::optional<http::AmendmentRequest> request_;
  std::future<Vetted> vetting_;
  Vetted vetted_;
  std::vector<u32> leaving_workers_;
  std::jthread vetter_;
};

}  // namespace tickgrid::cli
