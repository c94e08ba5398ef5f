#include "etcd/calls/external_etcd.hpp"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include "etcd/files/release.hpp"
#include "supervisor/supervisor.hpp"

namespace tickgrid::etcd {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kRetryEvery = 2s;
/// With a retention of 30 s, etcd drops a revision within 66 s.
constexpr Duration kLongestRetention = 72s;
constexpr std::string_view kStatusPath = "/v3/maintenance/status";

/// etcd's JSON has its large numbers as texts, and leaves out those that are 0.
std::string text_at(const boost::json::object& body, std::string_view pointer) {
  boost::system::error_code absent;
  const boost::json::value whole = body;
  const boost::json::value* found = whole.find_pointer(pointer, absent);
  return found != nullptr && found->is_string() ? found->get_string().c_str() : "";
}

u64 number_at(const boost::json::object& body, std::string_view pointer) {
  return std::strtoull(text_at(body, pointer).c_str(), nullptr, 10);
}

net::TlsContext tls_for(const EtcdOptions& options) {
  return options.credentials ? net::load_credentials(*options.credentials) : nullptr;
}

/// Null without TLS.
net::TlsContext tls_without_a_certificate(const EtcdOptions& options) {
  net::TlsContext tls = tls_for(options);
  const auto show_none = [](SSL* connection, void* /*argument*/) {
    SSL_certs_clear(connection);
    return 1;
  };
  if (tls) SSL_CTX_set_cert_cb(tls.get(), show_none, nullptr);
  return tls;
}

}  // namespace

EtcdAnswer ExternalEtcd::ask(const Address& member, const net::TlsContext& tls, std::string_view path,
                             const std::string& request) const {
  return post_and_wait(member, tls, {}, path, request, timeout_);
}

std::optional<std::vector<std::string>> ExternalEtcd::find_wrong_settings() const {
  const net::TlsContext tls = tls_for(options_);
  std::vector<std::string> findings;
  std::map<u64, Address> seen;
  for (const Address& member : options_.endpoints) {
    // No lease is shorter than one and a half election timeouts, in whole seconds. This one ends by itself.
    const EtcdAnswer lease = ask(member, tls, "/v3/lease/grant", R"({"TTL": 1})");
    if (!lease.error.empty()) continue;
    const auto note = [&](std::string_view what) { findings.push_back(fmt::format("etcd at {} {}", member, what)); };
    if (number_at(lease.body, "/TTL") > 1) {
      note(
          "is slow to elect a leader, which delays the ticks; start it with "
          "--heartbeat-interval=25 --election-timeout=150 --pre-vote");
    }
    if (const auto [first, is_new] = seen.emplace(number_at(lease.body, "/header/member_id"), member); !is_new)
      note(fmt::format("is the same member as at {}, so its word counts twice; list each member once", first->second));
    const std::optional<Release> release = parse_release(text_at(ask(member, tls, kStatusPath, "{}").body, "/version"));
    if (const auto good = first_good_release(release.value_or(Release{})); release && good && *release < *good)
      note(fmt::format("is {}, which is too old; install {} or later", to_text(*release), to_text(*good)));
    if (tls && ask(member, tls_without_a_certificate(options_), kStatusPath, "{}").error.empty())
      note("serves those who show no certificate; start it with --client-cert-auth");
  }
  if (seen.empty()) return std::nullopt;
  const std::vector<EtcdMember> members = EtcdAdmin(options_, timeout_).members();
  const auto voters = std::size_t(std::ranges::count(members, false, &EtcdMember::learner));
  if (voters > options_.endpoints.size()) {
    findings.push_back(fmt::format("etcd has {} members, and the run is told of only {}; list every member", voters,
                                   options_.endpoints.size()));
  }
  return findings;
}

bool ExternalEtcd::keeps_old_revisions() {
  const net::TlsContext tls = tls_for(options_);
  for (const Address& member : options_.endpoints) {
    const u64 newest = number_at(ask(member, tls, kStatusPath, "{}").body, "/header/revision");
    if (newest == 0) continue;
    const u64 outdated = std::exchange(outdated_revision_, newest - 1);
    const std::string read = fmt::format(R"({{"key": "AA==", "revision": "{}"}})", outdated);
    return outdated != 0 && ask(member, tls, "/v3/kv/range", read).error.empty();
  }
  return false;
}

std::jthread watch_external_etcd(EtcdOptions options, std::function<void(const std::string&)> warn) {
  const auto watch = [options = std::move(options), warn = std::move(warn)](const std::stop_token& stop) {
    ExternalEtcd etcd(options, kCallTimeout);
    std::optional<std::vector<std::string>> findings;
    bool has_warned = false;
    for (Duration rest{}; supervisor::sleep_for(rest, stop);) {
      try {
        rest = kRetryEvery;
        if (!findings) {
          findings = etcd.find_wrong_settings();
          if (!findings) continue;
          std::ranges::for_each(*findings, warn);
        }
        const bool keeps = etcd.keeps_old_revisions();
        if (etcd.has_seen_an_old_revision()) rest = kLongestRetention;
        if (std::exchange(has_warned, keeps) || !keeps) continue;
        warn(
            "etcd keeps old revisions for over a minute, and once it is full, nobody can write to it; "
            "start it with --auto-compaction-retention=30s");
      } catch (const std::exception&) {
        // It has not answered, or the credentials cannot be read. The run itself says so.
      }
    }
  };
  return std::jthread(watch);
}

}  // namespace tickgrid::etcd
