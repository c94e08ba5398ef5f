#include "scenario/scenario_files.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/hash.hpp"
#include "base/toml.hpp"
#include "grid/model/description.hpp"
#include "os/build.hpp"
#include "scenario/reading.hpp"

namespace tickgrid::scenario {
namespace {

constexpr std::string_view kText = "scenario.toml";
constexpr std::string_view kImported = "imported";
constexpr std::string_view kImporter = "importer";
/// Only there if the run has been made longer. It overrules the text.
constexpr std::string_view kTicks = "ticks";
/// Absent if the edition is 0.
constexpr std::string_view kEditionFile = "edition";
/// Written last, so a copy without it is unfinished.
constexpr std::string_view kFingerprint = "fingerprint";

/// A scenario's paths may be absolute or lead upwards, so a copy has all its files side by side.
std::string name_in_copy(const std::string& path) {
  return fmt::format("{:016x}-{:.200}", hash_text(path), Path(path).filename().string());
}

std::string fingerprint_line(const Scenario& scenario) { return fmt::format("{:016x}\n", scenario.fingerprint); }

std::optional<Tick> raised_ticks(const Path& file) {
  const std::optional<std::string> line = os::read_file(file);
  if (!line) return std::nullopt;
  std::int32_t ticks = 0;
  std::from_chars(line->data(), line->data() + line->size(), ticks);
  if (ticks > 0 && *line == fmt::format("{}\n", ticks)) return ticks;
  throw UserError(fmt::format("{}: is damaged; remove it, and name the scenario's own TOML file", file.string()));
}

/// Nothing unless that is a finished copy.
std::optional<int> edition_of_copy(const Path& path, std::string_view prefix = "") {
  const Path file = path / fmt::format("{}{}", prefix, kEditionFile);
  if (path.empty() || !os::read_file(path / fmt::format("{}{}", prefix, kFingerprint))) return std::nullopt;
  const std::optional<std::string> line = os::read_file(file);
  for (int edition = 1; line && edition <= kEdition; ++edition) {
    if (*line == fmt::format("{}\n", edition)) return edition;
  }
  if (line) throw UserError(fmt::format("{}: is damaged, or of a later release; put the original back", file.string()));
  return 0;
}

/// The text's `ticks`, if that is all by which it differs from `own_text`.
std::optional<Tick> ticks_of_variant(const std::string& text, const std::string& own_text) try {
  toml::table variant = toml::parse(text);
  toml::table own = toml::parse(own_text);
  const std::optional<Tick> ticks = variant["ticks"].value<Tick>();
  variant.erase("ticks");
  own.erase("ticks");
  return variant == own ? ticks : std::nullopt;
} catch (const toml::parse_error&) {
  return std::nullopt;
}

/// The same scenario under another text, if that differs only in `ticks`.
std::optional<Scenario> under_text(Scenario scenario, std::string text) {
  const std::optional<Tick> ticks = ticks_of_variant(text, scenario.text);
  if (!ticks) return std::nullopt;
  scenario.text = std::move(text);
  scenario.added_ticks = scenario.ticks - *ticks;
  scenario.fingerprint = grid::fingerprint_of(scenario);
  return scenario;
}

Scenario read_original(const Path& path, Models models, Acceptance acceptance, Notes notes, const Path& copy,
                       int edition) {
  const std::string text = os::read_required_file(path);
  const bool is_runs_own = !copy.empty() && ticks_of_variant(text, os::read_file(copy / kText).value_or(""));
  std::string importer;
  const auto import_or_keep = [&](const Import& import, const std::string& table) {
    const auto run = [&] {
      try {
        return run_import(import, path.parent_path(), table, notes);
      } catch (const UserError& error) {
        if (!is_runs_own) throw;
        throw UserError(
            fmt::format("{}. To go on with the data that the run began with, name {} as the scenario; --ticks then "
                        "raises its ticks",
                        error.what(), copy.string()));
      }
    };
    importer = name_importer(import);
    std::optional<grid::ImportFiles> kept = is_runs_own ? find_import(copy / kImported) : std::nullopt;
    const std::string earlier = kept ? os::read_file(copy / kImporter).value_or("") : importer;
    if (!kept || earlier == importer) return run();
    const Reading reading(import, path.parent_path(), run);
    const bool stands_for_kept = earlier == reading.name() || was_imported_from(*kept, import, path.parent_path());
    if (reading.equals(*kept) || !stands_for_kept || !grid::find_damage(*kept).empty()) return reading.files();
    if (notes == Notes::show)
      fmt::print(stderr, "{}: its files now import differently; the run keeps the data with which it began\n",
                 path.string());
    importer = reading.name();
    return *std::move(kept);
  };
  const grid::Warner warn = [&](const std::string& what) { fmt::print(stderr, "{}: {}\n", path.string(), what); };
  Scenario scenario = grid::read_scenario(
      path, text, models, [&](const std::string& named) { return os::read_file(path.parent_path() / named); },
      import_or_keep, notes == Notes::show ? warn : nullptr, acceptance, {}, edition_of_copy(copy).value_or(edition));
  scenario.importer = importer;
  return scenario;
}

}  // namespace

Scenario read_copy(const Path& path, std::string_view prefix, Models models) {
  const auto file = [&](std::string_view name) { return path / fmt::format("{}{}", prefix, name); };
  const auto copied_import = [&](const Import& /*import*/, const std::string& /*table*/) {
    if (auto files = find_import(file(kImported))) return std::move(*files);
    throw UserError(fmt::format("{}: {}.index is missing; put it back", path.string(), kImported));
  };
  Scenario scenario = grid::read_scenario(
      file(kText), os::read_required_file(file(kText)), models,
      [&](const std::string& named) { return os::read_file(file(name_in_copy(named))); }, copied_import, {},
      Acceptance::accepted, raised_ticks(file(kTicks)), edition_of_copy(path, prefix).value_or(0));
  if (fingerprint_line(scenario) != os::read_file(file(kFingerprint))) {
    throw UserError(fmt::format("{}: has changed since it was copied; put the original back", path.string()));
  }
  scenario.importer = os::read_file(file(kImporter)).value_or("");
  return scenario;
}

Scenario load_scenario(const Path& path, Models models, Acceptance acceptance, Notes notes, const Path& runs_copy,
                       int edition) {
  const auto fingerprint = os::read_file(path / kFingerprint);
  Scenario scenario =
      fingerprint ? read_copy(path, "", models) : read_original(path, models, acceptance, notes, runs_copy, edition);
  if (!fingerprint && acceptance == Acceptance::offered) grid::checked_description(*scenario.kernel);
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
  if (const std::optional<Tick> ticks = fingerprint ? raised_ticks(scenario_copy_in(folder) / kTicks) : std::nullopt;
      ticks > scenario.ticks) {
    throw UserError(
        fmt::format("{}: its run has been given {} ticks, and `ticks` cannot be lowered; say --ticks to stop early",
                    folder.string(), *ticks));
  }
  return fingerprint.has_value();
}

bool differs_only_in_ticks(const Scenario& one, const Scenario& other) {
  const std::optional<Scenario> renamed = under_text(one, other.text);
  return renamed && renamed->fingerprint == other.fingerprint;
}

void vet_change(const std::set<std::string>& before, const std::set<std::string>& after, std::string_view source) {
  for (const std::string& refusal : after) {
    if (!before.contains(refusal)) throw UserError(fmt::format("{}: {}", source, refusal));
  }
}

Scenario changed(const Scenario& scenario, const std::string& source, std::string text, Tick ticks, Models models) {
  Scenario result = grid::read_scenario(
      source, std::move(text), models, [&](const std::string& path) { return scenario.files.at(path); },
      [&](const Import&, const std::string&) { return scenario.kernel->imported->files(); }, {}, Acceptance::accepted,
      ticks, scenario.edition);
  vet_change(scenario.waived, result.waived, source);
  result.importer = scenario.importer;
  return result;
}

Scenario given_ticks(Scenario scenario, const Path& path, std::optional<Tick> ticks, Models models) {
  if (std::error_code absent; !ticks || *ticks <= scenario.ticks || !std::filesystem::is_directory(path, absent))
    return scenario;
  return changed(scenario, "--ticks", scenario.text, *ticks, models);
}

Scenario load_scenario_for(const Path& folder, const Path& path, Models models) {
  const Path copy = scenario_copy_in(folder);
  Scenario given = load_scenario(path, models, acceptance_in(folder), Notes::show, copy);
  std::optional<Scenario> longer = under_text(given, os::read_file(copy / kText).value_or(""));
  if (!longer || longer->added_ticks <= 0 || fingerprint_line(*longer) != os::read_file(copy / kFingerprint))
    return given;
  if (longer->ticks > raised_ticks(copy / kTicks))
    vet_change(load_scenario(copy, models, Acceptance::accepted).waived, given.waived, path.string());
  return *std::move(longer);
}

std::vector<std::pair<std::string, Bytes>> files_of_copy(const Scenario& scenario) {
  std::vector<std::pair<std::string, Bytes>> files;
  files.emplace_back(kText, Bytes::copy_of(scenario.text));
  for (const auto& [named, contents] : scenario.files)
    files.emplace_back(name_in_copy(named), Bytes::copy_of(contents));
  if (const auto& imported = scenario.kernel->imported) {
    if (!imported->lacks_pages()) files.emplace_back(fmt::format("{}.pages", kImported), imported->files().pages);
    files.emplace_back(fmt::format("{}.index", kImported),
                       Bytes(imported, std::as_bytes(std::span(imported->files().index))));
  }
  if (!scenario.importer.empty()) files.emplace_back(kImporter, Bytes::copy_of(scenario.importer));
  if (scenario.added_ticks != 0) files.emplace_back(kTicks, Bytes::copy_of(fmt::format("{}\n", scenario.ticks)));
  if (scenario.edition != 0) files.emplace_back(kEditionFile, Bytes::copy_of(fmt::format("{}\n", scenario.edition)));
  files.emplace_back(kFingerprint, Bytes::copy_of(fingerprint_line(scenario)));
  return files;
}

std::string find_import_damage(const Scenario& scenario) {
  return scenario.kernel->imported ? grid::find_damage(scenario.kernel->imported->files()) : "";
}

void copy_scenario(const Scenario& scenario, const Path& folder) {
  const Path copy = scenario_copy_in(folder);
  os::create_private_folder(copy);
  if (const auto& imported = scenario.kernel->imported; imported && !imported->lacks_pages())
    keep_import(imported->files(), copy / kImported);
  for (const auto& [name, contents] : files_of_copy(scenario)) {
    // keep_import() sees to those, so that damaged pages never replace sound ones.
    if (!name.starts_with(kImported)) os::update_file(copy / name, contents.text());
  }
}

}  // namespace tickgrid::scenario
