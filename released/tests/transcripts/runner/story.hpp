// The commands of a transcript. README.md describes each.
#pragma once

#include <filesystem>

#include "steady_cluster.hpp"

namespace tickgrid::transcript {

class Story {
 public:
  /// Scenarios are named relative to `folder`.
  explicit Story(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Throws if the command is malformed, a check fails, or one of the simulator's checkers sees a promise broken.
  void obey(const std::string& command);
  /// Ends a step, which is a paragraph of commands.
  void end_step() { step_.clear(); }
  /// The step's lines so far that `show` selects, each only once however often it recurs.
  std::vector<std::string> shown() const;
  /// All of the step's lines so far, with their times and details.
  std::vector<std::string> all() const;
  /// Throws unless the story has checked something, and all that its cluster published equals the reference.
  void conclude() const;

 private:
  SteadyCluster& cluster();
  std::optional<Tick> t() const { return cluster_ ? cluster_->t : std::nullopt; }

  void start(const Words& arguments);
  void show(std::string_view what);
  void run(std::string_view how);
  /// Adds the cluster's new lines to the step. Returns whether one of them matches `awaited`.
  bool collect(const Pattern* awaited = nullptr);
  void name_tick(std::string_view sum);
  void expect(std::string_view what);
  void forbid(std::string_view what);
  Pattern checked(std::string_view text);

  bool obey_fault(std::string_view verb, std::string_view rest);
  bool obey_client(std::string_view verb, std::string_view rest);

  std::filesystem::path folder_;
  std::unique_ptr<SteadyCluster> cluster_;
  std::vector<Line> step_;
  std::optional<Pattern> shown_;
  std::vector<Pattern> forbidden_;
  /// The line that ended the last `run until`.
  std::optional<Line> reached_;
  u32 checks_ = 0;
  u32 inputs_ = 0;
};

}  // namespace tickgrid::transcript
