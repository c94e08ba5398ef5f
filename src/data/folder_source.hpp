#pragma once

#include "data/run_source.hpp"
#include "data/store_remains.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {

/// Reads a run from its stores' folders, and changes nothing in them. Making one throws a UserError if they may be
/// those of a branch that has yet to store what it starts from.
class FolderSource final : public RunSource {
 public:
  /// What the log says, or what the stores keep of it.
  struct Catalogue {
    protocol::Excerpt run;
    std::vector<protocol::Manifest> checkpoints;
    std::vector<protocol::ArchiveRef> archives;
    /// Those that follow the archives.
    std::vector<protocol::Entry> entries;
    Gaps gaps;
    /// They are among `checkpoints` too.
    std::vector<protocol::Manifest> kept;
    /// The last tick that may have been published, if the log says so.
    Tick runnable_tick = kNoTick;
  };

  /// The folder of an `up`, with its etcd.
  static std::unique_ptr<FolderSource> of_run(const Path& dir, scenario::Models models);
  /// Stores' folders alone. `scenario` is needed only if they have no copy of it.
  static std::unique_ptr<FolderSource> of_stores(StoreRemains remains, const Path& scenario, scenario::Models models);

  /// `scratch` is for files that must last as long as this does.
  FolderSource(Scenario scenario, Catalogue catalogue, std::multimap<protocol::ChunkKey, Path> files,
               std::unique_ptr<os::ScratchFolder> scratch = nullptr);

  /// For stores that have ended since a gateway or etcd gave this, in case their folders have all gone back.
  void add_from_log(const protocol::Excerpt& run);

  const Scenario& scenario() const override { return scenario_; }
  /// Passes over checkpoints that are not whole.
  protocol::Excerpt excerpt(Tick tick) override;
  Bytes chunk(const protocol::ChunkRef& ref) override;
  std::string records(Tick first, Tick last) override;
  std::vector<protocol::Manifest> kept_checkpoints() override { return catalogue_.kept; }
  Gaps gaps() const override { return catalogue_.gaps; }
  Tick present() override;

 private:
  /// Returns what to tell the operator if some have no sound copy.
  std::string open(std::string_view what, std::span<const protocol::ChunkRef> chunks);

  std::unique_ptr<os::ScratchFolder> scratch_;
  Scenario scenario_;
  Catalogue catalogue_;
  std::multimap<protocol::ChunkKey, Path> files_;
  /// Sound copies. They stay open, because a live run soon deletes a checkpoint.
  std::map<protocol::ChunkKey, os::UniqueFd> opened_;
};

}  // namespace tickgrid::data
