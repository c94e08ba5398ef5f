#include "http/forecasts/forecast_command.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <sstream>

#include "os/child.hpp"
#include "os/resources.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::http {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr std::chrono::minutes kMostTime{15};
constexpr u64 kMostResultBytes = 256 * MiB;
constexpr std::size_t kMostWarnings = 16;
constexpr std::string_view kBaselineBegins = "forecasting the baseline";

/// The rest is left to the run's own roles.
u32 threads_allowed() { return std::max<u32>(1, os::usable_cores() / 2); }
u64 memory_allowed_bytes() { return os::usable_memory_bytes() / 4; }

/// The writer of the rasters goes by GDAL's variable.
std::vector<std::string> environment_of_command() {
  std::vector<std::string> variables{fmt::format("GDAL_NUM_THREADS={}", threads_allowed())};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with("GDAL_NUM_THREADS=")) variables.emplace_back(*entry);
  }
  return variables;
}

os::Invocation invocation_for(const ForecastOrder& order, std::span<const std::string> location, const Path& folder) {
  std::vector<std::string> words{"forecast", fmt::format("--hours={}", order.hours),
                                 fmt::format("--threads={}", threads_allowed())};
  words.insert(words.end(), location.begin(), location.end());
  const auto add_path = [&](std::string_view option, const char* name) {
    words.push_back(fmt::format("--{}={}", option, (folder / name).string()));
  };
  const auto add_file = [&](std::string_view option, const char* name, const std::string& text) {
    if (text.empty()) return;
    os::replace_file(folder / name, text, os::Durability::transient);
    add_path(option, name);
  };
  if (order.members > 0) words.push_back(fmt::format("--members={}", order.members));
  add_file("places", "places.geojson", order.places);
  add_file("inputs", "inputs", order.inputs);
  add_path(order.inputs.empty() ? "out" : "baseline", "forecast");
  if (!order.inputs.empty()) add_path("out", "what-if");
  return {.program = program_invocation_name,
          .arguments = std::move(words),
          .environment = environment_of_command(),
          .is_this_program = true};
}

std::vector<std::string> lines_in(const os::UniqueFd& output, const Path& folder) {
  std::istringstream text(boost::replace_all_copy(std::string(os::map_file(output).text()), folder.string() + '/', ""));
  std::vector<std::string> lines;
  for (std::string line; std::getline(text, line) && !text.eof();) lines.push_back(std::move(line));
  return lines;
}

/// Those that were printed before the first forecast began concern both fires, as do those that each one printed.
std::vector<std::string> warnings_in(const std::vector<std::string>& lines, bool has_baseline) {
  const auto what_if = std::ranges::find_if(lines, [](const auto& line) { return line.starts_with("forecasting "); });
  const auto baseline = std::ranges::find(lines, kBaselineBegins);
  std::vector<std::string> warnings;
  for (auto line = lines.begin(); line != lines.end() && warnings.size() < kMostWarnings; ++line) {
    if (line->ends_with('%') || line->starts_with("forecasting ") || line->starts_with("wrote ")) continue;
    if (std::find(lines.begin(), line, *line) != line) continue;
    std::string& text = warnings.emplace_back(*line);
    if (!has_baseline || line < what_if || (line < baseline && std::find(baseline, lines.end(), text) != lines.end()))
      continue;
    constexpr std::string_view kLabel = "warning: ";
    text.insert(text.starts_with(kLabel) ? kLabel.size() : 0,
                line < baseline ? "with the what-if, " : "without the what-if, ");
  }
  return warnings;
}

/// A what-if comes first, and then its baseline. Each counts its own progress, as in "running 20 members: 40%".
ForecastReport report_of(const std::vector<std::string>& lines, bool has_baseline) {
  ForecastReport report;
  report.warnings = warnings_in(lines, has_baseline);
  u32 before = 0;
  for (const std::string& line : lines) {
    if (line == kBaselineBegins) {
      report.percent = before = 50;
    } else if (line.ends_with('%')) {
      if (!line.starts_with("forecasting") && !line.starts_with("running")) continue;
      report.percent = before + u32(std::strtoul(&line[line.rfind(' ') + 1], nullptr, 10)) / (has_baseline ? 2 : 1);
    }
  }
  return report;
}

/// With all its descendants, such as the Python that reads the places and the one that writes the rasters.
u64 resident_bytes_of(pid_t process) {
  u64 mapped_pages = 0;
  u64 resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> mapped_pages >> resident_pages;
  u64 bytes = resident_pages * ::getpagesize();
  std::error_code has_ended;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), has_ended);
  for (; thread != std::filesystem::directory_iterator(); thread.increment(has_ended)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child = 0; children >> child;) bytes += resident_bytes_of(child);
  }
  return bytes;
}

[[noreturn]] void give_up(const std::string& why) {
  throw std::runtime_error(why + "; ask for fewer hours or members, or run `tickgrid forecast` on another machine");
}

ForecastFiles results_in(const Path& folder) {
  ForecastFiles files;
  u64 bytes = 0;
  for (const char* const part : {"forecast", "what-if"}) {
    std::error_code absent;
    for (const auto& entry : std::filesystem::directory_iterator(folder / part, absent)) {
      Bytes& file = files[entry.path().lexically_relative(folder)] = os::map_file(os::open_to_read(entry));
      if (file.size() != entry.file_size()) throw std::runtime_error("its results cannot be read");
      bytes += file.size();
    }
  }
  if (bytes > kMostResultBytes) give_up(fmt::format("its results take over {} MiB", kMostResultBytes / MiB));
  return files;
}

}  // namespace

ForecastFiles run_forecast_command(const ForecastOrder& order, std::span<const std::string> location,
                                   const std::stop_token& stop, const std::function<void(ForecastReport)>& tell) {
  const os::ScratchFolder scratch(os::ScratchFolder::Signals::left_alone);
  const os::UniqueFd output(::memfd_create("printed", MFD_CLOEXEC));
  ::fcntl(output.get(), F_SETFL, O_APPEND);  // Reading it moves the offset, which the child shares.
  const os::Child child(invocation_for(order, location, scratch.path()), output.get(), output.get());
  // If the machine runs out of memory all the same, the kernel ends this first.
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", child.pid())) << 1000;

  const Instant deadline = std::chrono::steady_clock::now() + kMostTime;
  const u64 most_bytes = memory_allowed_bytes();
  for (;;) {
    const std::optional<os::Exit> exit = child.wait(kLookEvery);
    const std::vector<std::string> lines = lines_in(output, scratch.path());
    if (exit && exit->status != 0)
      throw std::runtime_error(exit->status && !lines.empty() ? lines.back() : "the command " + exit->description);
    tell(report_of(lines, !order.inputs.empty()));
    if (exit) return results_in(scratch.path());
    if (stop.stop_requested()) throw std::runtime_error("it was cancelled");
    if (std::chrono::steady_clock::now() > deadline) give_up(fmt::format("it took over {} minutes", kMostTime.count()));
    if (resident_bytes_of(child.pid()) > most_bytes) give_up("it needs over a quarter of the machine's memory");
  }
}

}  // namespace tickgrid::http
