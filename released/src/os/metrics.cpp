#include "os/metrics.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickgrid::os {

void Histogram::observe(Duration duration) {
  ++counts_[std::ranges::lower_bound(kBoundsSeconds, in_seconds(duration)) - kBoundsSeconds.begin()];
  sum_ += duration;
}

void MetricsPage::counter(std::string_view name, std::string_view help, double value, std::string_view labels) {
  describe(name, help, "counter");
  sample(name, "", labels, value);
}

void MetricsPage::gauge(std::string_view name, std::string_view help, double value, std::string_view labels) {
  describe(name, help, "gauge");
  sample(name, "", labels, value);
}

void MetricsPage::histogram(std::string_view name, std::string_view help, const Histogram& value,
                            std::string_view labels) {
  describe(name, help, "histogram");
  u64 count = 0;
  for (std::size_t i = 0; i < value.counts_.size(); ++i) {
    count += value.counts_[i];
    const std::string bound = i < value.kBoundsSeconds.size() ? fmt::to_string(value.kBoundsSeconds[i]) : "+Inf";
    sample(name, "_bucket", fmt::format("{}{}{}", labels, labels.empty() ? "" : ",", label("le", bound)),
           static_cast<double>(count));
  }
  sample(name, "_sum", labels, in_seconds(value.sum_));
  sample(name, "_count", labels, static_cast<double>(count));
}

void MetricsPage::describe(std::string_view name, std::string_view help, std::string_view type) {
  if (name == described_) return;
  described_ = name;
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

void MetricsPage::sample(std::string_view name, std::string_view suffix, std::string_view labels, double value) {
  text_ += labels.empty() ? fmt::format("{}{} {}\n", name, suffix, value)
                          : fmt::format("{}{}{{{}}} {}\n", name, suffix, labels, value);
}

std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char c : value) {
    if (c == '\\' || c == '"' || c == '\n') text += '\\';
    text += c == '\n' ? 'n' : c;
  }
  return text + '"';
}

}  // namespace tickgrid::os
