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

namespace tickgrid {

/// A scenario that has been read and found valid.
struct Scenario {
  std::string model;
  Tick ticks = 0;
  /// The scenario's own text, and the files that it names, by the paths that it uses for them.
  std::string text;
  std::map<std::string, std::string> files;
  /// The same for two scenarios exactly if their text, files and imported data are.
  u64 fingerprint = 0;
  /// The model with no live input yet. Each user steps a clone.
  std::shared_ptr<const Kernel> kernel;
  Acceptance acceptance = Acceptance::offered;
};

/// The contents of a file, by a path relative to the scenario; nothing if it cannot be read.
using FileReader = std::function<std::optional<std::string>(const std::string& path)>;

/// The output of an import, however it comes by it. `table` names the model's settings in a UserError.
using Importer = std::function<ImportFiles(const Import&, const std::string& table)>;

/// Shows the user a model's warning.
using Warner = std::function<void(const std::string& text)>;

/// Throws a UserError that names `source`, the key and the mend.
Scenario read_scenario(const std::string& source, std::string text, std::span<const ModelEntry> models,
                       const FileReader& read_file, const Importer& importer = {}, const Warner& warn = {},
                       Acceptance acceptance = Acceptance::offered);

/// Gives a model a live input. After a UserError the model may hold part of it, so try a doubtful input on a clone.
std::optional<IgnitionSite> add_input(Kernel& kernel, std::string_view json, Tick tick,
                                      Acceptance acceptance = Acceptance::accepted);

}  // namespace tickgrid
