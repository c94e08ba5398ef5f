#include "etcd/calls/caller_tls.hpp"

#include <array>
#include <mutex>

#include "os/files.hpp"

namespace tickgrid::etcd {
namespace {

using Contents = std::array<std::optional<std::string>, 3>;

struct Kept {
  std::mutex mutex;
  Contents contents;
  net::TlsContext context;
};

}  // namespace

net::TlsContext caller_tls(const std::optional<net::Credentials>& credentials) {
  if (!credentials) return nullptr;
  // It is never destroyed, since OpenSSL may have cleaned up by then.
  static Kept& kept = *new Kept;
  Contents contents{os::read_file(credentials->authority), os::read_file(credentials->certificate),
                    os::read_file(credentials->key)};
  const std::lock_guard guard(kept.mutex);
  if (!kept.context || contents != kept.contents) {
    kept.context = net::load_credentials(*credentials);
    kept.contents = std::move(contents);
  }
  return kept.context;
}

}  // namespace tickgrid::etcd
