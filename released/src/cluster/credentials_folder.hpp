#pragma once

#include <string>
#include <vector>

#include "net/tls.hpp"
#include "os/files.hpp"

namespace tickgrid::cluster {

/// Where a cluster's secrets are. Only this folder's path is ever on a command line.
struct CredentialsFolder {
  Path path;

  net::Credentials tls() const { return {path / "authority.pem", path / "member.pem", path / "member.key"}; }
  /// The operator may add these, for the gateways to show to browsers.
  Path public_certificate() const { return path / "gateway.pem"; }
  Path public_key() const { return path / "gateway.key"; }
  Path read_token() const { return path / "read.token"; }
  Path operator_token() const { return path / "operator.token"; }

  /// The certificate and key that a gateway on this machine shows in place of the member's, if the file exists.
  Path gateway_identity(const std::string& machine) const;

  /// Creates the TLS files. `servers` are the machines whose names clients will check. The authority's private key is
  /// used once and never stored, so it cannot be stolen. So `spares`, to which gateways may move, get their
  /// certificates now.
  void create_tls(const std::string& cluster, const std::vector<std::string>& servers,
                  const std::vector<std::string>& spares = {}) const;
  /// Creates the TLS files and the gateways' tokens.
  void create(const std::string& cluster, const std::vector<std::string>& servers,
              const std::vector<std::string>& spares = {}) const;
  /// Makes the tokens and the authority that the clients of `earlier` hold good for these gateways.
  void inherit(const CredentialsFolder& earlier, const std::vector<std::string>& gateways) const;
};

/// Nothing if `folder` is empty.
std::optional<net::Credentials> tls_from(const Path& folder);

std::string read_token(const Path& file);

}  // namespace tickgrid::cluster
