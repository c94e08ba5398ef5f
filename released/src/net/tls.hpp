// A cluster has a certificate authority of its own. Whoever holds a certificate from it is a member.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tickgrid::net {

/// PEM files.
struct Credentials {
  std::filesystem::path authority;  ///< its certificate
  std::filesystem::path certificate;
  std::filesystem::path key;
};

/// PEM text.
struct KeyPair {
  std::string certificate;
  std::string key;
};

/// A new authority, with an ECDSA P-256 key.
KeyPair create_authority(const std::string& cluster);

/// A certificate for both ends of a connection, which suits tickgrid's links, HTTPS, and etcd's clients and peers.
/// `hosts` are the names and IP addresses of its machine. It is always good for loopback too, over which etcd's JSON
/// gateway dials its own member.
KeyPair issue_certificate(const KeyPair& authority, const std::string& name, const std::vector<std::string>& hosts);

}  // namespace tickgrid::net
