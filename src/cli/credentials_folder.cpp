#include "cli/credentials_folder.hpp"

#include <fmt/format.h>

#include "io/process/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {

void CredentialsFolder::create_tls(const std::string& cluster, const std::vector<std::string>& servers) const {
  create_private_folder(path);
  const KeyPair authority = create_authority(cluster);
  const KeyPair member = issue_certificate(authority, "member", servers);
  replace_file(tls().authority, authority.certificate, Keeping::durable);
  replace_file(tls().certificate, member.certificate, Keeping::durable);
  replace_file(tls().key, member.key, Keeping::secret);
}

void CredentialsFolder::create(const std::string& cluster, const std::vector<std::string>& servers) const {
  create_tls(cluster, servers);
  for (const Path& file : {read_token(), operator_token()}) {
    const std::string token = fmt::format("{:016x}{:016x}{:016x}\n", random_word(), random_word(), random_word());
    replace_file(file, token, Keeping::secret);
  }
}

std::optional<Credentials> tls_from(const Path& folder) {
  if (folder.empty()) return std::nullopt;
  return CredentialsFolder{folder}.tls();
}

std::string read_token(const Path& file) {
  std::string token = read_required_file(file);
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty()) throw UserError(fmt::format("{}: is empty; put a token in it", file.string()));
  return token;
}

}  // namespace tickgrid
