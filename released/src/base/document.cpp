#include "base/document.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>
#include <set>
#include <sstream>

#include "base/strict_json.hpp"
#include "base/toml.hpp"
#include "base/utf8.hpp"

namespace tickgrid {

namespace json = boost::json;

struct Document::Tree {
  std::string source;
  json::value root;
  /// For each table, the keys that were looked up, whether or not they were there.
  std::map<const json::value*, std::set<std::string, std::less<>>> asked;
  std::set<const json::value*> ignored;
  std::set<std::string> waived;
};

struct Settings::Node {
  std::shared_ptr<Document::Tree> tree;
  const json::value* value;
  std::string path;
  Acceptance acceptance = Acceptance::offered;
};

namespace {

using Node = Settings::Node;

json::value to_json(const toml::node& node) {
  if (const auto* table = node.as_table()) {
    json::object object;
    for (const auto& [key, value] : *table) object[key.str()] = to_json(value);
    return object;
  }
  if (const auto* array = node.as_array()) {
    json::array list;
    for (const auto& value : *array) list.push_back(to_json(value));
    return list;
  }
  if (const auto* integer = node.as_integer()) return integer->get();
  if (const auto* number = node.as_floating_point()) return number->get();
  if (const auto* flag = node.as_boolean()) return flag->get();
  if (const auto* text = node.as_string()) return json::string(text->get());
  std::ostringstream date;
  node.visit([&](const auto& value) { date << value; });
  return json::string(date.str());
}

Node member(const Node& table, std::string_view key, const json::value* value) {
  return {table.tree, value, table.path.empty() ? std::string(key) : fmt::format("{}.{}", table.path, key),
          table.acceptance};
}

Node element(const Node& list, std::size_t index) {
  return {list.tree, &list.value->get_array()[index], fmt::format("{}[{}]", list.path, index), list.acceptance};
}

Settings view(Node node) { return Settings(std::make_shared<Node>(std::move(node))); }

[[noreturn]] void refuse_at(const Node& node, std::string_view fix) {
  throw UserError(fmt::format("{}: {}{}{}", node.tree->source, node.path, node.path.empty() ? "" : ": ", fix));
}

[[noreturn]] void refuse_kind(const Node& node, std::string_view wanted) {
  constexpr std::size_t kShown = 40;
  const std::string found = shortened(json::serialize(*node.value), kShown);
  refuse_at(node, fmt::format("must be {}, not {}", wanted, found));
}

void refuse_unread(const Node& node) {
  if (node.tree->ignored.contains(node.value)) return;
  if (const auto* list = node.value->if_array()) {
    for (std::size_t i = 0; i < list->size(); ++i) {
      if ((*list)[i].is_structured()) refuse_unread(element(node, i));
    }
  } else if (const auto* table = node.value->if_object()) {
    const auto& known = node.tree->asked[node.value];
    for (const auto& [key, value] : *table) {
      const Node child = member(node, key, &value);
      if (!known.contains(std::string_view(key))) {
        refuse_at(child, fmt::format("unknown key; remove it, or use one of: {}", fmt::join(known, ", ")));
      }
      refuse_unread(child);
    }
  }
}

}  // namespace

Document Document::from_toml(std::string source, std::string_view text) {
  try {
    json::value root = to_json(toml::parse(text));
    return Document(std::make_shared<Tree>(Tree{std::move(source), std::move(root)}));
  } catch (const toml::parse_error& error) {
    throw UserError(fmt::format("{}:{}: not valid TOML: {}", source, error.source().begin.line, error.description()));
  }
}

Document Document::from_json(const std::string& source, std::string_view text, std::size_t wrappers) {
  try {
    json::value root = parse_strictly(text, kMostJsonDepth + wrappers);
    return Document(std::make_shared<Tree>(Tree{source, std::move(root)}));
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", source, error.what()));
  }
}

const std::set<std::string>& Document::waived() const { return tree_->waived; }

Settings Document::root(Acceptance acceptance) const { return view({tree_, &tree_->root, "", acceptance}); }

void Document::refuse_unread_keys() const { refuse_unread({tree_, &tree_->root, ""}); }

std::optional<Settings> Settings::find(std::string_view key) const {
  if (!is_table()) refuse_kind(*node_, "a table of keys and values");
  node_->tree->asked[node_->value].emplace(key);
  const json::value* value = node_->value->get_object().if_contains(key);
  if (value == nullptr) return std::nullopt;
  return view(member(*node_, key, value));
}

Settings Settings::operator[](std::string_view key) const {
  if (auto found = find(key)) return *found;
  refuse_at(member(*node_, key, nullptr), "is missing; add it");
}

std::vector<Settings> Settings::list() const {
  if (!is_list()) refuse_kind(*node_, "a list");
  std::vector<Settings> elements;
  for (std::size_t i = 0; i < node_->value->get_array().size(); ++i) elements.push_back(view(element(*node_, i)));
  return elements;
}

std::int64_t Settings::integer(std::int64_t least, std::int64_t most) const {
  json::error_code not_whole;
  const auto value = node_->value->to_number<std::int64_t>(not_whole);
  if (!not_whole && least <= value && value <= most) return value;
  refuse_kind(*node_, fmt::format("a whole number from {} to {}", least, most));
}

double Settings::number(double least, double most) const {
  if (node_->value->is_number()) {
    const auto value = node_->value->to_number<double>();
    if (least <= value && value <= most) return value;
  }
  refuse_kind(*node_, fmt::format("a number from {} to {}", least, most));
}

bool Settings::flag() const {
  if (!node_->value->is_bool()) refuse_kind(*node_, "true or false");
  return node_->value->get_bool();
}

std::string Settings::text() const {
  if (!is_text()) refuse_kind(*node_, "text in quotes");
  return std::string(node_->value->get_string());
}

bool Settings::is_text() const { return node_->value->is_string(); }
bool Settings::is_list() const { return node_->value->is_array(); }
bool Settings::is_table() const { return node_->value->is_object(); }

void Settings::ignore() const { node_->tree->ignored.insert(node_->value); }

void Settings::refuse(std::string_view fix) const { refuse_at(*node_, fix); }

void Settings::refuse_if_new(std::string_view fix) const {
  if (node_->acceptance == Acceptance::offered) refuse(fix);
  node_->tree->waived.insert(fmt::format("{}: {}", node_->path, fix));
}

}  // namespace tickgrid
