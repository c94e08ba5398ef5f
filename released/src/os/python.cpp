#include "os/python.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <system_error>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

/// Linux allows one argument only 128 KiB.
UniqueFd file_holding(std::string_view program) {
  UniqueFd file(::memfd_create("program", MFD_CLOEXEC));
  if (::pwrite(file.get(), program.data(), program.size(), 0) != std::ssize(program))
    throw std::system_error(errno, std::system_category(), "cannot hand Python its program");
  return file;
}

/// glibc and OpenBLAS choose their code by the processor, and the last bits of their results differ with it. So they
/// are held to what every x86-64 has.
std::vector<std::string> environment_of_plainest_processor() {
  std::vector<std::string> variables{"GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX,-AVX2,-FMA,-FMA4",
                                     "OPENBLAS_CORETYPE=Prescott"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (!variable.starts_with("GLIBC_TUNABLES=") && !variable.starts_with("OPENBLAS_CORETYPE="))
      variables.emplace_back(variable);
  }
  return variables;
}

Invocation invocation_of(const UniqueFd& program, std::vector<std::string> arguments, const Path& folder) {
  const char* chosen = std::getenv("TICKGRID_PYTHON");
  const Path python = chosen != nullptr ? chosen : "/usr/bin/python3";
  if (::access(python.c_str(), X_OK) != 0) {
    throw UserError(
        fmt::format("this needs {}; run apt install python3-gdal, or set TICKGRID_PYTHON", python.string()));
  }
  const std::string loader =
      fmt::format("with open({}, 'rb') as _text: _text = _text.read()\nexec(_text)", kSharedDescriptor);
  // Isolated, so that no module is ever loaded from among the user's data.
  arguments.insert(arguments.begin(), {"-I", "-W", "ignore", "-c", loader});
  return {.program = python,
          .arguments = std::move(arguments),
          .environment = environment_of_plainest_processor(),
          .working_folder = folder,
          .shared = program.get()};
}

}  // namespace

Python::Python(std::string_view program, std::vector<std::string> arguments, const Path& folder, int channel)
    : printed_(::memfd_create("printed", MFD_CLOEXEC)),
      child_(invocation_of(file_holding(program), std::move(arguments), folder), printed_.get(), channel) {}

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
