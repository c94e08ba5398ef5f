#include "cluster/credentials_folder.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::cluster {
namespace {

/// The authority that clients hold. The members of a cluster that has moved have another, which follows it.
std::string first_authority(const CredentialsFolder& folder) {
  const std::string all = os::read_required_file(folder.tls().authority);
  return all.substr(0, all.find("-----BEGIN", all.find("-----END")));
}

/// It is named for its authority, so that it counts for nothing once fresh credentials are copied over the folder.
Path signed_file(const CredentialsFolder& folder, std::string_view name) {
  return folder.path / fmt::format("{:08x}-{}", u32(hash_text(first_authority(folder))), name);
}

Path spares_in(const CredentialsFolder& folder) { return signed_file(folder, "spares.json"); }

}  // namespace

Path CredentialsFolder::gateway_identity(const std::string& machine) const {
  return signed_file(*this, machine + ".key");
}

void CredentialsFolder::create_tls(const std::string& cluster, const std::vector<std::string>& servers,
                                   const std::vector<std::string>& spares) const {
  os::create_private_folder(path);
  const net::KeyPair authority = net::create_authority(cluster);
  const net::KeyPair member = net::issue_certificate(authority, "member", servers);
  os::replace_file(tls().authority, authority.certificate, os::Durability::durable);
  os::replace_file(tls().certificate, member.certificate, os::Durability::durable);
  os::replace_file(tls().key, member.key, os::Durability::secret);
  boost::json::object identities;
  for (const std::string& machine : spares) {
    const net::KeyPair gateway = net::issue_certificate(authority, "gateway", {machine});
    identities[machine] = gateway.certificate + gateway.key;
  }
  if (!spares.empty()) os::replace_file(spares_in(*this), boost::json::serialize(identities), os::Durability::secret);
}

void CredentialsFolder::create(const std::string& cluster, const std::vector<std::string>& servers,
                               const std::vector<std::string>& spares) const {
  create_tls(cluster, servers, spares);
  for (const Path& file : {read_token(), operator_token()}) {
    const std::string token =
        fmt::format("{:016x}{:016x}{:016x}\n", os::random_word(), os::random_word(), os::random_word());
    os::replace_file(file, token, os::Durability::secret);
  }
}

void CredentialsFolder::inherit(const CredentialsFolder& earlier, const std::vector<std::string>& gateways) const {
  for (const Path& file : {read_token(), operator_token(), public_certificate(), public_key()}) {
    if (const auto text = os::read_file(earlier.path / file.filename()))
      os::replace_file(file, *text, os::Durability::secret);
  }
  const std::optional<std::string> spares = os::read_file(spares_in(earlier));
  if (!spares) return;
  os::replace_file(tls().authority, first_authority(earlier) + first_authority(*this), os::Durability::durable);
  os::replace_file(spares_in(*this), *spares, os::Durability::secret);
  const boost::json::value identities = boost::json::parse(*spares);
  for (const std::string& machine : gateways) {
    if (const boost::json::value* identity = identities.as_object().if_contains(machine))
      os::replace_file(gateway_identity(machine), identity->as_string(), os::Durability::secret);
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
