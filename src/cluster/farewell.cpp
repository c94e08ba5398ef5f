#include "cluster/farewell.hpp"

#include <unistd.h>

#include "cluster/folders/ending_file.hpp"

namespace tickgrid::cluster {

Farewell::Farewell(const Path& cluster_folder, Tick last_tick)
    : file_(cluster_folder / "ended"),
      last_tick_(last_tick),
      is_stale_(::unlink(file_.c_str()) != 0 && ::access(file_.c_str(), F_OK) == 0) {}

protocol::Ending Farewell::read() const {
  const protocol::Ending ending = is_stale_ ? protocol::Ending{} : read_ending(file_);
  // The machine that wrote it may be the last of a launch with fewer ticks.
  const bool is_of_shorter_run = ending.kind == protocol::Ending::Kind::finished && ending.saved_tick < last_tick_;
  return is_of_shorter_run ? protocol::Ending{} : ending;
}

void Farewell::write(const protocol::Ending& ending) const {
  if (::access(file_.parent_path().c_str(), W_OK) != 0) return;
  EndingWriter writer(file_);
  writer(ending);
}

}  // namespace tickgrid::cluster
