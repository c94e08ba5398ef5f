#include "etcd/calls/caller_tls.hpp"

#include "tickgrid/settings.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

TEST(CallerTls, IsKeptUntilItsFilesChange) {
  const TemporaryFolder folder;
  const net::Credentials credentials = folder.add_credentials();
  const net::TlsContext first = etcd::caller_tls(credentials);
  EXPECT_EQ(etcd::caller_tls(credentials), first);

  const TemporaryFolder other;
  const net::Credentials renewed = other.add_credentials();
  const auto overwrite = std::filesystem::copy_options::overwrite_existing;
  std::filesystem::copy_file(renewed.certificate, credentials.certificate, overwrite);
  EXPECT_THROW(etcd::caller_tls(credentials), UserError);
  std::filesystem::copy_file(renewed.key, credentials.key, overwrite);
  EXPECT_NE(etcd::caller_tls(credentials), first);
  EXPECT_EQ(etcd::caller_tls(std::nullopt), nullptr);
}

}  // namespace
}  // namespace tickgrid::runtime
