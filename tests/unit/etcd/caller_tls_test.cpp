#include "etcd/calls/caller_tls.hpp"

#include <openssl/ssl.h>

#include "tickgrid/settings.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

TEST(CallerTls, IsLentToOneCallerAtATimeUntilItsFilesChange) {
  constexpr int kMark = 77;
  const TemporaryFolder folder;
  const net::Credentials credentials = folder.add_credentials();
  net::TlsContext first = etcd::caller_tls(credentials);
  EXPECT_NE(etcd::caller_tls(credentials), first);
  SSL_CTX_set_verify_depth(first.get(), kMark);
  SSL_CTX_set_verify_depth(etcd::caller_tls(credentials).get(), kMark);
  first.reset();
  EXPECT_EQ(SSL_CTX_get_verify_depth(etcd::caller_tls(credentials).get()), kMark);

  const TemporaryFolder other;
  const net::Credentials renewed = other.add_credentials();
  const auto overwrite = std::filesystem::copy_options::overwrite_existing;
  std::filesystem::copy_file(renewed.certificate, credentials.certificate, overwrite);
  EXPECT_THROW(etcd::caller_tls(credentials), UserError);
  std::filesystem::copy_file(renewed.key, credentials.key, overwrite);
  EXPECT_NE(SSL_CTX_get_verify_depth(etcd::caller_tls(credentials).get()), kMark);
  EXPECT_EQ(etcd::caller_tls(std::nullopt), nullptr);
}

}  // namespace
}  // namespace tickgrid::runtime
