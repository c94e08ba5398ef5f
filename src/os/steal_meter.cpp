#include "os/steal_meter.hpp"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <utility>

namespace tickgrid::os {
namespace {

constexpr Duration kReadEvery = 1s;
constexpr Duration kMemory = 10s;
/// With fewer than this, one stall would decide.
constexpr double kLeastBusyJiffies = 20;

}  // namespace

double StealMeter::ratio() {
  const Instant now = std::chrono::steady_clock::now();
  if (read_at_ && now < *read_at_ + kReadEvery) return ratio_;
  std::string line;
  std::getline(std::ifstream("/proc/stat"), line);
  return ratio(now, line);
}

double StealMeter::ratio(Instant now, std::string_view stat) {
  std::istringstream words{std::string(stat)};
  std::string name;
  double user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0, stolen = 0;
  words >> name >> user >> nice >> system >> idle >> iowait >> irq >> softirq >> stolen;
  const Jiffies before = std::exchange(total_, {user + nice + system + irq + softirq, stolen});
  if (const std::optional<Instant> then = std::exchange(read_at_, now); then && before.busy > 0) {
    const double kept = std::exp(-in_ms(now - *then) / in_ms(kMemory));
    recent_ = {kept * recent_.busy + std::max(total_.busy - before.busy, 0.0),
               kept * recent_.stolen + std::max(total_.stolen - before.stolen, 0.0)};
  }
  return ratio_ = recent_.busy < kLeastBusyJiffies ? 0 : recent_.stolen / recent_.busy;
}

}  // namespace tickgrid::os
