// A change to a run's past inputs, and the run that follows from it.
#pragma once

#include "data/folder_source.hpp"
#include "http/amendment_box.hpp"

namespace tickgrid::data {

struct Amendment {
  /// Reads the request for this run. Throws a UserError, also for a number that may once have been another line's.
  static Amendment read(const http::AmendmentRequest& request, const protocol::Excerpt& run);

  u64 hash = 0;  ///< the request's
  /// Their keys tell them in a log that has grown since.
  std::vector<protocol::Input> dropped;
  /// Lines, as --inputs takes them, and what a refusal calls them.
  std::string added;
  std::string name_of_added;
};

/// What the run would be with the amendment: its inputs, and its last checkpoint that they leave as it is.
class AmendedRun final : public RunSource {
 public:
  /// Whether the added inputs are weighed as new ones are, which may take a replay.
  enum class Vetting : u8 { needed, done };

  /// Throws a UserError if the amendment is refused.
  AmendedRun(RunSource& run, const Amendment& amendment, Vetting vetting);

  const protocol::Superseded& superseded() const { return excerpt_.origin.value().superseded.back(); }

  const Scenario& scenario() const override { return run_.scenario(); }
  /// Its origin names its own run, which is how a branch knows that it supersedes that.
  protocol::Excerpt excerpt(Tick /*tick*/) override { return excerpt_; }
  Bytes chunk(const protocol::ChunkRef& ref) override { return run_.chunk(ref); }
  std::string records(Tick first, Tick last) override { return run_.records(first, last); }
  Gaps gaps() const override { return run_.gaps(); }

 private:
  RunSource& run_;
  protocol::Excerpt excerpt_;
};

/// Throws a UserError if the source may lack an input that was acknowledged.
void require_every_input(const RunSource& source);
/// The same, and also if they lack the newest catalogue. Call it before anything is read from them.
void require_whole_catalogue(const FolderSource& stores);

}  // namespace tickgrid::data
