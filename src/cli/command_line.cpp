#include "cli/command_line.hpp"

#include <fmt/format.h>

#include <charconv>

#include "cluster/not_a_url.hpp"
#include "net/ports.hpp"
#include "os/build.hpp"
#include "os/own_folder.hpp"
#include "protocol/codec.hpp"
#include "tickgrid/main.hpp"

namespace tickgrid::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kMisused = 2;

int print_error(int exit_status, std::string_view message) {
  std::fputs(fmt::format("tickgrid: {}\n", message).c_str(), stderr);
  return exit_status;
}

/// Refuses a value for which `read` throws a UserError.
CLI::Validator readable_by(const std::function<void(const std::string&)>& read) {
  const auto check = [read](std::string& text) -> std::string {
    try {
      read(text);
      return "";
    } catch (const UserError& error) {
      return error.what();
    }
  };
  return {check, ""};
}

/// Checks that a number is within a range. It also rewrites the number, since CLI11 would read "010" as octal.
template <class Number>
CLI::Validator within(std::string_view kind, Number least, Number most) {
  const auto check = [=](std::string& text) -> std::string {
    Number value{};
    const char* end = text.data() + text.size();
    const auto [rest, error] = std::from_chars(text.data(), end, value);
    if (error != std::errc{} || rest != end || !(least <= value && value <= most)) {
      return fmt::format("must be {} from {} to {}, not \"{}\"", kind, least, most, text);
    }
    text = fmt::to_string(value);
    return "";
  };
  return {check, ""};
}

/// Covers every option that asks for no URL or address, so that none for a path can be forgotten.
void refuse_urls(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string kind = option->get_type_name();
    // Unlike a check, a transform comes before anything else that is done with the value.
    if (kind != "URL" && !kind.starts_with("HOST:PORT")) option->transform(readable_by(cluster::not_a_url));
  }
  for (CLI::App* part : command.get_subcommands({})) refuse_urls(*part);
}

}  // namespace

CommandLine::CommandLine(scenario::Models models)
    : models_(models), app_("Keeps a growing, sharded grid simulation balanced while it runs.", "tickgrid") {
  app_.require_subcommand(0, 1);
  app_.get_formatter()->column_width(34);
  // A function, since asking for the build's id now would leave out the libraries that a model's constructor loads.
  app_.set_version_flag("--version", [] {
    return fmt::format("tickgrid {}, build {}, wire format {}, storage format {}{}", TICKGRID_VERSION, os::build_id(),
                       protocol::kWireVersion, protocol::kStorageVersion, os::list_build_libraries());
  });
}

int CommandLine::execute(int argc, char** argv) {
  refuse_urls(app_);
  try {
    app_.parse(argc, argv);
    if (app_.get_subcommands().empty()) return print_error(kMisused, "name a command; see `tickgrid --help`");
    return exit_status_;
  } catch (const CLI::Success& request) {
    return app_.exit(request);
  } catch (const CLI::ParseError& error) {
    const std::string command = app_.get_subcommands().empty() ? "" : app_.get_subcommands()[0]->get_name() + " ";
    return print_error(kMisused, fmt::format("{}; see `tickgrid {}--help`", error.what(), command));
  } catch (const os::DiskError& error) {
    return print_error(kFailed, error.what());
  } catch (const UserError& error) {
    return print_error(kMisused, error.what());
  } catch (const std::exception& error) {
    return print_error(kFailed, error.what());
  }
}

CLI::Validator whole_number(i64 least, i64 most) { return within("a whole number", least, most); }
CLI::Validator number(double least, double most) { return within("a number", least, most); }
CLI::Validator host_and_port() { return readable_by(net::parse_address); }

void add_scenario(CLI::App& command, Path& scenario) {
  command.add_option("SCENARIO", scenario, "A scenario's TOML file")->type_name("")->required();
}

void add_ticks(CLI::App& command, std::optional<Tick>& ticks) {
  command.add_option("--ticks", ticks, "Stop after this many ticks. Only a scenario-copy can be given more")
      ->type_name("N")
      ->transform(whole_number(1, std::numeric_limits<std::int32_t>::max()));
}

void add_as_large(CLI::App& command, bool& as_large) {
  command.add_flag("--as-large", as_large, "For testing: behave as a large cluster does, whatever the size");
}

void add_run_options(CLI::App& command, cluster::RunOptions& run) {
  const auto add_time = [&](const char* name, const char* unit, double& value, double most, const char* summary) {
    command.add_option(name, value, summary)->type_name(unit)->transform(number(0, most))->capture_default_str();
  };
  add_ticks(command, run.ticks);
  command.add_option("--replicas", run.replicas, "How many workers step each shard; with 2, losing one costs no tick")
      ->type_name("1|2")
      ->transform(whole_number(1, cluster::RunOptions::kMostReplicas))
      ->capture_default_str();
  command
      .add_option_function<std::string>(
          "--recovery", [&](const std::string& name) { run.recovery = cluster::recovery_modes().at(name); },
          "With one replica: whether a lost worker's shard is rebuilt, or all workers roll back")
      ->type_name("MODE")
      ->check(CLI::IsMember(cluster::recovery_modes()))
      ->default_str(cluster::name_of(run.recovery));
  add_time("--tick-ms", "MS", run.tick_ms, cluster::RunOptions::kMostMs, "A tick's period; 0 is as fast as possible");
  // It overrules what --moved-from has brought.
  command.get_option("--tick-ms")->each([&run](const std::string&) { run.follow_clock = false; });
  command.add_flag("--follow-clock", run.follow_clock, "Run at full speed up to now, and then keep to the clock")
      ->excludes("--tick-ms");
  add_time("--lead", "SECONDS", run.lead_s, cluster::RunOptions::kMostLeadSeconds,
           "How long before it is due a tick may be computed; more than the default delays inputs");
  command
      .add_option_function<std::string>(
          "--cutover", [&](const std::string& name) { run.cutover = cluster::cutover_modes().at(name); },
          "How tiles are moved")
      ->type_name("MODE")
      ->check(CLI::IsMember(cluster::cutover_modes()))
      ->default_str(cluster::name_of(run.cutover));
  command.add_option("--balance", run.balance, "With off, the load is never rebalanced")
      ->type_name("SWITCH")
      ->check(CLI::IsMember({"on", "off"}))
      ->default_str("on");
  command.add_flag("--use-all-workers", run.use_all_workers,
                   "Use every worker, even if the load is too small to need them all");
  add_time("--repartition-every", "SECONDS", run.repartition_every_s, cluster::RunOptions::kMostSeconds,
           "For testing: force a move this often, even in a balanced run; 0 is never");
  add_as_large(command, run.as_large);
  add_time("--checkpoint-every", "SECONDS", run.checkpoint_every_s, cluster::RunOptions::kMostSeconds,
           "The least time between checkpoints; 0 saves only the last tick");
  CLI::Option* keep =
      command.add_option("--keep-every", run.keep_every, "Keep a checkpoint this often, for going back to")
          ->type_name("TICKS")
          ->transform(whole_number(0, std::numeric_limits<std::int32_t>::max()));
  command
      .add_option_function<std::string>(
          "--keep-disk", [&](const std::string& text) { run.keep_bytes = cluster::parse_size(text); },
          "The most that the kept checkpoints may take, in each of their three copies")
      ->type_name("SIZE")
      ->check(readable_by(cluster::parse_size))
      ->default_str(fmt::format("{}MiB", run.keep_bytes / MiB))
      ->needs(keep);
  add_time("--keep-hours", "H", run.keep_hours, cluster::RunOptions::kMostHours,
           "Without --keep-every: keep some checkpoints of the last simulated hours, for `amend`");
}

void add_memory(CLI::App& command, const std::string& name, u64& bytes) {
  command
      .add_option_function<std::string>(
          name, [&](const std::string& text) { bytes = cluster::parse_worker_memory(text); },
          "A worker's limit, such as 256MiB; by default a share of the machine's")
      ->type_name("SIZE")
      ->check(readable_by(cluster::parse_worker_memory));
}

}  // namespace tickgrid::cli

int tickgrid::main(int argc, char** argv, const std::vector<ModelEntry>& models) {
  cli::CommandLine line(models);
  cli::add_user_commands(line);
  cli::add_role_commands(line);
  return line.execute(argc, argv);
}
