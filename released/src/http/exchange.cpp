#include "http/exchange.hpp"

#include <fmt/format.h>

#include <boost/beast/http/status.hpp>
#include <boost/url/parse.hpp>
#include <charconv>

#include "http/json.hpp"

namespace tickgrid::http {

Response respond_with(std::string content_type, std::string text) {
  const auto owner = std::make_shared<const std::string>(std::move(text));
  return {.content_type = std::move(content_type), .body = {owner, std::as_bytes(std::span(*owner))}};
}

Response Problem::response() const {
  const std::string_view reason = boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(status_));
  const ProblemType type = type_.value_or(ProblemType{"about:blank", reason, status_});
  const json::object body{{"type", type.uri}, {"title", type.title}, {"status", status_}, {"detail", what()}};
  Response response = respond_with("application/problem+json", json_text(body));
  response.status = status_;
  response.headers = headers_;
  if (status_ == 503) response.headers.emplace_back("Retry-After", "1");
  return response;
}

std::string_view Request::header(std::string_view name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

std::optional<i64> Request::find_integer(std::string_view name, i64 least, i64 most) const {
  const auto found = parameters.find(name);
  if (found == parameters.end()) return std::nullopt;
  return parse_integer(name, found->second, least, most);
}

i64 Request::integer(std::string_view name, i64 least, i64 most) const {
  if (const auto value = find_integer(name, least, most)) return *value;
  throw Problem(400, fmt::format("`{}` is missing; give a whole number from {} to {}", name, least, most));
}

std::string_view Request::choice(std::string_view name, std::initializer_list<std::string_view> choices) const {
  const auto given = parameters.find(name);
  if (given == parameters.end()) return *choices.begin();
  for (const std::string_view one : choices) {
    if (one == given->second) return one;
  }
  throw Problem(400, fmt::format("`{}` must be one of: {}", name, fmt::join(choices, ", ")));
}

Problem body_too_large(u64 most_bytes) { return {413, fmt::format("a body may hold {} bytes", most_bytes)}; }

void parse_target(std::string_view target, Request& request) {
  constexpr std::size_t kMostParameters = 64;
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) throw Problem(400, "the address is malformed");
  request.path = std::string(url->encoded_path());
  boost::urls::encoding_opts as_in_forms;
  as_in_forms.space_as_plus = true;
  for (const auto& parameter : url->encoded_params()) {
    const std::string name(parameter.key);
    if (!name.empty() && !request.parameters.emplace(name, parameter.value.decode(as_in_forms)).second) {
      throw Problem(400, fmt::format("`{}` is given twice", name));
    }
    if (request.parameters.size() > kMostParameters) throw Problem(400, "the address has too many parameters");
  }
}

i64 parse_integer(std::string_view name, std::string_view text, i64 least, i64 most) {
  i64 value = 0;
  const char* const end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, value);
  if (parsed.ec != std::errc() || parsed.ptr != end || value < least || value > most) {
    throw Problem(400, fmt::format("`{}` must be a whole number from {} to {}", name, least, most));
  }
  return value;
}

}  // namespace tickgrid::http
