// Runs a model's import, and keeps its output for next time.
#pragma once

#include "grid/paged_file.hpp"
#include "os/files.hpp"

namespace tickgrid::scenario {

/// The files `stem`.index and `stem`.pages, of which only the first need exist. The pages are mapped, not read.
std::optional<grid::ImportFiles> find_import(const Path& stem);
void keep_import(const grid::ImportFiles& files, const Path& stem);

/// Whether the user's cache shows that some importer made these of the import's sources, as those are now.
bool was_imported_from(const grid::ImportFiles& files, const Import& import, const Path& folder);

/// Whether to print an importer's notes and a model's warnings.
enum class Notes : u8 { show, skip };

/// Returns the output from the user's cache (~/.cache/tickgrid), unless the program, its arguments or its sources have
/// changed. `table` names the model's settings in a UserError.
grid::ImportFiles run_import(const Import& import, const Path& folder, const std::string& table, Notes notes);

}  // namespace tickgrid::scenario
