// How an amended run takes the place of the old one in the folder of an `up`. One rename decides: before it nothing of
// the old run has been touched, and after it the rest is done again until it is done. See journal/amend.md.
#pragma once

#include "os/files.hpp"
#include "protocol/log/log.hpp"

namespace tickgrid::cluster {

struct RunFolder;

/// Throws a UserError for what would keep the folder from taking an amendment. The run may be going on.
void prepare_for_amendment(const RunFolder& run);

/// Its owner holds the folder's lock, and has ended the run's coordinators and stores.
class AmendmentDraft {
 public:
  explicit AmendmentDraft(Path run_folder);
  AmendmentDraft(const AmendmentDraft&) = delete;
  AmendmentDraft& operator=(const AmendmentDraft&) = delete;
  ~AmendmentDraft();

  /// These must both be filled durably. One becomes the folder's beginning-copy.
  Path beginning() const;
  Path snapshot_of(std::string_view superseded_run) const;

  /// From now on the folder's run is the amended one. If it throws, that may be so or not.
  void commit() const;

 private:
  Path run_folder_;
};

/// If one has been committed, empties the old run's data folders, and moves the draft's parts into their places.
void finish_amendment(const RunFolder& run);

/// Throws a UserError if the folder is between two runs, so that its data folders are of neither.
void refuse_unfinished_amendment(const Path& run_folder);

/// Throws a UserError if the amended run has yet to begin, since no ticks of its own could be compared then.
void refuse_amendment_of_other_build(const Path& run_folder);

/// The runs that the folder's run has superseded, even if it has yet to begin.
std::vector<protocol::Superseded> superseded_in(const Path& run_folder);

}  // namespace tickgrid::cluster
