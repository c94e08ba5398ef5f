#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>

#include "io/etcd.hpp"
#include "io/etcd/endpoint.hpp"
#include "io/etcd/transaction_json.hpp"

namespace tickgrid {
namespace {

namespace json = boost::json;

json::object call(const EtcdOptions& options, Duration patience, std::string_view path, const std::string& request) {
  const TlsContext tls = options.credentials ? load_credentials(*options.credentials) : nullptr;
  EtcdAnswer failure{"etcd has no endpoints"};
  for (const Address& address : options.endpoints) {
    asio::io_context context(1);
    EtcdEndpoint endpoint(context, address, tls);
    EtcdAnswer answer;
    endpoint.post(path, request, clock_now() + patience, [&](EtcdAnswer given) { answer = std::move(given); });
    context.run();
    if (answer.error.empty()) return std::move(answer.body);
    // What etcd said is worth more than another member's silence.
    if (!failure.refused) failure = std::move(answer);
  }
  throw EtcdError(failure.error);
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

}  // namespace

bool EtcdAdmin::healthy() const {
  try {
    call(options_, patience_, "/v3/kv/txn", transaction_request({}, options_.prefix));
    return true;
  } catch (const EtcdError&) {
    return false;
  }
}

std::vector<EtcdMember> EtcdAdmin::members() const {
  return members_in(call(options_, patience_, "/v3/cluster/member/list", "{}"));
}

std::vector<EtcdMember> EtcdAdmin::add_learner(const std::string& peer_url) const {
  json::object request{{"isLearner", true}};
  request["peerURLs"].emplace_array().emplace_back(peer_url);
  return members_in(call(options_, patience_, "/v3/cluster/member/add", json::serialize(request)));
}

void EtcdAdmin::promote(u64 member) const { call(options_, patience_, "/v3/cluster/member/promote", naming(member)); }

void EtcdAdmin::remove(u64 member) const { call(options_, patience_, "/v3/cluster/member/remove", naming(member)); }

TransactionResult EtcdAdmin::transact(const Transaction& transaction) const {
  const auto answer = call(options_, patience_, "/v3/kv/txn", transaction_request(transaction, options_.prefix));
  auto result = transaction_result(transaction, options_.prefix, answer);
  if (!result) throw EtcdError("etcd's answer is not one to a transaction");
  return std::move(*result);
}

}  // namespace tickgrid
