// The folder that `snapshot` writes. docs/formats.md describes it.
#pragma once

#include <boost/json/object.hpp>

#include "os/files.hpp"

namespace tickgrid::data {

class SnapshotWriter {
 public:
  /// Throws a UserError unless the folder is new or empty.
  explicit SnapshotWriter(const Path& folder);

  /// `name` is relative to the folder.
  void add(const std::string& name, std::string_view contents);
  /// Writes the index, with these facts and a checksum of each file. A folder without it is no snapshot.
  void finish(boost::json::object facts) const;

 private:
  Path folder_;
  boost::json::object files_;
};

}  // namespace tickgrid::data
