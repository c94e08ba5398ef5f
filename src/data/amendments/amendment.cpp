#include "data/amendments/amendment.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <ranges>
#include <set>

#include "base/strict_json.hpp"
#include "base/utf8.hpp"
#include "data/start.hpp"
#include "http/formats/json.hpp"
#include "os/build.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

/// A client that has missed more amendments than this takes the run for a stranger.
constexpr std::size_t kMostSuperseded = 64;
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

[[noreturn]] void refuse_numbers(const std::set<std::size_t>& numbers, std::span<const protocol::Input> inputs) {
  std::string text =
      "drop: an amendment or a live input has renumbered the lines, so give a line's name for its number";
  for (const std::size_t number : numbers | std::views::take(kMostNamed)) {
    const protocol::Input& input = inputs[number];
    text += fmt::format(R"(; line {} is now {}, which is {{"tick":{},"input":{}}})", number, name_of(input), input.tick,
                        shortened(input.json, 200));
  }
  throw UserError(text);
}

/// Of equal lines, it is the first that is not `taken`.
std::size_t line_meant_by(const json::value& entry, std::span<const protocol::Input> inputs,
                          const std::set<std::size_t>& taken) {
  if (entry.is_int64() || entry.is_uint64()) {
    if (entry.is_int64() && entry.get_int64() >= 0 && entry.get_int64() < std::ssize(inputs)) return entry.get_int64();
    throw UserError(fmt::format("drop: there is no line {}; the input log has {}, counted from 0",
                                json::serialize(entry), inputs.size()));
  }
  if (entry.is_string() && entry.get_string().find(':') != json::string::npos) {
    const auto named = std::ranges::find(inputs, std::string_view(entry.get_string()), name_of);
    if (named != inputs.end()) return named - inputs.begin();
    throw UserError(
        fmt::format("drop: no line has the name {:.100}; an amendment gives them new ones", json::serialize(entry)));
  }
  const json::object* line = entry.if_object();
  if (line == nullptr || !line->contains("tick") || !line->contains("input"))
    throw UserError(R"(drop: give a line's number, its name, or the line itself, as in {"tick": 5, "input": {...}})");
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    if (is_same(line->at("tick"), inputs[n].tick) && !taken.contains(n) &&
        is_same(line->at("input"), parse_strictly(inputs[n].json)))
      return n;
  }
  throw UserError(fmt::format("drop: the input log has no such line: {:.200}", http::json_text(entry)));
}

std::string lines_of(const json::value& added) {
  if (added.is_string()) return std::string(added.get_string());
  if (!added.is_array()) throw UserError("add: must be a list of lines, or their text");
  std::string lines;
  for (const json::value& line : added.get_array()) lines += http::json_text(line) + '\n';
  return lines;
}

/// Both ascend by tick.
std::optional<Tick> first_difference(std::span<const protocol::Input> one, std::span<const protocol::Input> other) {
  const auto content = [](const protocol::Input& input) { return std::tie(input.tick, input.json); };
  const auto [in_one, in_other] = std::ranges::mismatch(one, other, {}, content, content);
  if (in_one == one.end()) return in_other != other.end() ? std::optional(in_other->tick) : std::nullopt;
  return in_other != other.end() ? std::min(in_one->tick, in_other->tick) : in_one->tick;
}

/// A retry of a dropped input may still be on its way, and must not bring it back.
void take_back(const Amendment& amendment, protocol::Excerpt& excerpt) {
  for (const protocol::Input& input : amendment.dropped) {
    const auto found = std::ranges::find(excerpt.inputs, input.key, &protocol::Input::key);
    if (found == excerpt.inputs.end())
      throw std::runtime_error(fmt::format("the run no longer has the input of tick {}", input.tick));
    excerpt.inputs.erase(found);
    if (const std::string_view key = protocol::clients_key(input); !key.empty()) {
      excerpt.refused_inputs.push_back(
          {.hash = protocol::hash_of_input(key, input.json), .reason = "an amendment has taken this input back"});
    }
  }
}

/// Otherwise the ticks before the first change could come out differently too.
void require_one_model(const protocol::Excerpt& excerpt, Tick past) {
  if (!excerpt.builds.empty() && excerpt.builds.back().id != os::build_id()) {
    throw UserError(fmt::format("the run is computed by build {}; amend it with that, or upgrade it first",
                                excerpt.builds.back().id));
  }
  for (const protocol::Build& build : excerpt.builds) {
    if (build.basis != protocol::Build::Basis::forced || build.first_tick <= past + 1) continue;
    throw UserError(
        fmt::format("the replay would begin before tick {}, from which the run was forced to go on with another "
                    "model; send the correction as a live input",
                    build.first_tick));
  }
}

std::vector<protocol::Superseded> with_this_run(const protocol::Excerpt& run, Tick first_changed, u64 amendment) {
  std::vector<protocol::Superseded> all = run.origin.value_or(protocol::Origin{}).superseded;
  // It may not have caught up with the one before yet.
  const Tick last_known = std::max(run.highest_tick, all.empty() ? kNoTick : all.back().last_tick);
  // A run that has crashed has published later ticks too, and its successor may bind a live input to any of those.
  protocol::Superseded own{run.run, std::min(first_changed, last_known + 1), last_known, amendment};
  if (run.origin) own.branched_from = all.empty() ? run.origin->tick : all.back().branched_from;
  // An amended snapshot is being amended again.
  if (!all.empty() && all.back().run == run.run) {
    own.first_changed_tick = std::min(first_changed, all.back().first_changed_tick);
    all.pop_back();
  }
  if (all.size() == kMostSuperseded) all.erase(all.begin());
  all.push_back(own);
  return all;
}

}  // namespace

Amendment Amendment::read(const http::AmendmentRequest& request, const protocol::Excerpt& run) {
  const json::value body = parse_strictly(request.body, kMostDepth);
  constexpr const char* kForm = R"(an amendment looks like {"drop": [3], "add": [{"tick": 5, "input": {...}}]})";
  if (!body.is_object()) throw UserError(kForm);
  Amendment amendment{.hash = request.hash(), .name_of_added = "add"};
  const std::size_t steady_lines = count_steady_lines(run);
  std::set<std::size_t> lines;
  std::set<std::size_t> doubtful;
  for (const json::key_value_pair& member : body.get_object()) {
    const json::value& value = member.value();
    if (member.key() == "drop" && value.is_array()) {
      for (const json::value& entry : value.get_array()) {
        const std::size_t line = line_meant_by(entry, run.inputs, lines);
        lines.insert(line);
        if (entry.is_number() && line >= steady_lines) doubtful.insert(line);
      }
    } else if (member.key() == "add") {
      amendment.added = lines_of(value);
    } else if (member.key() == "file" && value.is_string() && !value.get_string().empty()) {
      amendment.name_of_added = value.get_string().c_str();
    } else {
      throw UserError(fmt::format("{:.100}: {}", std::string_view(member.key()), kForm));
    }
  }
  if (!doubtful.empty()) refuse_numbers(doubtful, run.inputs);
  for (const std::size_t line : lines) amendment.dropped.push_back(run.inputs[line]);
  if (amendment.added.empty()) amendment.name_of_added = "drop";
  return amendment;
}

AmendedRun::AmendedRun(RunSource& run, const Amendment& amendment, Vetting vetting)
    : run_(run), excerpt_(run.excerpt(0)) {
  const protocol::Excerpt before = excerpt_;
  const cluster::StartArguments arguments{.inputs = amendment.name_of_added, .inputs_text = amendment.added};
  excerpt_.checkpoint.reset();
  take_back(amendment, excerpt_);
  protocol::Excerpt to_vet = excerpt_;
  plan_branch(scenario(), &run, arguments, true, excerpt_);

  const std::optional<Tick> first_changed = first_difference(before.inputs, excerpt_.inputs);
  if (!first_changed) throw UserError("the amendment changes nothing: the run has just those inputs already");
  if (*first_changed > 0) excerpt_.checkpoint = run.excerpt(*first_changed - 1).checkpoint;
  const Tick past = excerpt_.checkpoint ? excerpt_.checkpoint->tick : kNoTick;
  require_one_model(excerpt_, past);
  excerpt_.origin = {before.run, past, with_this_run(before, *first_changed, amendment.hash)};
  if (vetting == Vetting::done) return;
  to_vet.checkpoint = excerpt_.checkpoint;
  plan_branch(scenario(), &run, arguments, false, to_vet);
}

void require_every_input(const RunSource& source) {
  if (const std::vector<std::string> doubts = source.gaps().in_inputs; !doubts.empty())
    throw UserError("nothing is amended, since acknowledged inputs may be missing: " + doubts.front());
}

void require_whole_catalogue(const FolderSource& stores) {
  require_every_input(stores);
  if (const std::vector<std::string> gaps = stores.gaps().other; !gaps.empty())
    throw UserError("nothing is amended, since the run's builds and checkpoints are not known: " + gaps.front());
}

}  // namespace tickgrid::data
