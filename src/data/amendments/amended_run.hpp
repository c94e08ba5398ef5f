// The run that follows from an amendment. Every way to amend makes it here, so all inherit the same.
#pragma once

#include "cluster/folders/workers_note.hpp"
#include "data/amendments/amendment.hpp"
#include "data/amendments/inherited_past.hpp"
#include "data/folder_source.hpp"

namespace tickgrid::data {

/// Gives each added input the trial of a live one, in a process that may crash, and weighs it against the `workers` if
/// they are known. That may take a replay. Throws a UserError if the amendment is refused.
void vet(RunSource& run, const Amendment& amendment, std::optional<cluster::WorkersNote> workers);

/// What the run would be with an amendment that has passed vet(): its inputs, its last checkpoint that they leave as
/// it is, and all else that its clients may have been told.
class AmendedRun final : public RunSource {
 public:
  /// The earlier checkpoints give way if the disk that it is written to has too few `free_bytes`.
  AmendedRun(RunSource& run, const Amendment& amendment, u64 free_bytes);

  const protocol::Superseded& superseded() const { return excerpt_.origin.value().superseded.back(); }

  const Scenario& scenario() const override { return run_.scenario(); }
  /// Its origin names its own run, which is how a branch knows that it supersedes that.
  protocol::Excerpt excerpt(Tick /*tick*/) override { return excerpt_; }
  Bytes chunk(const protocol::ChunkRef& ref) override;
  std::string records(Tick first, Tick last) override { return run_.records(first, last); }
  Gaps gaps() const override { return run_.gaps(); }

 private:
  RunSource& run_;
  protocol::Excerpt excerpt_;
  InheritedPast inherited_;
};

/// Throws a UserError if the source may lack an input that was acknowledged.
void require_every_input(const RunSource& source);
/// The same, and also if they lack the newest catalogue. Call it before anything is read from them.
void require_whole_catalogue(const FolderSource& stores);

}  // namespace tickgrid::data
