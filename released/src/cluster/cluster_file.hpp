// cluster.toml: which machines there are, and what runs on each. docs/reference/configuration.md describes it.
#pragma once

#include "cluster/credentials_folder.hpp"
#include "cluster/run_options.hpp"
#include "etcd/admin.hpp"
#include "net/http_client.hpp"

namespace tickgrid::cluster {

/// Every machine uses the same ports, at these offsets from the base port.
enum class Port : u32 {
  http,
  gateway,
  coordinator,
  store,
  etcd_client,
  etcd_peer,
  etcd_status,
  first_worker = 10,
};
/// A role serves its metrics on a port that is this much higher than its own.
inline constexpr u32 kMetricsOffset = 1000;

using Names = std::vector<std::string>;

/// Machines that may fail together, such as those of one rack.
struct Zone {
  std::string name;
  Names machines;
};

struct ClusterFile {
  static constexpr u32 kLeastBasePort = 1024;
  static constexpr u32 kMostBasePort = 65536 - 2 * kMetricsOffset;

  /// The folder that the file is in, with the credentials and the scenario.
  Path folder;
  std::string name;
  u32 base_port = 8700;
  /// Without TLS a link carried 3.3 to 3.6 GB/s against 1.0, for a third of the processor time. Off, since whoever can
  /// connect may then do anything. Turn it on only on a network of your own, if its links are that fast
  /// (journal/transport.md).
  bool insecure = false;
  /// Lets Prometheus scrape from another machine; there is no gain to measure. Off, since a scrape has no credentials.
  /// Turn it on if all who can reach those ports may see them (journal/admission.md, journal/bug-strangers-cost.md).
  bool open_metrics = false;

  /// A machine's index in this list is its number.
  Names machines;
  Names etcd;
  Names coordinators;
  Names gateways;
  Names no_workers;
  Names no_store;
  /// Those that are not expected to vanish. They need not be in `machines`, which is what an empty list stands for.
  Names lasting;
  /// Either there are none, or every machine is in exactly one.
  std::vector<Zone> zones;

  /// Client addresses of an etcd that somebody else runs, in place of `etcd`.
  std::vector<Address> external_etcd;
  Path external_etcd_credentials;

  std::optional<u32> workers_per_machine;
  std::optional<u32> threads;   ///< in each worker
  u64 worker_memory_bytes = 0;  ///< 0: a share of the machine's
  RunOptions run;
  SnapshotOptions snapshots;
  /// The run starts from a snapshot or with inputs, which are in the folder too.
  bool has_beginning = false;

  /// `path` is the file or its folder.
  static ClusterFile load(const Path& path);
  static ClusterFile parse(const Path& file, std::string_view text);
  std::string text() const;

  /// Empty if the machine is in no zone.
  std::string zone_of(const std::string& machine) const;
  bool is_lasting(const std::string& machine) const;
  std::size_t count_lasting_stores() const;
  /// Imported pages may be large, so only the first three lasting stores keep them.
  bool keeps_imported_pages(const std::string& machine) const;
  Address address(const std::string& host, Port port, u32 offset = 0) const;
  std::vector<Address> addresses(const Names& hosts, Port port) const;
  /// Empty if the cluster is insecure.
  Path credentials() const;
  Path etcd_credentials() const;
  etcd::EtcdOptions etcd_options() const;
  std::vector<std::string> gateway_urls() const;
  std::vector<net::HttpServer> gateway_servers(const Path& token_file) const;
};

inline constexpr std::string_view kClusterFileName = "cluster.toml";

/// Returns the index of `name` in `names`, or nothing if it is not there.
std::optional<u32> place_of(const std::string& name, const Names& names);

/// Expands lists such as "head,node[01-03,7]", as Slurm writes them.
Names expand_names(const Names& patterns);

/// Whether it could be a host name or an IP address, and so is safe in a URL, a file name and a TOML string.
bool is_machine_name(std::string_view name);

}  // namespace tickgrid::cluster
