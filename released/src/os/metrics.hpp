// Prometheus's text format.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/basics.hpp"

namespace tickgrid::os {

constexpr double in_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// Durations, in fixed buckets that are close together around a tick's budget.
class Histogram {
 public:
  static constexpr std::array kBoundsSeconds{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.125,
                                             0.15,  0.2,    0.3,   0.5,  1.0,   2.5,  10.0};

  void observe(Duration duration);

 private:
  friend class MetricsPage;

  std::array<u64, kBoundsSeconds.size() + 1> counts_{};
  Duration sum_{};
};

/// Samples of one name must be added one after another. `labels` is empty, or made of label()s joined by commas.
class MetricsPage {
 public:
  /// The name ends in "_total".
  void counter(std::string_view name, std::string_view help, double value, std::string_view labels = {});
  void gauge(std::string_view name, std::string_view help, double value, std::string_view labels = {});
  /// The name ends in "_seconds".
  void histogram(std::string_view name, std::string_view help, const Histogram& value, std::string_view labels = {});

  const std::string& text() const { return text_; }

 private:
  void describe(std::string_view name, std::string_view help, std::string_view type);
  void sample(std::string_view name, std::string_view suffix, std::string_view labels, double value);

  std::string text_;
  std::string described_;
};

/// name="value", escaped.
std::string label(std::string_view name, std::string_view value);

}  // namespace tickgrid::os
