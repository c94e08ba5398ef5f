#include "data/forecasts/members.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <numeric>
#include <sstream>

#include "base/toml.hpp"
#include "tickgrid/extras.hpp"
#include "tickgrid/random.hpp"

namespace tickgrid::data {
namespace {

constexpr std::string_view kVariation = "variation.";

/// Nothing unless that is all of the text.
template <class Number>
std::optional<Number> number_in(std::string_view text) {
  Number value{};
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && rest == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

/// What comes before the first such mark, and what comes after it.
std::pair<std::string_view, std::string_view> split_at(std::string_view text, char mark) {
  const std::size_t at = std::min(text.find(mark), text.size());
  return {text.substr(0, at), text.substr(std::min(at + 1, text.size()))};
}

/// The middles of `count` equal parts of -1 to 1, in a random order.
std::vector<double> strata(u32 count, Random& random) {
  std::vector<double> middles;
  for (u32 n = 0; n < count; ++n) {
    middles.push_back(double(2 * n + 1) / count - 1);
    std::swap(middles.back(), middles[random.bits() % middles.size()]);
  }
  return middles;
}

std::vector<double> mapped(std::vector<double> values, auto&& map) {
  std::ranges::transform(values, values.begin(), map);
  return values;
}

/// `key` may be a path such as embers.delay_s or wind[0]. A table on the way is made if it is missing.
void assign(toml::node& settings, const std::string& key, auto value) {
  const toml::path path(key);
  toml::node* node = &settings;
  for (std::size_t n = 0; n < path.size() && node != nullptr; ++n) {
    const bool is_last = n + 1 == path.size();
    const bool is_key = path[n].type() == toml::path_component_type::key;
    if (toml::table* table = node->as_table(); table != nullptr && is_key) {
      if (is_last) return void(table->insert_or_assign(path[n].key(), value));
      node = &table->emplace<toml::table>(path[n].key()).first->second;
    } else if (toml::array* list = node->as_array(); list != nullptr && !is_key && path[n].index() < list->size()) {
      if (is_last) return void(list->replace(list->cbegin() + std::ptrdiff_t(path[n].index()), value));
      node = list->get(path[n].index());
    } else {
      node = nullptr;
    }
  }
  throw UserError(fmt::format("--vary: the scenario has no place for {}; name a setting such as a.b or a[0]", key));
}

/// Returns what the model would refuse in those from tick `first` on, if they were new.
std::set<std::string> add_inputs(Kernel& model, std::span<const protocol::Input> inputs, Tick first) {
  std::set<std::string> waived;
  for (const protocol::Input& input : inputs) {
    for (const std::string& refusal : grid::add_input_and_waive(model, input.json, input.tick)) {
      if (input.tick >= first) waived.insert(fmt::format("tick {}: {}", input.tick, refusal));
    }
  }
  return waived;
}

/// What all members must share: the arguments of the import, which is not run again, and the grid.
auto ground_of(const Scenario& scenario, std::string text, scenario::Models models) {
  std::vector<std::string> arguments;
  const auto note_import = [&](const Import& import, const std::string& /*table*/) {
    arguments = import.arguments;
    return scenario.kernel->imported->files();
  };
  const auto read_file = [&](const std::string& path) { return scenario.files.at(path); };
  const Description description = grid::read_scenario("--vary", std::move(text), models, read_file, note_import, {},
                                                      Acceptance::accepted, scenario.ticks, scenario.edition)
                                      .kernel->describe();
  const Georeference place = description.place.value_or(Georeference{});
  return std::tuple(arguments, description.tick_s, place.west_m, place.north_m, place.cell_m, place.width,
                    place.height);
}

}  // namespace

Part Part::parse(std::string_view text) {
  const auto [before, after] = split_at(text, '/');
  const std::optional<u32> index = number_in<u32>(before);
  const std::optional<u32> count = number_in<u32>(after);
  if (index && count && *index < *count) return {*index, *count};
  throw UserError(fmt::format("--part: must be I/N, with I from 0 to N - 1, such as 0/10, not \"{}\"", text));
}

Members::Members(const Future& future, const Draw& draw, bool with_smoke, scenario::Models models)
    : future_(future),
      models_(models),
      is_varying_(extras_of(*future.scenario.kernel).varying != nullptr),
      has_weather_(is_varying_ && extras_of(*future.scenario.kernel).forecasting != nullptr),
      with_smoke_(with_smoke),
      costs_(draw.members),
      waived_(add_inputs(*future.scenario.kernel->clone(), future.inputs, future.first())) {
  if (is_varying_ && toml::parse(future.scenario.text)[future.scenario.model]["variation"])
    throw UserError("the scenario has a `variation` already; take that out, since each member gets its own");
  Random random(draw.seed, {}, 0);
  if (has_weather_) {
    const auto add = [&](const std::string& heading, auto&& value_at) {
      columns_.push_back({std::string(kVariation) + heading, heading, mapped(strata(draw.members, random), value_at)});
    };
    add("wind_factor", [&](double at) { return 1 + at * draw.wind_percent / 100; });
    add("wind_turn_deg", [&](double at) { return at * draw.wind_degrees; });
    add("moisture_factor", [&](double at) { return 1 + at * draw.moisture_percent / 100; });
    std::ranges::transform(columns_.front().values, columns_.back().values, costs_.begin(), std::minus());
  } else if (const Draw usual; draw.wind_percent != usual.wind_percent || draw.wind_degrees != usual.wind_degrees ||
                               draw.moisture_percent != usual.moisture_percent) {
    throw UserError("this model has no wind and moisture to vary; name its own settings with --vary");
  }
  for (u32 n = 0; n < draw.members; ++n) seeds_.push_back(u32(random.bits()));
  for (const std::string& range : draw.ranges) add_range(range, strata(draw.members, random));
}

void Members::add_range(std::string_view range, std::vector<double> strata) {
  const auto [key, ends] = split_at(range, '=');
  const auto [from, to] = split_at(ends, ':');
  const double least = number_in<double>(from).value_or(NAN);
  const double most = number_in<double>(to).value_or(NAN);
  constexpr double kLargest = 1e15;
  if (key.empty() || key.find_first_of(",\"\r\n") != key.npos ||
      !(-kLargest <= least && least <= most && most <= kLargest))
    throw UserError(fmt::format("--vary: must be KEY=LEAST:MOST, such as rain_mm=0.5:2.5, not \"{}\"", range));
  if (std::ranges::count(columns_, key, &Column::key) > 0)
    throw UserError(fmt::format("--vary: {} is varied already; leave it out", key));
  if (is_varying_ && future_.checkpoint && !key.starts_with(kVariation))
    throw UserError(fmt::format("--vary: {} would hold in the past ticks too; run an ensemble from tick 0", key));
  const bool is_whole = number_in<i64>(from) && number_in<i64>(to);
  const auto value_at = [&](double at) {
    return is_whole ? least + std::floor((at + 1) / 2 * (most - least + 1)) : least + (at + 1) / 2 * (most - least);
  };
  columns_.push_back({std::string(key), std::string(key), mapped(std::move(strata), value_at), is_whole});
  for (const auto& at :
       {std::ranges::min_element(columns_.back().values), std::ranges::max_element(columns_.back().values)}) {
    const Scenario& scenario = future_.scenario;
    if (ground_of(scenario, text_of(u32(at - columns_.back().values.begin())), models_) !=
        ground_of(scenario, scenario.text, models_))
      throw UserError(fmt::format("--vary: {} changes the grid or what is imported, which all members share", key));
  }
}

std::vector<u32> Members::of(Part part) const {
  std::vector<u32> all(seeds_.size());
  std::iota(all.begin(), all.end(), 0);
  std::ranges::stable_sort(all, std::greater(), [&](u32 member) { return costs_[member]; });
  std::vector<u32> own;
  for (std::size_t rank = part.index; rank < all.size(); rank += part.count) own.push_back(all[rank]);
  return own;
}

std::string Members::text_of(u32 member) const {
  toml::table root = toml::parse(future_.scenario.text);
  toml::node& settings = root.at(future_.scenario.model);
  if (is_varying_) {
    assign(settings, "variation.from_tick", future_.first());
    assign(settings, "variation.seed", i64{seeds_[member]});
  } else {
    assign(root, "seed", i64{seeds_[member]});
  }
  if (has_weather_ && !with_smoke_) assign(settings, "variation.smoke", false);
  for (const Column& column : columns_) {
    const double value = column.values[member];
    column.is_whole ? assign(settings, column.key, i64(value)) : assign(settings, column.key, value);
  }
  std::ostringstream text;
  text << root;
  return text.str();
}

std::string Members::name_of(u32 member) const {
  if (!has_weather_) return fmt::format("the member whose {} is {}", headings(), cells_of(member));
  return fmt::format("the member with {:.2f} times the wind and {:.2f} times the moisture", columns_[0].values[member],
                     columns_[2].values[member]);
}

Scenario Members::scenario_of(u32 member) const {
  return scenario::changed(future_.scenario, name_of(member), text_of(member), future_.end, models_);
}

void Members::vet(u32 member) const {
  const std::unique_ptr<Kernel> model = scenario_of(member).kernel->clone();
  scenario::vet_change(waived_, add_inputs(*model, future_.inputs, future_.first()), "a member's input");
  if (const Varying* const varying = extras_of(*model).varying) varying->check_variation();
}

std::string Members::headings() const {
  std::string line = "seed";
  for (const Column& column : columns_) line += "," + column.heading;
  return line;
}

std::string Members::cells_of(u32 member) const {
  std::string line = std::to_string(seeds_[member]);
  for (const Column& column : columns_) line += fmt::format(",{}", column.values[member]);
  return line;
}

}  // namespace tickgrid::data
