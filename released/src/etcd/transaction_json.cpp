#include "etcd/transaction_json.hpp"

#include <openssl/evp.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "etcd/wal.hpp"
#include "protocol/log/log_copy.hpp"

namespace tickgrid::etcd {
namespace {

namespace json = boost::json;

constexpr const char* kHeadKey = "head";
constexpr const char* kScratchKey = "scratch";

const u8* as_input(std::string_view text) { return reinterpret_cast<const u8*>(text.data()); }
u8* as_output(std::string& text) { return reinterpret_cast<u8*>(text.data()); }

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(as_output(text), as_input(bytes), static_cast<int>(bytes.size()));
  return text;
}

std::string from_base64(std::string_view text) {
  std::string bytes(text.size() / 4 * 3 + 3, '\0');
  int size = EVP_DecodeBlock(as_output(bytes), as_input(text), static_cast<int>(text.size()));
  size -= text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (size < 0) throw std::invalid_argument("not base64");
  bytes.resize(size);
  return bytes;
}

json::object put(const std::string& key, std::string_view value) {
  return {{"request_put", json::object{{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}

json::object key_range(const std::string& from, const std::string& end) {
  return {{"key", to_base64(from)}, {"range_end", to_base64(end)}};
}

json::object comparison(const std::string& key, const std::optional<std::string>& expected) {
  if (!expected) return {{"key", to_base64(key)}, {"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", "0"}};
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"result", "EQUAL"}, {"value", to_base64(*expected)}};
}

/// The first key after all that start with the prefix, given that the run's own keys are text.
std::string end_of(const std::string& prefix) { return prefix + '\xff'; }

/// The gateway leaves out whatever is empty, zero or false.
std::map<std::string, std::string> pairs_in(const json::object& range, const std::string& prefix) {
  std::map<std::string, std::string> pairs;
  if (!range.contains("kvs")) return pairs;
  for (const json::value& pair : range.at("kvs").as_array()) {
    const json::value* value = pair.as_object().if_contains("value");
    // A key with a flipped bit is returned under its corrupted name, which may be outside the requested range.
    const std::string key = from_base64(pair.at("key").as_string());
    if (key.starts_with(prefix))
      pairs[key.substr(prefix.size())] = value != nullptr ? from_base64(value->as_string()) : "";
  }
  pairs.erase(kScratchKey);
  return pairs;
}

}  // namespace

std::string transaction_request(const protocol::Transaction& transaction, const std::string& prefix) {
  json::array success;
  for (const auto& [from, end] : transaction.delete_ranges) {
    success.push_back(json::object{{"request_delete_range", key_range(prefix + from, prefix + end)}});
  }
  for (const auto& [key, value] : transaction.puts) success.push_back(put(prefix + key, value));
  if (success.empty()) success.push_back(put(prefix + kScratchKey, ""));

  json::array failure;
  failure.push_back(put(prefix + kScratchKey, ""));
  const auto read = [&](const json::object& range) {
    for (json::array* branch : {&success, &failure}) branch->push_back(json::object{{"request_range", range}});
  };
  if (!transaction.read_all && transaction.read_after) {
    const auto [from, end] = protocol::keys_after("log", *transaction.read_after, transaction.read_through);
    read(key_range(prefix + from, prefix + end));
  }
  if (!transaction.read_all) read({{"key", to_base64(prefix + kHeadKey)}});
  if (transaction.read_all) read(key_range(prefix, end_of(prefix)));
  json::object request;
  request["compare"].emplace_array().push_back(comparison(prefix + kHeadKey, transaction.expected_head));
  request["success"] = std::move(success);
  request["failure"] = std::move(failure);
  return json::serialize(request);
}

std::optional<protocol::TransactionResult> transaction_result(const protocol::Transaction& transaction,
                                                              const std::string& prefix,
                                                              const json::object& answer) try {
  const json::array& responses = answer.at("responses").as_array();
  const auto read = [&](std::size_t from_end) {
    return pairs_in(responses.at(responses.size() - from_end).at("response_range").as_object(), prefix);
  };
  auto pairs = read(1);

  const bool applied = answer.contains("succeeded") && answer.at("succeeded").as_bool();
  protocol::TransactionResult result{transaction.id, applied ? protocol::TransactionResult::Outcome::applied
                                                             : protocol::TransactionResult::Outcome::refused};
  if (const auto head = pairs.find(kHeadKey); head != pairs.end()) result.head = head->second;
  if (transaction.read_all) result.contents = std::move(pairs);
  if (!transaction.read_all && transaction.read_after) result.contents = read(2);
  if (const json::value* id = answer.at("header").as_object().if_contains("member_id"))
    result.identity = std::stoull(std::string(id->as_string()));
  if (const json::value* term = answer.at("header").as_object().if_contains("raft_term"))
    result.era = std::stoull(std::string(term->as_string())) / kTermsOfAnEra;
  return result;
} catch (const std::logic_error&) {
  return std::nullopt;
}

std::string copy_request(const std::string& prefix) {
  json::object request = key_range(prefix, end_of(prefix));
  request["serializable"] = true;
  return json::serialize(request);
}

std::optional<std::map<std::string, std::string>> copy_result(const std::string& prefix,
                                                              const json::object& answer) try {
  return answer.empty() ? std::nullopt : std::optional(pairs_in(answer, prefix));
} catch (const std::logic_error&) {
  return std::nullopt;
}

}  // namespace tickgrid::etcd
