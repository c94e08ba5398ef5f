#include "http/json.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/utf8.hpp"
#include "http/exchange.hpp"

namespace tickgrid::http {
namespace {

void append(std::string& text, const json::value& value);

void append(std::string& text, const json::key_value_pair& member) {
  text += json::serialize(member.key()) + ':';
  append(text, member.value());
}

void append_all(std::string& text, char open, const auto& elements, char close) {
  text += open;
  for (const auto& element : elements) {
    if (&element != elements.begin()) text += ',';
    append(text, element);
  }
  text += close;
}

void append(std::string& text, const json::value& value) {
  if (const auto* object = value.if_object()) return append_all(text, '{', *object, '}');
  if (const auto* array = value.if_array()) return append_all(text, '[', *array, ']');
  if (const auto* string = value.if_string()) {
    // An error may quote any bytes that a client has sent.
    text += json::serialize(json::string_view(as_valid_utf8(*string)));
    return;
  }
  const double* number = value.if_double();
  text += !number ? json::serialize(value) : std::isfinite(*number) ? fmt::to_string(*number) : "null";
}

}  // namespace

std::string json_text(const json::value& value) {
  std::string text;
  append(text, value);
  return text;
}

std::string minify(std::string_view text) {
  json::error_code error;
  json::parse(text, error);
  if (error) throw Problem(400, "the body must be JSON: " + error.message());
  std::string minified;
  bool quoted = false;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '"') quoted = !quoted;
    if (quoted || letter > ' ') minified += letter;
    if (letter == '\\') minified += text[++at];
  }
  return minified;
}

}  // namespace tickgrid::http
