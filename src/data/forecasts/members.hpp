// How the members of an ensemble differ.
#pragma once

#include "data/forecasts/draw.hpp"
#include "data/forecasts/future.hpp"

namespace tickgrid::data {

/// A Latin hypercube, so that even a few members cover each range evenly. Any thread may use it.
class Members {
 public:
  /// Throws a UserError if the model cannot be varied so. The future must outlive it.
  Members(const Future& future, const Draw& draw, bool with_smoke, scenario::Models models);

  /// The numbers of a part's members. Those that are likely to take longest come first, and each part has its share.
  std::vector<u32> of(Part part) const;
  Scenario scenario_of(u32 member) const;
  /// Throws a UserError if the model refuses that member's settings, or the inputs under them.
  void vet(u32 member) const;

  /// The first columns of members.csv.
  std::string headings() const;
  std::string cells_of(u32 member) const;

 private:
  /// One setting, and its value in each member.
  struct Column {
    std::string key;  ///< below the model's table
    std::string heading;
    std::vector<double> values;
    bool is_whole = false;
  };

  void add_range(std::string_view range, std::vector<double> strata);
  std::string text_of(u32 member) const;
  std::string name_of(u32 member) const;

  const Future& future_;
  scenario::Models models_;
  /// Whether the model takes a table `variation`, and whether that has the weather's errors.
  bool is_varying_;
  bool has_weather_;
  bool with_smoke_;
  std::vector<u32> seeds_;
  std::vector<Column> columns_;
  std::vector<double> costs_;
  std::set<std::string> waived_;
};

}  // namespace tickgrid::data
