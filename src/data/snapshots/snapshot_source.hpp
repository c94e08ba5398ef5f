#pragma once

#include <boost/json/object.hpp>

#include "data/run_source.hpp"

namespace tickgrid::data {

/// Returns the index. Throws a UserError that names a file which is missing or damaged.
boost::json::object check_snapshot_files(const Path& folder);

class SnapshotSource final : public RunSource {
 public:
  /// Checks every file, and throws a UserError that names the first that is missing or damaged.
  SnapshotSource(const Path& folder, scenario::Models models);

  /// Throws a UserError if `snapshot` could not vouch for it.
  void require_complete() const;
  Path chunks_folder() const;

  const Scenario& scenario() const override { return scenario_; }
  protocol::Excerpt excerpt(Tick tick) override;
  Bytes chunk(const protocol::ChunkRef& ref) override;
  std::string records(Tick first, Tick last) override;
  std::vector<protocol::Manifest> kept_checkpoints() override;
  Gaps gaps() const override;
  Tick present() override;

 private:
  /// With its links resolved, since `latest` may move on meanwhile.
  Path folder_;
  boost::json::object index_;
  Scenario scenario_;
};

}  // namespace tickgrid::data
