#include "cluster/credentials_folder.hpp"

#include <fmt/format.h>

#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {

void CredentialsFolder::create_tls(const std::string& cluster, const std::vector<std::string>& servers) const {
  os::create_private_folder(path);
  const net::KeyPair authority = net::create_authority(cluster);
  const net::KeyPair member = net::issue_certificate(authority, "member", servers);
  os::replace_file(tls().authority, authority.certificate, os::Durability::durable);
  os::replace_file(tls().certificate, member.certificate, os::Durability::durable);
  os::replace_file(tls().key, member.key, os::Durability::secret);
}

void CredentialsFolder::create(const std::string& cluster, const std::vector<std::string>& servers) const {
  create_tls(cluster, servers);
  for (const Path& file : {read_token(), operator_token()}) {
    const std::string token =
        fmt::format("{:016x}{:016x}{:016x}\n", os::random_word(), os::random_word(), os::random_word());
    os::replace_file(file, token, os::Durability::secret);
  }
}

std::optional<net::Credentials> tls_from(const Path& folder) {
  if (folder.empty()) return std::nullopt;
  return CredentialsFolder{folder}.tls();
}

std::string read_token(const Path& file) {
  std::string token = os::read_required_file(file);
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty()) throw UserError(fmt::format("{}: is empty; put a token in it", file.string()));
  return token;
}

}  // namespace tickgrid::cluster
