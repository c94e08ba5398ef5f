#include "net/tls.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <memory>
#include <set>

#include "net/tls_context.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {
namespace {

void require(bool holds) {
  if (!holds) throw UserError(fmt::format("cannot make a certificate: {}", take_tls_error()));
}

template <class T, class Free>
std::shared_ptr<T> own(T* made, Free* free) {
  require(made != nullptr);
  return {made, free};
}

std::shared_ptr<BIO> reader_of(const std::string& pem) {
  return own(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
}

std::string text_written_by(auto write) {
  const auto memory = own(BIO_new(BIO_s_mem()), BIO_free);
  require(write(memory.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

/// Builds a certificate, with a new key.
class CertificateBuilder {
 public:
  /// It has no common name: with authentication on, etcd's JSON gateway refuses a client whose certificate has one.
  CertificateBuilder(const std::string& organisation, const std::string& unit) {
    X509* const certificate = certificate_.get();
    const auto serial = own(BN_new(), BN_free);
    require(BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
    require(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr);
    require(X509_set_version(certificate, X509_VERSION_3) == 1 && X509_set_pubkey(certificate, key_.get()) == 1);
    // No clock may stop a run, however wrong it is. The second date is RFC 5280's for "does not expire".
    require(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19500101000000Z") == 1);
    require(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1);
    add_to_subject("O", organisation);
    add_to_subject("OU", unit);
  }

  using Extensions = std::vector<std::pair<int, std::string>>;

  KeyPair sign(X509* issuer, EVP_PKEY* issuer_key, Extensions extensions) {
    X509* const certificate = certificate_.get();
    require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
    extensions.emplace_back(NID_subject_key_identifier, "hash");
    for (const auto& [id, value] : extensions) {
      const auto extension = own(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
      require(X509_add_ext(certificate, extension.get(), -1) == 1);
    }
    require(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
    return {text_written_by([&](BIO* pem) { return PEM_write_bio_X509(pem, certificate); }),
            text_written_by([&](BIO* pem) {
              return PEM_write_bio_PrivateKey(pem, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }

  KeyPair sign_itself(Extensions extensions) { return sign(certificate_.get(), key_.get(), std::move(extensions)); }

 private:
  void add_to_subject(const char* field, const std::string& value) {
    const std::string clipped = value.substr(0, kLongestName);
    require(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate_.get()), field, MBSTRING_UTF8,
                                       reinterpret_cast<const unsigned char*>(clipped.c_str()), -1, -1, 0) == 1);
  }

  static constexpr std::size_t kLongestName = 64;

  std::shared_ptr<EVP_PKEY> key_ = own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  std::shared_ptr<X509> certificate_ = own(X509_new(), X509_free);
};

std::string alternative_name(const std::string& host) {
  std::array<char, sizeof(in6_addr)> binary{};
  if (inet_pton(AF_INET, host.c_str(), binary.data()) == 1 || inet_pton(AF_INET6, host.c_str(), binary.data()) == 1) {
    return "IP:" + host;
  }
  const auto allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_'; };
  if (host.empty() || !std::ranges::all_of(host, allowed)) {
    throw UserError(fmt::format("\"{}\" cannot go in a certificate: give a host's name or IP address", host));
  }
  return "DNS:" + host;
}

}  // namespace

KeyPair create_authority(const std::string& cluster) {
  return CertificateBuilder("tickgrid authority", cluster)
      .sign_itself({{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}});
}

KeyPair issue_certificate(const KeyPair& authority, const std::string& name, const std::vector<std::string>& hosts) {
  const auto issuer =
      own(PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const auto issuer_key =
      own(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  require(X509_check_private_key(issuer.get(), issuer_key.get()) == 1);

  std::set<std::string> names{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host : hosts) names.insert(alternative_name(host));
  return CertificateBuilder("tickgrid", name)
      .sign(issuer.get(), issuer_key.get(),
            {{NID_basic_constraints, "critical,CA:FALSE"},
             {NID_key_usage, "critical,digitalSignature"},
             {NID_ext_key_usage, "serverAuth,clientAuth"},
             {NID_authority_key_identifier, "keyid"},
             {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}});
}

}  // namespace tickgrid::net
