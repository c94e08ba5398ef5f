#include "scenario/weather_input.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <utf8cpp/utf8.h>

#include <boost/json.hpp>

#include "grid/pages/page_cache.hpp"
#include "os/python.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::scenario {
namespace {

/// A larger file is a raster that has been taken for text.
constexpr u64 kMostTextBytes = 16 * MiB;

bool holds_settings(const Path& file) { return file.extension() == ".toml"; }

std::string read_text(const Path& file) {
  if (std::error_code unknown; std::filesystem::file_size(file, unknown) > kMostTextBytes && !unknown)
    throw UserError(
        fmt::format("{}: is too large to be a text of weather; keep only the lines that are needed", file.string()));
  return os::read_required_file(file);
}

/// JSON holds only characters, but a model reads a scenario's file by its bytes, such as Windows' sign for degrees.
/// So a byte that is no part of a character becomes the character of its number.
std::string with_stray_bytes_kept(std::string_view text) {
  std::string kept;
  for (;;) {
    const auto length = std::size_t(utf8::find_invalid(text.begin(), text.end()) - text.begin());
    kept += text.substr(0, length);
    if (length == text.size()) return kept;
    utf8::append(u8(text[length]), std::back_inserter(kept));
    text.remove_prefix(length + 1);
  }
}

Document settings_of(std::span<const Path> files) {
  if (files.size() == 1 && holds_settings(files[0])) return Document::from_toml(files[0].string(), read_text(files[0]));
  boost::json::array paths;
  for (const Path& file : files) {
    if (holds_settings(file))
      throw UserError(fmt::format("{}: name it alone, and list the other files in it", file.string()));
    paths.emplace_back(file.string());
  }
  return Document::from_json("weather", boost::json::serialize(boost::json::object{{"files", std::move(paths)}}));
}

}  // namespace

std::string weather_input(const Scenario& scenario, std::span<const Path> files, Tick tick) {
  const Forecasting* const model = extras_of(*scenario.kernel).forecasting;
  if (model == nullptr) throw UserError(fmt::format("the model \"{}\" has no weather", scenario.model));
  const Document document = settings_of(files);
  const Path folder = holds_settings(files[0]) ? files[0].parent_path() : Path();
  const auto quote_file = [&](const Settings& path) {
    return boost::json::serialize(boost::json::string(with_stray_bytes_kept(read_text(folder / path.text()))));
  };
  // The output is not cached, since new weather comes often and is read once.
  const auto run = [&](const Import& import) {
    document.refuse_unread_keys();
    const os::UniqueFd output(::memfd_create("weather", MFD_CLOEXEC));
    os::Python python(import.program, import.arguments, folder / ".", output.get());
    fmt::print(stderr, "{}", python.finish(holds_settings(files[0]) ? files[0].string() + ": " : ""));
    return std::string(os::map_file(output).text());
  };
  grid::PageReader pages;
  pages.use(scenario.kernel->imported, nullptr);
  std::string input = model->input_for({document.root(), quote_file, run, pages}, tick);
  document.refuse_unread_keys();
  return input;
}

}  // namespace tickgrid::scenario
