#include "grid/scenario.hpp"

#include <fmt/format.h>

#include <limits>
#include <utility>

#include "base/document.hpp"
#include "base/hash.hpp"
#include "grid/page_cache.hpp"

namespace tickgrid::grid {
namespace {

const ModelEntry& find_model(const Settings& name, std::span<const ModelEntry> models) {
  std::vector<std::string_view> names;
  for (const ModelEntry& model : models) {
    if (model.name == name.text()) return model;
    names.push_back(model.name);
  }
  name.refuse(fmt::format("this program has no model \"{}\"; use one of: {}", name.text(), fmt::join(names, ", ")));
}

}  // namespace

u64 fingerprint_of(const Scenario& scenario) {
  u64 fingerprint = hash_text(scenario.text);
  for (const auto& [path, contents] : scenario.files) fingerprint = hash_pair(fingerprint, hash_text(contents));
  const auto& imported = scenario.kernel->imported;
  return imported ? hash_pair(fingerprint, hash_text(imported->files().index)) : fingerprint;
}

Scenario read_scenario(const std::string& source, std::string text, std::span<const ModelEntry> models,
                       const FileReader& read_file, const Importer& importer, const Warner& warn, Acceptance acceptance,
                       std::optional<Tick> ticks) {
  const Document document = Document::from_toml(source, text);
  const Settings root = document.root(acceptance);
  const ModelEntry& model = find_model(root["model"], models);
  Scenario scenario{.model = std::string(model.name),
                    .ticks = root["ticks"].integer(1, std::numeric_limits<std::int32_t>::max()),
                    .text = std::move(text),
                    .acceptance = acceptance};
  if (ticks) scenario.added_ticks = *ticks - std::exchange(scenario.ticks, *ticks);
  const auto read_and_keep = [&](const Settings& path) {
    const auto contents = read_file(path.text());
    if (!contents) path.refuse(fmt::format("cannot read \"{}\"; paths are relative to the scenario", path.text()));
    return scenario.files[path.text()] = *contents;
  };
  std::shared_ptr<const PagedFile> imported;
  PageReader pages;
  const auto import_and_keep = [&](const Import& import) {
    ensure(importer && !imported, "a model imports twice, or where that is not offered");
    auto file = std::make_shared<PagedFile>(importer(import, fmt::format("{}: {}", source, model.name)));
    // Nothing is kept of an import that is refused, so the model may try another.
    Imported result{Document::from_json(source, file->facts()).root(acceptance), std::string(file->attachment())};
    imported = std::move(file);
    pages.use(imported, nullptr);
    return result;
  };
  std::unique_ptr<Kernel> kernel = model.create({.seed = u32(root["seed"].integer(0, std::numeric_limits<u32>::max())),
                                                 .ticks = scenario.ticks,
                                                 .settings = root[model.name],
                                                 .read_file = read_and_keep,
                                                 .import = import_and_keep,
                                                 .warn = warn,
                                                 .pages_for_warnings = warn ? &pages : nullptr});
  kernel->imported = imported;
  scenario.kernel = std::move(kernel);
  document.refuse_unread_keys();
  scenario.waived = document.waived();
  scenario.fingerprint = fingerprint_of(scenario);
  return scenario;
}

std::optional<IgnitionSite> add_input(Kernel& kernel, std::string_view json, Tick tick, Acceptance acceptance) {
  const Document document = Document::from_json("input", json);
  const std::optional<IgnitionSite> site = kernel.add_input(document.root(acceptance), tick);
  document.refuse_unread_keys();
  return site;
}

}  // namespace tickgrid::grid
