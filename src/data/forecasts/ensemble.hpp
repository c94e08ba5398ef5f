// What all members of an ensemble have in common, and the files that sum them up.
#pragma once

#include <boost/json/object.hpp>

#include "data/forecasts/outcome.hpp"

namespace tickgrid::data {

/// With the members' outcomes it gives the results. No model is needed for that, so `merge` takes any model's parts.
struct Ensemble {
  /// Texts that say what is computed, by names that a user knows. Parts belong together if all are equal.
  boost::json::object settings;
  u32 members = 0;
  Tick tick = 0;
  /// For a RasterWriter. Empty if there are no measures.
  std::string model;
  std::vector<Measure::Kind> measures;
  u32 places = 0;
  /// Of members.csv.
  std::string headings;
  /// The texts of more files, by their names.
  boost::json::object tables;

  /// `model` is as GET /v1/model gives it.
  void describe(std::string_view model, const Schema& schema, std::span<const Measure> measures, const Places& places);

  std::string to_json() const;
  static Ensemble from_json(std::string_view text);
  Outcome::Label label_of(u32 member, u64 fingerprint) const { return {fingerprint, member, u32(measures.size())}; }

  /// Throws the UserError that write() would, once every member had run.
  void require_room(const Path& folder) const;
  /// The outcomes are in the order of their members. The bytes do not depend on `threads`.
  void write(std::span<const Outcome> outcomes, const Path& folder, u32 threads) const;
};

/// A place's share of the members that reach it. If these are times, the arrivals follow that so many reach.
boost::json::array odds_of(std::vector<float> firsts, Measure::Kind kind);

}  // namespace tickgrid::data
