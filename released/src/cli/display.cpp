#include "cli/display.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tickgrid::cli {
namespace {

constexpr std::size_t kBarWidth = 40;
constexpr std::size_t kChartWidth = 24;

constexpr std::string_view kBold = "1";
constexpr std::string_view kDim = "2";
constexpr std::string_view kRed = "1;31";
constexpr std::string_view kGreen = "1;32";
constexpr std::string_view kYellow = "1;33";

std::string paint(std::string_view style, std::string_view text) {
  static const bool plain = std::getenv("NO_COLOR") != nullptr;
  return plain ? std::string(text) : fmt::format("\x1b[{}m{}\x1b[0m", style, text);
}

std::string count_text(u64 count) {
  if (count < 10'000) return std::to_string(count);
  auto scaled = double(count) / 1000;
  const char* prefix = "kMGT";
  for (; scaled >= 999.5 && prefix[1] != '\0'; ++prefix) scaled /= 1000;
  return fmt::format("{:.3g}{}", scaled, *prefix);
}

std::string tick_text(Tick tick) { return tick == kNoTick ? "none" : std::to_string(tick); }

std::string state_text(const cluster::RunStatus& status) {
  return status.reason.empty() ? status.state : fmt::format("{} ({})", status.state, status.reason);
}

std::string protection_text(const cluster::RunStatus& status) {
  if (status.replicas == 1) return "1 replica";
  const u32 count = status.unprotected_shards;
  const std::string shards = count == 0 ? "no shard" : fmt::format("{} shard{}", count, count == 1 ? "" : "s");
  return fmt::format("{} replicas, {} unprotected", status.replicas, shards);
}

/// The part of the status whose change is printed at once, without waiting for the next periodic line.
std::string condition_text(const cluster::RunStatus& status) {
  return status.replicas == 1 ? state_text(status) : protection_text(status) + "  " + state_text(status);
}

std::string repeat(std::string_view text, std::size_t times) {
  std::string repeated;
  while (times-- > 0) repeated += text;
  return repeated;
}

/// Saved ticks are green, published ones yellow.
std::string progress_bar(const cluster::RunStatus& status) {
  const auto width_through = [&](Tick tick) {
    return std::min<std::size_t>(kBarWidth, (tick + 1) * kBarWidth / (status.last_tick + 1));
  };
  const std::size_t saved = width_through(status.saved_tick);
  const std::size_t published = std::max(saved, width_through(status.tick));
  return paint(kGreen, repeat("━", saved)) + paint(kYellow, repeat("━", published - saved)) +
         paint(kDim, repeat("─", kBarWidth - published));
}

std::string chart(const std::vector<double>& values) {
  static constexpr std::array kBars{"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  const double top = values.empty() ? 0 : std::ranges::max(values);
  std::string bars;
  for (const double value : values) bars += kBars.at(top > 0 ? std::lround(value / top * (kBars.size() - 1)) : 0);
  return bars;
}

/// With more workers than the chart has room for, each bar is the busiest of several.
std::vector<double> loads_ms(const std::vector<cluster::WorkerStatus>& workers) {
  std::vector<double> bars(std::min(workers.size(), kChartWidth));
  for (std::size_t i = 0; i < workers.size(); ++i) {
    double& bar = bars[i * bars.size() / workers.size()];
    bar = std::max(bar, workers[i].busy_ms);
  }
  return bars;
}

std::string panel_of(const cluster::RunStatus& status, const std::vector<double>& recent_tick_ms) {
  const bool well = status.state == "running" || status.state == "finished";
  const std::string_view colour = well ? kGreen : status.state == "halted" ? kRed : kYellow;
  const auto figure = [](std::string_view label, const std::string& value) {
    return fmt::format("  {}{}", paint(kDim, fmt::format("{:<11}", label)), paint(kBold, fmt::format("{:<10}", value)));
  };
  return fmt::format("\n  {} {}\n  {}  tick {} of {}\n{}{}  {}\n{}{}  {}\n{}{}  {}\n",
                     paint(colour, "● " + status.state), status.reason, progress_bar(status),
                     paint(kBold, tick_text(status.tick)), status.last_tick, figure("cells", count_text(status.cells)),
                     figure("tick time", fmt::format("{:.1f} ms", status.busy_ms)), chart(recent_tick_ms),
                     figure("workers", std::to_string(status.worker_count)),
                     figure("balance", fmt::format("{:.2f}x", status.balance)), chart(loads_ms(status.workers)),
                     figure("epoch", std::to_string(status.epoch)), figure("saved tick", tick_text(status.saved_tick)),
                     paint(status.unprotected_shards > 0 ? kYellow : kDim, protection_text(status)));
}

std::string loss_lines(const cluster::RunStatus& status) {
  std::string lines;
  if (status.missing_copies > 0) lines += fmt::format("missing     {} copies of chunks\n", status.missing_copies);
  if (status.given_up_tick != kNoTick) lines += fmt::format("given up    saved tick {}\n", status.given_up_tick);
  if (!status.snapshot_problem.empty()) lines += fmt::format("snapshot    has failed: {}\n", status.snapshot_problem);
  return lines;
}

std::string summary_line(const cluster::RunStatus& status) {
  return fmt::format(
      "tick {} of {}  cells {}  workers {}  tick time {:.1f} ms  balance {:.2f}x  epoch {}  saved {}  {}",
      tick_text(status.tick), tick_text(status.last_tick), count_text(status.cells), status.worker_count,
      status.busy_ms, status.balance, status.epoch, tick_text(status.saved_tick), condition_text(status));
}

std::string some_of(std::span<const std::string> items) {
  constexpr std::size_t kMostShown = 8;
  const std::string first = fmt::to_string(fmt::join(items.first(std::min(items.size(), kMostShown)), ", "));
  return items.size() > kMostShown ? fmt::format("{} and {} more", first, items.size() - kMostShown) : first;
}

std::string storage_lines(const cluster::RunStatus& status) {
  std::string lines;
  const auto add = [&](std::string_view label, const std::string& text) {
    lines += fmt::format("{:<12}{}\n", label, text);
  };
  const auto health = [&](u32 count, std::span<const std::string> ailing) -> std::string {
    if (!ailing.empty()) return some_of(ailing);
    return count > 0 && status.leader ? fmt::format("all {} are up", count) : "not known without a leader";
  };
  add("stores", health(status.store_count, status.ailing_stores));
  add("etcd", health(status.etcd_count, status.ailing_etcd_members));
  if (!status.awaited_machines.empty()) add("waiting for", some_of(status.awaited_machines));
  if (!status.origin_run.empty())
    add("origin", fmt::format("tick {} of run {}", tick_text(status.origin_tick), status.origin_run));
  if (!status.kept_ticks.empty()) add("kept ticks", fmt::to_string(fmt::join(status.kept_ticks, " ")));
  return lines;
}

}  // namespace

std::string status_table(const cluster::RunStatus& status) {
  std::string table = fmt::format(
      "state       {}\ntick        {} of {}\nsaved tick  {}\n{}epoch       {}\nleader      {}\ncells       {}\n"
      "tick time   {:.1f} ms\nbalance     {:.2f}x\nprotection  {}\n{}\n{:>7}  {:<20} {:>7} {:>9} {:>11} {:>7}\n",
      state_text(status), tick_text(status.tick), tick_text(status.last_tick), tick_text(status.saved_tick),
      loss_lines(status), status.epoch, status.leader ? fmt::format("coordinator {}", *status.leader) : "none",
      count_text(status.cells), status.busy_ms, status.balance, protection_text(status), storage_lines(status),
      "WORKER", "MACHINE", "CELLS", "BUSY MS", "MEMORY MiB", "SHARD");
  for (const cluster::WorkerStatus& worker : status.workers) {
    table += fmt::format("{:>7}  {:<20} {:>7} {:>9.1f} {:>11} {:>7}{}\n", worker.id, worker.machine,
                         count_text(worker.cells), worker.busy_ms, worker.memory_bytes / MiB,
                         worker.shard ? std::to_string(*worker.shard) : "spare", worker.leaving ? "  leaving" : "");
  }
  return table;
}

bool is_terminal(std::FILE* stream) {
  const char* term = std::getenv("TERM");
  return ::isatty(::fileno(stream)) != 0 && term != nullptr && std::string_view(term) != "dumb";
}

void Display::show(const cluster::RunStatus& status) {
  const std::lock_guard guard(mutex_);
  if (output_.is_behind()) return;
  const bool news = has_news(status);
  const bool new_tick = std::exchange(shown_tick_, status.tick) != status.tick;
  shown_state_ = condition_text(status);
  if (style_ == Style::panel) {
    if (new_tick) recent_tick_ms_.push_back(status.busy_ms);
    if (recent_tick_ms_.size() > kChartWidth) recent_tick_ms_.pop_front();
    std::string panel = panel_of(status, {recent_tick_ms_.begin(), recent_tick_ms_.end()});
    if (panel != panel_) draw(std::move(panel));
  } else if (style_ == Style::lines && news) {
    next_line_ = std::chrono::steady_clock::now() + line_every_;
    output_.print(STDOUT_FILENO, summary_line(status) + "\n");
  }
}

bool Display::has_news(const cluster::RunStatus& status) const {
  return shown_state_ != condition_text(status) ||
         (shown_tick_ != status.tick && std::chrono::steady_clock::now() >= next_line_);
}

void Display::notify(const std::string& text) {
  const std::lock_guard guard(mutex_);
  if (output_.is_full()) return;
  const std::string panel = panel_;
  draw("");
  output_.print(STDERR_FILENO, "tickgrid: " + text + "\n");
  draw(panel);
}

void Display::draw(std::string panel) {
  if (style_ != Style::panel) return;
  const auto old_lines = std::ranges::count(panel_, '\n');
  const std::string erase = old_lines > 0 ? fmt::format("\x1b[{}F\x1b[J", old_lines) : "";
  panel_ = std::move(panel);
  // Wrapping is off meanwhile, or a narrow terminal would have more lines to erase than were counted.
  output_.print(STDOUT_FILENO, fmt::format("{}\x1b[?7l{}\x1b[?7h", erase, panel_));
}

}  // namespace tickgrid::cli
