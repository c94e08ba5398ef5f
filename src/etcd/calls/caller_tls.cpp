#include "etcd/calls/caller_tls.hpp"

#include <array>
#include <mutex>
#include <vector>

#include "os/files.hpp"

namespace tickgrid::etcd {
namespace {

/// A context, and the files' contents from which it was made.
struct Loaded {
  std::array<std::optional<std::string>, 3> contents;
  net::TlsContext context;
};

/// It has at most as many as were ever lent at once.
class Idle {
 public:
  Loaded take() {
    const std::lock_guard guard(mutex_);
    if (contexts_.empty()) return {};
    Loaded last = std::move(contexts_.back());
    contexts_.pop_back();
    return last;
  }

  void put(Loaded loaded) {
    const std::lock_guard guard(mutex_);
    contexts_.push_back(std::move(loaded));
  }

 private:
  std::mutex mutex_;
  std::vector<Loaded> contexts_;
};

}  // namespace

net::TlsContext caller_tls(const std::optional<net::Credentials>& credentials) {
  if (!credentials) return nullptr;
  // It is never destroyed, since OpenSSL may have cleaned up by then.
  static Idle& idle = *new Idle;
  const std::array contents{os::read_file(credentials->authority), os::read_file(credentials->certificate),
                            os::read_file(credentials->key)};
  Loaded loaded = idle.take();
  if (!loaded.context || loaded.contents != contents) loaded = {contents, net::load_credentials(*credentials)};
  return {loaded.context.get(), [loaded](SSL_CTX* /*context*/) { idle.put(loaded); }};
}

}  // namespace tickgrid::etcd
