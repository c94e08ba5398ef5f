// How a machine's roles tell their `node` that the run is over. The word waits there if the node is not listening.
#pragma once

#include "os/files.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::cluster {

/// The run goes on unless the file says otherwise. The term is not kept.
protocol::Ending read_ending(const Path& file);

/// For a node that has just looked at the run's status. While it `knows` from there that the run goes on, its roles do
/// not ask the leader. They begin again within seconds if it stops saying so, as when it is frozen.
void excuse_from_asking(const Path& file, bool knows);
bool is_excused_from_asking(const Path& file);

/// Call before the roles start.
void forget_ending(const Path& file);

/// From now on the roles leave the marks that the next two read.
void watch_questions(const Path& file);
bool do_roles_ask(const Path& file);
/// Whether any has just answered the roles, even one that does not lead.
bool does_coordinator_answer(const Path& file);
/// Nothing while the machine's roles are excused.
std::optional<protocol::AskEnding> ending_question(const Path& file, std::span<const Path> begun_marks);

/// Keeps the file up to date with the latest leader's word, and writes only when that changes.
class EndingWriter {
 public:
  explicit EndingWriter(Path file, bool tells_of_beginning = false)
      : file_(std::move(file)), tells_of_beginning_(tells_of_beginning), written_(read_ending(file_)) {}

  void operator()(protocol::Ending ending);

 private:
  Path file_;
  /// For a node that polls no gateway.
  bool tells_of_beginning_;
  protocol::Ending written_;
  protocol::Term term_{};
};

}  // namespace tickgrid::cluster
