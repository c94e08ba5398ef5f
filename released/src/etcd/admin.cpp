#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <ranges>

#include "etcd/admin.hpp"
#include "etcd/endpoint.hpp"
#include "etcd/transaction_json.hpp"

namespace tickgrid::etcd {
namespace {

namespace json = boost::json;

/// A member that has just answered twice is given time to send a large log.
constexpr Duration kCopyTimeout = 20s;
/// A request for the status fills whole packets, as a write does, so that a link which loses those gives no answer.
constexpr std::size_t kPadding = 2 * KiB;

json::object call(const EtcdOptions& options, Duration timeout, std::string_view path, const std::string& request) {
  const net::TlsContext tls = options.credentials ? net::load_credentials(*options.credentials) : nullptr;
  EtcdAnswer failure{"etcd has no endpoints"};
  for (const Address& address : options.endpoints) {
    asio::io_context context(1);
    EtcdEndpoint endpoint(context, address, tls, options.socket_of(address));
    EtcdAnswer answer;
    endpoint.post(path, request, net::clock_now() + timeout, [&](EtcdAnswer given) { answer = std::move(given); });
    context.run();
    if (answer.error.empty()) return std::move(answer.body);
    // An error message from etcd is more useful than another member's timeout, so it is kept.
    if (!failure.refused) failure = std::move(answer);
  }
  throw EtcdError(failure.error);
}

std::optional<json::object> call_member(EtcdOptions options, std::size_t member, Duration timeout,
                                        std::string_view path, const std::string& request) try {
  options.endpoints = {options.endpoints.at(member)};
  return call(options, timeout, path, request);
} catch (const EtcdError&) {
  return std::nullopt;
}

template <class T>
T field_or_default(const json::value& object, std::string_view name) {
  const json::value* field = object.as_object().if_contains(name);
  return field != nullptr ? json::value_to<T>(*field) : T{};
}

std::vector<EtcdMember> members_in(const json::object& answer) {
  std::vector<EtcdMember> members;
  for (const json::value& member : answer.at("members").as_array()) {
    members.push_back({.id = std::stoull(field_or_default<std::string>(member, "ID")),
                       .name = field_or_default<std::string>(member, "name"),
                       .peer_urls = field_or_default<std::vector<std::string>>(member, "peerURLs"),
                       .client_urls = field_or_default<std::vector<std::string>>(member, "clientURLs"),
                       .learner = field_or_default<bool>(member, "isLearner")});
  }
  return members;
}

std::string naming(u64 member) { return json::serialize(json::object{{"ID", std::to_string(member)}}); }

/// A damaged copy still has either the value or the checksum. One sound copy alone proves nothing, since a member that
/// has lost the key takes any claim.
bool bears_out(std::string_view copy, std::string_view sound) {
  const std::size_t value_size = sound.size() - protocol::with_checksum("").size();
  return copy.size() == sound.size() &&
         (copy.starts_with(sound.substr(0, value_size)) || copy.ends_with(sound.substr(value_size)));
}

}  // namespace

bool EtcdAdmin::healthy() const {
  try {
    call(options_, timeout_, "/v3/kv/txn", transaction_request({}, options_.prefix));
    return true;
  } catch (const EtcdError&) {
    return false;
  }
}

std::vector<EtcdMember> EtcdAdmin::members() const {
  return members_in(call(options_, timeout_, "/v3/cluster/member/list", "{}"));
}

std::optional<EtcdStatus> EtcdAdmin::status(std::size_t member) const {
  const auto answer =
      call_member(options_, member, timeout_, "/v3/maintenance/status", "{}" + std::string(kPadding, ' '));
  if (!answer || answer->empty()) return std::nullopt;
  const auto own_id = field_or_default<std::string>(answer->at("header"), "member_id");
  const auto leader = field_or_default<std::string>(*answer, "leader");
  return EtcdStatus{.id = std::stoull("0" + own_id),
                    .leads = leader == own_id,
                    .knows_a_leader = std::stoull("0" + leader) != 0,
                    .database_bytes = std::stoull("0" + field_or_default<std::string>(*answer, "dbSize")),
                    .committed = std::stoull("0" + field_or_default<std::string>(*answer, "raftIndex"))};
}

std::optional<EtcdSyncs> EtcdAdmin::syncs(std::size_t member) const {
  const auto answer = call_member(options_, member, timeout_, kEtcdMetricsPath, "");
  if (!answer) return std::nullopt;
  const auto page = field_or_default<std::string>(*answer, "text");
  const auto read = [&](const std::string& part) {
    const std::string name = "\netcd_disk_wal_fsync_duration_seconds_" + part + " ";
    const std::size_t at = page.find(name);
    return at != std::string::npos ? std::strtod(&page[at + name.size()], nullptr) : 0;
  };
  return EtcdSyncs{.count = i64(read("count")), .took = Duration(i64(read("sum") * 1e9))};
}

std::vector<EtcdMember> EtcdAdmin::add_learner(const std::string& peer_url) const {
  json::object request{{"isLearner", true}};
  request["peerURLs"].emplace_array().emplace_back(peer_url);
  return members_in(call(options_, timeout_, "/v3/cluster/member/add", json::serialize(request)));
}

void EtcdAdmin::promote(u64 member) const { call(options_, timeout_, "/v3/cluster/member/promote", naming(member)); }

void EtcdAdmin::remove(u64 member) const { call(options_, timeout_, "/v3/cluster/member/remove", naming(member)); }

void EtcdAdmin::move_leadership(u64 member) const {
  // Only Raft's current leader accepts this request. The others refuse it, and the next endpoint is tried.
  call(options_, timeout_, "/v3/maintenance/transfer-leadership",
       json::serialize(json::object{{"targetID", std::to_string(member)}}));
}

bool EtcdAdmin::claim(const std::string& value) const {
  const std::string head = protocol::with_checksum(value);
  std::vector<std::string> copies;
  for (std::size_t member = 0; member < options_.endpoints.size(); ++member) {
    const auto answer = transact(member, {.puts = {{"head", head}}});
    if (!answer || !answer->head) continue;
    copies.push_back(*answer->head);
    for (const std::string& sound : copies | std::views::filter(protocol::has_valid_checksum)) {
      const std::size_t votes = std::ranges::count_if(copies, [&](const auto& copy) { return bears_out(copy, sound); });
      if (votes >= protocol::members_needed(options_.endpoints.size())) return sound == head;
    }
  }
  throw EtcdError("too few of its members answer, or agree");
}

std::optional<std::string> EtcdAdmin::head(std::size_t member) const {
  const auto answer = transact(member, {.expected_head = ""});
  return answer ? answer->head : std::nullopt;
}

std::vector<std::optional<protocol::MemberSample>> EtcdAdmin::sample(std::optional<std::size_t> member) const {
  const protocol::Transaction poll{.expected_head = ""};
  std::vector<std::optional<protocol::MemberSample>> samples(options_.endpoints.size());
  const auto ask_those_that_answer = [&](const auto& ask) {
    for (std::size_t each = 0; each < samples.size(); ++each) {
      if (samples[each] && !ask(each, *samples[each])) samples[each].reset();
    }
  };
  for (std::size_t each = 0; each < samples.size(); ++each) {
    if (const auto answer = transact(each, poll))
      samples[each] = {.first_head = answer->head, .identity = answer->identity};
  }
  ask_those_that_answer([&](std::size_t each, protocol::MemberSample& sample) {
    const auto answer = transact(each, poll);
    if (answer) sample.second_head = answer->head;
    return answer.has_value();
  });
  ask_those_that_answer([&](std::size_t each, protocol::MemberSample& sample) {
    if (member.value_or(each) != each) return true;
    sample.copy = read_copy(each);
    return sample.copy.has_value();
  });
  return samples;
}

std::optional<protocol::TransactionResult> EtcdAdmin::transact(std::size_t member,
                                                               const protocol::Transaction& transaction) const {
  const auto answer =
      call_member(options_, member, timeout_, "/v3/kv/txn", transaction_request(transaction, options_.prefix));
  return answer ? transaction_result(transaction, options_.prefix, *answer) : std::nullopt;
}

std::optional<protocol::LogCopy> EtcdAdmin::read_copy(std::size_t member) const {
  const auto answer = call_member(options_, member, kCopyTimeout, "/v3/kv/range", copy_request(options_.prefix));
  return answer ? copy_result(options_.prefix, *answer) : std::nullopt;
}

}  // namespace tickgrid::etcd
