#pragma once

#include <string>
#include <vector>

#include "io/process/files.hpp"
#include "io/tls.hpp"

namespace tickgrid {

/// Where a cluster's secrets are. Only this folder's path is ever on a command line.
struct CredentialsFolder {
  Path path;

  Credentials tls() const { return {path / "authority.pem", path / "member.pem", path / "member.key"}; }
  Path read_token() const { return path / "read.token"; }
  Path operator_token() const { return path / "operator.token"; }

  /// `servers` are the machines whose names clients will check. The authority's key is used once and forgotten, so
  /// that there is none to steal.
  void create_tls(const std::string& cluster, const std::vector<std::string>& servers) const;
  /// The same, and the gateways' tokens.
  void create(const std::string& cluster, const std::vector<std::string>& servers) const;
};

/// Nothing if `folder` is empty.
std::optional<Credentials> tls_from(const Path& folder);

std::string read_token(const Path& file);

}  // namespace tickgrid
