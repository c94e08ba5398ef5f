// What the files that declare the commands' options have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "cli/commands.hpp"
#include "cluster/run_options.hpp"
#include "cluster/worker_layout.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cli {

class CommandLine {
 public:
  explicit CommandLine(scenario::Models models);

  /// Adds a command, which calls the run() that takes its Arguments. Returns both, for its options to be declared.
  template <class Arguments>
  std::pair<CLI::App&, Arguments&> add(const std::string& group, const std::string& name, const std::string& summary) {
    const auto arguments = std::make_shared<Arguments>();
    CLI::App* command = app_.add_subcommand(name, summary)->group(group);
    command->callback([this, arguments] {
      if constexpr (requires { run(*arguments, models_); }) {
        exit_status_ = run(*arguments, models_);
      } else {
        exit_status_ = run(*arguments);
      }
    });
    return {*command, *arguments};
  }

  /// Returns the process's exit status.
  int execute(int argc, char** argv);

 private:
  scenario::Models models_;
  CLI::App app_;
  int exit_status_ = 0;
};

void add_user_commands(CommandLine& line);
void add_role_commands(CommandLine& line);

void add_scenario(CLI::App& command, Path& scenario);
void add_ticks(CLI::App& command, std::optional<Tick>& ticks);
void add_as_large(CLI::App& command, bool& as_large);
void add_run_options(CLI::App& command, cluster::RunOptions& run);
void add_memory(CLI::App& command, const std::string& name, u64& bytes);

/// Validators whose messages say which values are allowed. CLI11's own do not.
CLI::Validator whole_number(i64 least, i64 most);
CLI::Validator number(double least, double most);
CLI::Validator host_and_port();

CLI::Option* add_threads(CLI::App& command, auto& threads, const char* summary) {
  return command.add_option("--threads", threads, summary)
      ->type_name("N")
      ->transform(whole_number(1, cluster::kMostThreads));
}

}  // namespace tickgrid::cli
