#include "os/python.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

Invocation invocation_of(std::string_view program, std::vector<std::string> arguments, const Path& folder) {
  const char* chosen = std::getenv("TICKGRID_PYTHON");
  const Path python = chosen != nullptr ? chosen : "/usr/bin/python3";
  if (::access(python.c_str(), X_OK) != 0) {
    throw UserError(
        fmt::format("this needs {}; run apt install python3-gdal, or set TICKGRID_PYTHON", python.string()));
  }
  // Isolated, so that no module is ever loaded from among the user's data.
  arguments.insert(arguments.begin(), {"-I", "-W", "ignore", "-c", std::string(program)});
  return {.program = python, .arguments = std::move(arguments), .working_folder = folder};
}

}  // namespace

Python::Python(std::string_view program, std::vector<std::string> arguments, const Path& folder, int channel)
    : printed_(::memfd_create("printed", MFD_CLOEXEC)),
      child_(invocation_of(program, std::move(arguments), folder), printed_.get(), channel) {}

std::string Python::finish(const std::string& prefix) {
  std::optional<Exit> exit;
  while (!exit) exit = child_.wait(std::chrono::minutes(1));
  std::string printed(map_file(printed_).text());
  if (exit->status == 0) return printed;
  if (printed.ends_with('\n')) printed.pop_back();
  if (exit->status == 2) throw UserError(prefix + printed.substr(printed.rfind('\n') + 1));
  throw UserError(fmt::format("Python {}:\n{}", exit->description, printed));
}

}  // namespace tickgrid::os
