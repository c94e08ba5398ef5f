#include "base/strict_json.hpp"

#include <fmt/format.h>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/value_stack.hpp>
#include <charconv>
#include <set>
#include <vector>

#include "base/utf8.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid {
namespace {

namespace json = boost::json;

constexpr std::size_t kShownBytes = 40;

/// A handler for Boost's parser, which gives it these names.
class Builder {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr std::size_t max_object_size = json::object::max_size();
  static constexpr std::size_t max_array_size = json::array::max_size();
  static constexpr std::size_t max_key_size = json::string::max_size();
  static constexpr std::size_t max_string_size = json::string::max_size();
  // NOLINTEND(readability-identifier-naming)

  json::value take() { return values_.release(); }

  bool on_document_begin(json::error_code& /*error*/) {
    values_.reset();
    return true;
  }
  static bool on_document_end(json::error_code& /*error*/) { return true; }
  static bool on_comment_part(json::string_view /*part*/, json::error_code& /*error*/) { return true; }
  static bool on_comment(json::string_view /*part*/, json::error_code& /*error*/) { return true; }

  bool on_object_begin(json::error_code& /*error*/) {
    keys_.emplace_back();
    return true;
  }
  bool on_object_end(std::size_t size, json::error_code& /*error*/) {
    keys_.pop_back();
    values_.push_object(size);
    return true;
  }
  static bool on_array_begin(json::error_code& /*error*/) { return true; }
  bool on_array_end(std::size_t size, json::error_code& /*error*/) {
    values_.push_array(size);
    return true;
  }

  bool on_key_part(json::string_view part, std::size_t /*size*/, json::error_code& /*error*/) { return keep(part); }
  bool on_key(json::string_view part, std::size_t /*size*/, json::error_code& /*error*/) {
    const std::string key = finish(part);
    if (!keys_.back().insert(key).second)
      throw UserError(fmt::format("the key \"{}\" is given twice; keep one", shortened(key, kShownBytes)));
    values_.push_key(key);
    return true;
  }
  bool on_string_part(json::string_view part, std::size_t /*size*/, json::error_code& /*error*/) { return keep(part); }
  bool on_string(json::string_view part, std::size_t /*size*/, json::error_code& /*error*/) {
    values_.push_string(finish(part));
    return true;
  }

  bool on_number_part(json::string_view part, json::error_code& /*error*/) { return keep(part); }
  bool on_int64(std::int64_t number, json::string_view /*part*/, json::error_code& /*error*/) {
    parts_.clear();
    values_.push_int64(number);
    return true;
  }
  bool on_uint64(std::uint64_t number, json::string_view /*part*/, json::error_code& /*error*/) {
    parts_.clear();
    values_.push_uint64(number);
    return true;
  }
  bool on_double(double /*roughly*/, json::string_view part, json::error_code& /*error*/) {
    const std::string text = finish(part);
    double number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (error != std::errc{} || end != text.data() + text.size())
      throw UserError(fmt::format("the number {} is too large or too small", shortened(text, kShownBytes)));
    values_.push_double(number);
    return true;
  }

  bool on_bool(bool flag, json::error_code& /*error*/) {
    values_.push_bool(flag);
    return true;
  }
  bool on_null(json::error_code& /*error*/) {
    values_.push_null();
    return true;
  }

 private:
  bool keep(std::string_view part) {
    parts_ += part;
    return true;
  }
  std::string finish(std::string_view part) { return std::exchange(parts_, {}).append(part); }

  json::value_stack values_;
  /// Of each object that is open.
  std::vector<std::set<std::string>> keys_;
  /// What has come so far of a key, a string or a number.
  std::string parts_;
};

/// Where the key or the value that begins at `at` ends: at the first colon, comma or bracket that is no part of it.
std::size_t end_of_item(std::string_view text, std::size_t at) {
  std::size_t depth = 0;
  for (bool quoted = false; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '\\') ++at;
    if (letter == '"') quoted = !quoted;
    if (quoted) continue;
    const bool closes = letter == '}' || letter == ']';
    if (depth == 0 && (closes || letter == ':' || letter == ',')) break;
    if (letter == '{' || letter == '[') ++depth;
    if (closes) --depth;
  }
  return at;
}

}  // namespace

json::value parse_strictly(std::string_view text, std::size_t most_depth) {
  json::parse_options options;
  options.max_depth = most_depth;
  json::basic_parser<Builder> parser(options);
  json::error_code error;
  const std::size_t read = parser.write_some(false, text.data(), text.size(), error);
  if (!error && read < text.size()) error = json::error::extra_data;
  if (error) throw UserError("not valid JSON: " + error.message());
  return parser.handler().take();
}

std::string_view text_of_member(std::string_view object, std::string_view key) {
  for (std::size_t at = object.find('{') + 1; at < object.size();) {
    const std::size_t colon = end_of_item(object, at);
    if (!object.substr(colon).starts_with(':')) break;
    const std::size_t end = end_of_item(object, colon + 1);
    if (std::string_view(parse_strictly(object.substr(at, colon - at)).as_string()) == key)
      return object.substr(colon + 1, end - colon - 1);
    at = end + 1;
  }
  return {};
}

}  // namespace tickgrid
