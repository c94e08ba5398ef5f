#include "cli/credentials_folder.hpp"

#include <fmt/format.h>

#include "runtime/process/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cli {

void CredentialsFolder::create_tls(const std::string& cluster, const std::vector<std::string>& servers) const {
  runtime::create_private_folder(path);
  const runtime::KeyPair authority = runtime::create_authority(cluster);
  const runtime::KeyPair member = runtime::issue_certificate(authority, "member", servers);
  runtime::replace_file(tls().authority, authority.certificate, runtime::Durability::durable);
  runtime::replace_file(tls().certificate, member.certificate, runtime::Durability::durable);
  runtime::replace_file(tls().key, member.key, runtime::Durability::secret);
}

void CredentialsFolder::create(const std::string& cluster, const std::vector<std::string>& servers) const {
  create_tls(cluster, servers);
  for (const Path& file : {read_token(), operator_token()}) {
    const std::string token =
        fmt::format("{:016x}{:016x}{:016x}\n", runtime::random_word(), runtime::random_word(), runtime::random_word());
    runtime::replace_file(file, token, runtime::Durability::secret);
  }
}

std::optional<runtime::Credentials> tls_from(const Path& folder) {
  if (folder.empty()) return std::nullopt;
  return CredentialsFolder{folder}.tls();
}

std::string read_token(const Path& file) {
  std::string token = runtime::read_required_file(file);
  token.erase(token.find_last_not_of(" \r\n") + 1);
  if (token.empty()) throw UserError(fmt::format("{}: is empty; put a token in it", file.string()));
  return token;
}

}  // namespace tickgrid::cli
