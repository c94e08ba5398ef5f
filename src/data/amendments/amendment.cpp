#include "data/amendments/amendment.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <map>
#include <ranges>
#include <set>

#include "base/strict_json.hpp"
#include "base/utf8.hpp"
#include "http/formats/json.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

/// An input is within a line, a list and the request.
constexpr std::size_t kMostDepth = kMostJsonDepth + 3;
/// In one refusal.
constexpr std::size_t kMostNamed = 16;

/// Two texts of one input are then equal, however each spells its numbers.
bool is_same(const json::value& one, const json::value& other) {
  if (one.is_number() && other.is_number()) return one.to_number<double>() == other.to_number<double>();
  if (one.is_array() && other.is_array()) return std::ranges::equal(one.get_array(), other.get_array(), is_same);
  if (!one.is_object() || !other.is_object()) return one == other;
  const auto is_in_other = [&](const json::key_value_pair& member) {
    const json::value* twin = other.get_object().if_contains(member.key());
    return twin != nullptr && is_same(member.value(), *twin);
  };
  return one.get_object().size() == other.get_object().size() && std::ranges::all_of(one.get_object(), is_in_other);
}

/// Unlike its number, this never comes to mean another line.
std::string name_of(const protocol::Input& input) {
  return fmt::format("{}:{:08x}", input.tick, u32(protocol::hash_of_input(input.key, input.json)));
}

/// How many of the first lines have never had another number. A live input goes in before those that are planned for
/// later ticks, and after an amendment nothing tells what the lines were.
std::size_t count_steady_lines(const protocol::Excerpt& run) {
  if (run.origin && !run.origin->superseded.empty()) return 0;
  const auto first_live = std::ranges::find_if_not(run.inputs, protocol::is_planned);
  const bool has_cut_in = std::any_of(first_live, run.inputs.end(), protocol::is_planned);
  return has_cut_in ? first_live - run.inputs.begin() : run.inputs.size();
}

/// Shows these lines with their names.
[[noreturn]] void refuse(std::string text, const auto& numbers, std::span<const protocol::Input> inputs) {
  for (const std::size_t number : numbers | std::views::take(kMostNamed)) {
    const protocol::Input& input = inputs[number];
    text += fmt::format(R"(; line {} is now {}, which is {{"tick":{},"input":{}}})", number, name_of(input), input.tick,
                        shortened(input.json, 200));
  }
  throw UserError(text);
}

/// The numbers of the lines that the entry may mean. There are several if it is a line that has twins in its tick.
std::vector<std::size_t> lines_meant_by(const json::value& entry, std::span<const protocol::Input> inputs) {
  if (entry.is_int64() || entry.is_uint64()) {
    if (entry.is_int64() && entry.get_int64() >= 0 && entry.get_int64() < std::ssize(inputs))
      return {std::size_t(entry.get_int64())};
    throw UserError(fmt::format("drop: there is no line {}; the input log has {}, counted from 0",
                                json::serialize(entry), inputs.size()));
  }
  if (entry.is_string() && entry.get_string().find(':') != json::string::npos) {
    const auto named = std::ranges::find(inputs, std::string_view(entry.get_string()), name_of);
    if (named != inputs.end()) return {std::size_t(named - inputs.begin())};
    throw UserError(
        fmt::format("drop: no line has the name {:.100}; an amendment gives them new ones", json::serialize(entry)));
  }
  const json::object* line = entry.if_object();
  if (line == nullptr || !line->contains("tick") || !line->contains("input"))
    throw UserError(R"(drop: give a line's number, its name, or the line itself, as in {"tick": 5, "input": {...}})");
  std::vector<std::size_t> twins;
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    if (is_same(line->at("tick"), inputs[n].tick) && is_same(line->at("input"), parse_strictly(inputs[n].json)))
      twins.push_back(n);
  }
  const json::value* twin = line->if_contains("twin");
  if (twin == nullptr && !twins.empty()) return twins;
  if (twin != nullptr && twin->is_int64() && twin->get_int64() >= 0 && twin->get_int64() < std::ssize(twins))
    return {twins[twin->get_int64()]};
  throw UserError(fmt::format("drop: the input log has no such line: {:.200}", http::json_text(entry)));
}

/// Of twins, the last are taken, unless another line comes between and it matters which.
std::set<std::size_t> lines_to_drop(const json::array& entries, const protocol::Excerpt& run) {
  const std::size_t steady_lines = count_steady_lines(run);
  std::set<std::size_t> doubtful;
  std::map<std::vector<std::size_t>, std::size_t> mentions;
  for (const json::value& entry : entries) {
    const std::vector<std::size_t> meant = lines_meant_by(entry, run.inputs);
    if (entry.is_number() && meant.front() >= steady_lines) doubtful.insert(meant.front());
    ++mentions[meant];
  }
  if (!doubtful.empty())
    refuse("drop: an amendment or a live input has renumbered the lines, so give a line's name for its number",
           doubtful, run.inputs);
  std::set<std::size_t> lines;
  for (const auto& [twins, count] : mentions) {
    if (count < twins.size() && twins.back() - twins.front() >= twins.size())
      refuse("drop: that line is in its tick more than once, so give the name of the one that you mean", twins,
             run.inputs);
    lines.insert(twins.end() - std::ptrdiff_t(std::min(count, twins.size())), twins.end());
  }
  return lines;
}

std::string lines_of(const json::value& added) {
  if (added.is_string()) return std::string(added.get_string());
  if (!added.is_array()) throw UserError("add: must be a list of lines, or their text");
  std::string lines;
  for (const json::value& line : added.get_array()) lines += http::json_text(line) + '\n';
  return lines;
}

}  // namespace

Amendment Amendment::read(const http::AmendmentRequest& request, const protocol::Excerpt& run) {
  const json::value body = parse_strictly(request.body, kMostDepth);
  constexpr const char* kForm = R"(an amendment looks like {"drop": [3], "add": [{"tick": 5, "input": {...}}]})";
  if (!body.is_object()) throw UserError(kForm);
  Amendment amendment{.hash = request.hash(), .name_of_added = "add"};
  for (const json::key_value_pair& member : body.get_object()) {
    const json::value& value = member.value();
    if (member.key() == "drop" && value.is_array()) {
      for (const std::size_t line : lines_to_drop(value.get_array(), run))
        amendment.dropped.push_back(run.inputs[line]);
    } else if (member.key() == "add") {
      amendment.added = lines_of(value);
    } else if (member.key() == "file" && value.is_string() && !value.get_string().empty()) {
      amendment.name_of_added = value.get_string().c_str();
    } else {
      throw UserError(fmt::format("{:.100}: {}", std::string_view(member.key()), kForm));
    }
  }
  if (amendment.added.empty()) amendment.name_of_added = "drop";
  return amendment;
}

}  // namespace tickgrid::data
