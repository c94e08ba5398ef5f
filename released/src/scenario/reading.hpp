#pragma once

#include <exception>
#include <functional>

#include "scenario/import.hpp"

namespace tickgrid::scenario {

std::string name_importer(const Import& import);

/// What this build's importer makes of the files of a run that another importer began: other data, perhaps, or a
/// refusal. It stands for the run's data if the files are known to be unchanged. The run then keeps the reading's name,
/// and so notices any later change.
class Reading {
 public:
  Reading(const Import& import, const Path& folder, const std::function<grid::ImportFiles()>& run);

  /// Throws the refusal, if it was one.
  grid::ImportFiles files() const;
  bool equals(const grid::ImportFiles& other) const { return !refusal_ && files_.index == other.index; }
  const std::string& name() const { return name_; }

 private:
  grid::ImportFiles files_;
  std::exception_ptr refusal_;
  std::string name_;
};

}  // namespace tickgrid::scenario
