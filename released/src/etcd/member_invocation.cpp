#include "etcd/member_invocation.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "protocol/timing.hpp"

namespace tickgrid::etcd {
namespace {

namespace fs = std::filesystem;

/// Ours, without what would contradict the flags or send the members' traffic to somebody else's proxy.
std::vector<std::string> environment_for_etcd(const std::string& dialler_url) {
  // Go wakes an idle thread for nearly every message. One thread would be cheaper still, but a page fault on the
  // database would then stop the heartbeats. See journal/etcd-cost.md.
  std::vector<std::string> variables{"GOMAXPROCS=2"};
  if (dialler_url.empty()) {
    variables.emplace_back("NO_PROXY=*");
  } else if (dialler_url.starts_with("https:")) {
    // etcd dials its own clients' socket too, to serve JSON, and its gRPC takes the whole URL for a host.
    variables.insert(variables.end(), {"HTTPS_PROXY=" + dialler_url, "NO_PROXY=clients:0,[unix://clients]:0"});
  } else {
    // That dialler takes only names.
    variables.insert(variables.end(), {"HTTP_PROXY=" + dialler_url, "NO_PROXY=0.0.0.0/0,::/0"});
  }
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    if (!name.starts_with("ETCD_") && !name.ends_with("_PROXY") && !name.ends_with("_proxy"))
      variables.emplace_back(text);
  }
  return variables;
}

/// etcd replaces the other sockets that a crash has left, but would take its clients' one to be in use.
Path prepare_socket_folder(const EtcdServiceOptions& options) {
  Path folder = os::create_private_folder(options.socket_folder);
  if (!clients_socket(options).empty()) fs::remove(clients_socket(options));
  return folder;
}

void add_tls(std::vector<std::string>& arguments, const net::Credentials& credentials) {
  for (const std::string side : {"--", "--peer-"}) {
    arguments.push_back(side + "client-cert-auth");
    arguments.push_back(side + "trusted-ca-file=" + credentials.authority.string());
    arguments.push_back(side + "cert-file=" + credentials.certificate.string());
    arguments.push_back(side + "key-file=" + credentials.key.string());
  }
  // The authority's signature makes a member, whichever of its machine's addresses it dials from.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification");
}

}  // namespace

Path clients_socket(const EtcdServiceOptions& options) {
  const std::string& url = options.listen_client_url;
  return url.starts_with("unix") ? options.socket_folder / Path(url).filename() : Path();
}

os::Invocation member_invocation(const EtcdServiceOptions& options, const std::vector<std::string>& peers,
                                 const std::string& state, Duration election_timeout) {
  const EtcdMemberConfig& self = options.members[options.own_index];
  const std::string scheme = options.credentials ? "https://" : "http://";
  std::vector<std::string> arguments{
      "--name=" + self.name, "--data-dir=" + options.folder.string(), "--listen-peer-urls=" + options.listen_peer_url,
      "--initial-advertise-peer-urls=" + self.peer_url, "--listen-client-urls=" + options.listen_client_url,
      "--advertise-client-urls=" + scheme + self.client, "--listen-metrics-urls=" + options.listen_metrics_url,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--initial-cluster-state=" + state,
      fmt::format("--heartbeat-interval={}", protocol::kEtcdHeartbeatInterval / 1ms),
      fmt::format("--election-timeout={}", election_timeout / 1ms), "--pre-vote", "--logger=zap", "--log-level=warn",
      // That check refuses any change for five seconds after a member reconnects. Ours never cost a quorum.
      "--strict-reconfig-check=false",
      // Nobody reads old revisions. Dropping them, and old logs, keeps memory and disk flat.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s", "--snapshot-count=2000", "--max-wals=2",
      "--max-snapshots=2"};
  if (options.credentials) add_tls(arguments, *options.credentials);
  return {.program = options.program,
          .arguments = std::move(arguments),
          .environment = environment_for_etcd(options.dialler_url),
          .working_folder = prepare_socket_folder(options)};
}

}  // namespace tickgrid::etcd
