#include "story.hpp"

#include <charconv>
#include <fstream>
#include <sstream>

#include "branch_plan.hpp"
#include "bundled.hpp"
#include "test_model.hpp"

namespace tickgrid::transcript {
namespace {

/// In simulated time. No timeout of the protocol is longer.
constexpr Duration kLongestRun = 120s;

template <class... Args>
void require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw std::runtime_error(fmt::format(otherwise, std::forward<Args>(args)...));
}

/// Removes `word` and the space after it from the front of `text`, if they are there.
bool take(std::string_view& text, std::string_view word) {
  if (text != word && !text.starts_with(fmt::format("{} ", word))) return false;
  text.remove_prefix(std::min(text.size(), word.size() + 1));
  return true;
}

/// Reads a number and then exactly this unit.
std::optional<i64> number_in(std::string_view text, std::string_view unit) {
  i64 number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && std::string_view(end, text.end()) == unit ? std::optional(number) : std::nullopt;
}

i64 parse_number(std::string_view text, std::string_view unit = {}) {
  const std::optional<i64> number = number_in(text, unit);
  require(number.has_value(), "\"{}\" is not like 10{}", text, unit);
  return *number;
}

Duration parse_duration(std::string_view text) {
  if (const auto seconds = number_in(text, "s")) return std::chrono::seconds(*seconds);
  return std::chrono::milliseconds(parse_number(text, "ms"));
}

Scenario load_scenario(const std::filesystem::path& path) {
  std::ifstream file(path);
  require(file.good(), "cannot read {}", path.string());
  std::ostringstream text;
  text << file.rdbuf();
  const std::array models{models::hotspot(), sim::test_model()};
  return grid::read_scenario(
      path, text.str(), models, [](const std::string&) { return std::nullopt; },
      [](const Import&, const std::string&) { return sim::import_soil(); });
}

void set_option(sim::Plan& plan, std::string_view option) {
  const std::string_view name = option.substr(0, option.find('='));
  const std::string_view value = option.substr(std::min(option.size(), name.size() + 1));
  if (name == "workers")
    plan.workers = plan.run.expected_workers = u32(parse_number(value));
  else if (name == "coordinators")
    plan.coordinators = u32(parse_number(value));
  else if (name == "replicas")
    plan.run.replicas = u32(parse_number(value));
  else if (name == "expected-stores")
    plan.run.expected_witnesses = u32(parse_number(value));
  else if (name == "later-stores")
    plan.run.later_witnesses = u32(parse_number(value));
  else if (name == "direct-senders")
    plan.run.most_direct_senders = u32(parse_number(value));
  else if (name == "forwarding-group")
    plan.forwarding = {.most_direct_neighbours = 1, .group_size = u32(parse_number(value))};
  else if (name == "always-used")
    plan.run.always_used_workers = u32(parse_number(value));
  else if (name == "stores")
    plan.stores = u32(parse_number(value));
  else if (name == "memory")
    plan.scarce_memory_bytes = parse_number(value, "KiB") * KiB;
  else if (name == "lead")
    plan.run.lead = parse_duration(value);
  else if (name == "period")
    plan.run.period = parse_duration(value);
  else if (name == "checkpoint-every")
    plan.run.checkpoint_every = parse_duration(value);
  else if (name == "archive-every")
    plan.run.archive_every = u32(parse_number(value));
  else if (name == "from-tick")
    sim::branch_from(plan, Tick(parse_number(value)));
  else if (option == "balance=on")
    plan.run.balance = true;
  else if (option == "cutover=pause")
    plan.run.cutover = CutoverMode::pause;
  else
    require(false, "start has no option {}", option);
}

}  // namespace

void Story::obey(const std::string& command) {
  const std::string_view verb = std::string_view(command).substr(0, command.find(' '));
  std::string_view rest = command;
  take(rest, verb);
  try {
    if (verb == "start")
      start(split_words(rest));
    else if (verb == "show")
      show(rest);
    else if (verb == "run")
      run(rest);
    else if (verb == "let" && take(rest, "T ="))
      name_tick(rest);
    else if (verb == "expect")
      expect(rest);
    else if (verb == "forbid")
      forbid(rest);
    else
      require(obey_fault(verb, rest) || obey_client(verb, rest), "there is no such command");
  } catch (...) {
    // The lines that led up to a broken promise are the ones that its reader needs.
    if (cluster_) std::ranges::move(cluster_->take_lines(), std::back_inserter(step_));
    throw;
  }
  if (cluster_) collect();
}

SteadyCluster& Story::cluster() {
  require(cluster_ != nullptr, "the story must begin with start");
  return *cluster_;
}

/// Unless a story asks for them, there are no checkpoints and no moves.
void Story::start(const Words& arguments) {
  require(cluster_ == nullptr && !arguments.empty(), "start comes once, and names a scenario");
  sim::Plan plan{.severity = sim::Severity::rough, .scenario = load_scenario(folder_ / arguments.front())};
  plan.workers = plan.run.expected_workers = 2;
  plan.coordinators = 1;
  plan.run.ticks = plan.scenario.ticks;
  plan.run.lead = {};
  plan.run.balance = false;
  plan.run.checkpoint_every = {};
  for (const std::string& option : std::span(arguments).subspan(1)) set_option(plan, option);
  cluster_ = std::make_unique<SteadyCluster>(std::move(plan));
}

void Story::show(std::string_view what) {
  const std::string before = take(what, "also") && shown_ ? shown_->text() + "," : "";
  shown_ = what == "nothing" ? std::nullopt : std::optional(Pattern(before + std::string(what)));
}

void Story::run(std::string_view how) {
  const Duration began = cluster().now();
  if (take(how, "for")) {
    for (const Duration length = parse_duration(how); cluster().now() < began + length; collect())
      cluster().run_one_round();
    return;
  }
  require(take(how, "until"), "run is followed by for or until");
  const Pattern awaited = checked(how);
  do {
    require(cluster().now() < began + kLongestRun, "it did not happen in {:.0f} s", in_ms(kLongestRun) / 1000);
    cluster().run_one_round();
  } while (!collect(&awaited));
}

bool Story::collect(const Pattern* awaited) {
  const std::size_t before = step_.size();
  std::ranges::move(cluster_->take_lines(), std::back_inserter(step_));
  bool reached = false;
  for (const Line& line : std::span(step_).subspan(before)) {
    for (const Pattern& pattern : forbidden_)
      require(!pattern.matches(line, t()), "this is forbidden: {}", pattern.print(line, t()));
    if (awaited != nullptr && awaited->matches(line, t()) && !std::exchange(reached, true)) reached_ = line;
  }
  return reached;
}

void Story::name_tick(std::string_view sum) {
  const std::string_view field = sum.substr(0, sum.find('+'));
  const std::optional<Tick> tick = reached_ ? reached_->tick(field) : std::nullopt;
  require(tick.has_value(), "the line that ended the last run has no tick called {}", field);
  cluster().t = *tick + (field == sum ? 0 : parse_number(sum.substr(field.size() + 1)));
}

Pattern Story::checked(std::string_view text) {
  Pattern pattern{std::string(text)};
  require(t() || !pattern.mentions_t(), "no tick has been named T yet");
  return pattern;
}

void Story::expect(std::string_view what) {
  const bool none = take(what, "no");
  const bool one = !none && take(what, "one");
  // "A then B then C": each must first happen after the one before it first happens.
  constexpr std::string_view kThen = " then ";
  auto earliest = step_.begin();
  for (bool more = true; more;) {
    const std::size_t then = what.find(kThen);
    more = then != std::string_view::npos;
    require(!more || !(none || one), "then does not go with no or one");
    const Pattern pattern = checked(what.substr(0, then));
    const auto matches = [&](const Line& line) { return pattern.matches(line, t()); };
    const auto count = std::ranges::count_if(step_, matches);
    require(none ? count == 0 : one ? count == 1 : count > 0, "{} lines of this step match {}", count, pattern.text());
    const auto first = std::ranges::find_if(step_, matches);
    require(first >= earliest, "{} comes too early", pattern.text());
    earliest = first;
    if (more) what.remove_prefix(then + kThen.size());
  }
  ++checks_;
}

void Story::forbid(std::string_view what) {
  forbidden_.push_back(checked(what));
  ++checks_;
}

bool Story::obey_fault(std::string_view verb, std::string_view rest) {
  const auto add_rule = [&](Rule::Action action) {
    const bool once = take(rest, "next");
    cluster().add_rule({action, checked(rest), once});
  };
  const std::string text(rest);
  if (verb == "hold")
    add_rule(Rule::Action::hold);
  else if (verb == "drop")
    add_rule(Rule::Action::drop);
  else if (verb == "duplicate")
    add_rule(Rule::Action::duplicate);
  else if (verb == "deliver")
    require(cluster().deliver_held(checked(rest)) > 0, "nothing like that is held");
  else if (verb == "discard")
    require(cluster().discard_held(checked(rest)) > 0, "nothing like that is held");
  else if (verb == "release") {
    cluster().end_rules(rest.empty() ? std::nullopt : std::optional(checked(rest)));
    cluster().deliver_held(checked(rest.empty() ? "*" : rest));
  } else if (verb == "crash")
    cluster().crash(text);
  else if (verb == "kill")
    cluster().kill(text);
  else if (verb == "restart")
    cluster().restart(text);
  else if (verb == "terminate")
    cluster().terminate(text);
  else if (verb == "remove")
    cluster().terminate(text, {.for_good = true});
  else if (verb == "break-links")
    cluster().break_links(text);
  else if (const Words words = split_words(rest); verb == "freeze" && words.size() == 3 && words[1] == "for")
    cluster().freeze(words[0], parse_duration(words[2]));
  else if (verb == "add-worker")
    cluster().add_worker();
  else if (verb == "back-up-etcd")
    cluster().back_up_etcd();
  else if (verb == "restore-etcd")
    cluster().restore_etcd();
  else if (verb == "back-up-disk")
    cluster().back_up_disk(text);
  else if (verb == "restore-disk")
    cluster().restore_disk(text);
  else if (verb == "fill-disk")
    cluster().fill_disk(text);
  else if (verb == "empty-disk")
    cluster().empty_disk(text);
  else
    return false;
  return true;
}

bool Story::obey_client(std::string_view verb, std::string_view rest) {
  const Words words = split_words(rest);
  if (verb == "query" && words.size() == 4) {
    const grid::Box box{parse_number(words[0]), parse_number(words[1]), parse_number(words[2]), parse_number(words[3])};
    cluster().ask(gateway::AskCells{{box}});
  } else if (verb == "input")
    cluster().ask(Command::AddInput{fmt::format("input{}", ++inputs_), std::string(rest)});
  else if (verb == "retry")
    cluster().ask(Command::AddInput{fmt::format("input{}", inputs_), std::string(rest)});
  else if (verb == "drain" && rest.starts_with("worker"))
    cluster().ask(Command::Drain{WorkerId(parse_number(rest.substr(std::strlen("worker"))))});
  else if (verb == "save")
    cluster().ask(Command::Save{});
  else if (verb == "repartition")
    cluster().ask(Command::Repartition{});
  else if (verb == "pause")
    cluster().ask(Intent::pause);
  else if (verb == "resume")
    cluster().ask(Intent::run);
  else if (verb == "stop")
    cluster().ask(Intent::stop);
  else if (verb == "suspend")
    cluster().ask(Command::Suspend{});
  else if (verb == "trust-log")
    cluster().ask(Command::TrustLog{});
  else if (verb == "status")
    cluster().read_status();
  else
    return false;
  return true;
}

std::vector<std::string> Story::shown() const {
  std::vector<std::string> printed;
  for (const Line& line : step_) {
    if (!shown_ || !shown_->matches(line, t())) continue;
    std::string text = shown_->print(line, t());
    if (std::ranges::count(printed, text) == 0) printed.push_back(std::move(text));
  }
  return printed;
}

std::vector<std::string> Story::all() const {
  std::vector<std::string> printed;
  for (const Line& line : step_) printed.push_back(print_in_full(line, t()));
  return printed;
}

void Story::conclude() const {
  require(cluster_ != nullptr && checks_ > 0, "a story must state its outcome with expect or forbid");
  cluster_->conclude();
}

}  // namespace tickgrid::transcript
