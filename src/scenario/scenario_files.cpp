#include "scenario/scenario_files.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "os/build.hpp"

namespace tickgrid::scenario {
namespace {

constexpr std::string_view kText = "scenario.toml";
constexpr std::string_view kImported = "imported";
/// Written last, so a copy without it is unfinished.
constexpr std::string_view kFingerprint = "fingerprint";

/// A scenario's paths may be absolute or lead upwards, so a copy has all its files side by side.
std::string name_in_copy(const std::string& path) {
  return fmt::format("{:016x}-{:.200}", hash_text(path), Path(path).filename().string());
}

std::string fingerprint_line(const Scenario& scenario) { return fmt::format("{:016x}\n", scenario.fingerprint); }

Scenario read_original_or_copy(const Path& path, Models models, Acceptance acceptance, Notes notes) {
  const auto fingerprint = os::read_file(path / kFingerprint);
  if (!fingerprint) {
    const grid::Warner warn = [&](const std::string& text) { fmt::print(stderr, "{}: {}\n", path.string(), text); };
    return grid::read_scenario(
        path, os::read_required_file(path), models,
        [&](const std::string& named) { return os::read_file(path.parent_path() / named); },
        [&](const Import& import, const std::string& table) {
          return run_import(import, path.parent_path(), table, notes);
        },
        notes == Notes::show ? warn : nullptr, acceptance);
  }
  const auto copied_import = [&](const Import& /*import*/, const std::string& /*table*/) {
    if (auto files = find_import(path / kImported)) return std::move(*files);
    throw UserError(fmt::format("{}: {}.index is missing; put it back", path.string(), kImported));
  };
  Scenario scenario = grid::read_scenario(
      path / kText, os::read_required_file(path / kText), models,
      [&](const std::string& named) { return os::read_file(path / name_in_copy(named)); }, copied_import, {},
      Acceptance::accepted);
  if (fingerprint_line(scenario) != fingerprint) {
    throw UserError(fmt::format("{}: has changed since it was copied; put the original back", path.string()));
  }
  return scenario;
}

}  // namespace

Scenario load_scenario(const Path& path, Models models, Acceptance acceptance, Notes notes) {
  Scenario scenario = read_original_or_copy(path, models, acceptance, notes);
  // The first time, this fixes the build, with what the model's constructor has loaded.
  os::require_unchanged_build();
  return scenario;
}

Path scenario_copy_in(const Path& folder) { return folder / "scenario-copy"; }

Acceptance acceptance_in(const Path& folder) {
  return os::read_file(scenario_copy_in(folder) / kFingerprint) ? Acceptance::accepted : Acceptance::offered;
}

bool holds_scenario(const Path& folder, const Scenario& scenario) {
  const auto fingerprint = os::read_file(scenario_copy_in(folder) / kFingerprint);
  if (fingerprint && fingerprint != fingerprint_line(scenario)) {
    throw UserError(fmt::format("{}: holds the run of another scenario; use another --dir, or resume that run with {}",
                                folder.string(), scenario_copy_in(folder).string()));
  }
  return fingerprint.has_value();
}

void copy_scenario(const Scenario& scenario, const Path& folder) {
  const Path copy = scenario_copy_in(folder);
  const auto keep = [&](std::string_view name, const std::string& contents) {
    if (os::read_file(copy / name) != contents) os::replace_file(copy / name, contents, os::Durability::durable);
  };
  os::create_writable_folder(copy);
  keep(kText, scenario.text);
  for (const auto& [named, contents] : scenario.files) keep(name_in_copy(named), contents);
  if (const auto& imported = scenario.kernel->imported; imported && !imported->lacks_pages()) {
    keep_import(imported->files(), copy / kImported);
  }
  keep(kFingerprint, fingerprint_line(scenario));
}

}  // namespace tickgrid::scenario
