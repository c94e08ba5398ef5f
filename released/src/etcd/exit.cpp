#include "etcd/exit.hpp"

#include <algorithm>
#include <array>

namespace tickgrid::etcd {
namespace {

/// How etcd gives up, and how Go does on a database whose pages lead astray.
constexpr std::array kFailures{R"("level":"fatal")", R"("level":"panic")", "panic: ", "unexpected fault address",
                               "stack overflow"};

/// The system's errors, as Go words them, and etcd's for a file that another process holds or a port that it
/// cannot open.
constexpr std::array kTroublesOfTheMachine{"no space left",
                                           "quota exceeded",
                                           "file too large",
                                           "read-only file system",
                                           "input/output error",
                                           "permission denied",
                                           "not permitted",
                                           "too many open files",
                                           "cannot allocate memory",
                                           "temporarily unavailable",
                                           "already in use",
                                           "cannot assign requested address",
                                           "no such host",
                                           "already locked",
                                           "tls: ",
                                           "listen tcp",
                                           "listen unix",
                                           "listener failed",
                                           "directory not empty"};

bool has_any(std::string_view line, const auto& phrases) {
  return std::ranges::any_of(phrases, [&](const char* phrase) { return line.find(phrase) != std::string_view::npos; });
}

}  // namespace

bool blames_its_data(std::string_view output) {
  while (!output.empty()) {
    const std::string_view line = output.substr(0, output.find('\n'));
    if (has_any(line, kFailures)) return !has_any(line, kTroublesOfTheMachine);
    output.remove_prefix(std::min(line.size() + 1, output.size()));
  }
  return false;
}

}  // namespace tickgrid::etcd
