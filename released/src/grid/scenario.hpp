#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/document.hpp"
#include "grid/paged_file.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// A scenario that has been read and found valid.
struct Scenario {
  std::string model;
  Tick ticks = 0;
  /// The scenario's own text, and the files that it names, by the paths that it uses for them.
  std::string text;
  std::map<std::string, std::string> files;
  /// Two scenarios have the same fingerprint only if their text, files and imported data are the same.
  u64 fingerprint = 0;
  /// The model with no live input yet. Each user steps a clone.
  std::shared_ptr<const Kernel> kernel;
  Acceptance acceptance = Acceptance::offered;
  /// By how much `ticks` exceeds what the text says. The fingerprint leaves it out, so a run can be made longer.
  Tick added_ticks = 0;
  /// Names the program that made the imported data, if that is known. The fingerprint leaves it out.
  std::string importer;
  /// What the model would refuse, had no run accepted it.
  std::set<std::string> waived;
};

/// The contents of a file, by a path relative to the scenario; nothing if it cannot be read.
using FileReader = std::function<std::optional<std::string>(const std::string& path)>;

/// Returns the output of an import, by running it or from a cache. `table` names the model's settings in a UserError.
using Importer = std::function<ImportFiles(const Import&, const std::string& table)>;

/// Shows the user a model's warning.
using Warner = std::function<void(const std::string& text)>;

/// Throws a UserError that names `source`, the key and the fix. `ticks` overrules the text.
Scenario read_scenario(const std::string& source, std::string text, std::span<const ModelEntry> models,
                       const FileReader& read_file, const Importer& importer = {}, const Warner& warn = {},
                       Acceptance acceptance = Acceptance::offered, std::optional<Tick> ticks = {});

u64 fingerprint_of(const Scenario& scenario);

/// Gives a model a live input. After a UserError the model may hold part of it, so try an unchecked input on a clone.
std::optional<IgnitionSite> add_input(Kernel& kernel, std::string_view json, Tick tick,
                                      Acceptance acceptance = Acceptance::accepted);

}  // namespace tickgrid::grid

// Every layer above uses this name, so it needs no qualifier.
namespace tickgrid {
using grid::Scenario;
}  // namespace tickgrid
