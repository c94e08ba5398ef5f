#include <thread>

#include "cli/commands.hpp"
#include "cluster/local_cluster.hpp"

namespace tickgrid::cli {

int run(const ScaleArguments& scale) {
  const cluster::RunFolder folder{scale.dir};
  folder.require_running();
  os::replace_file(folder.scale_request(), std::to_string(scale.workers), os::Durability::transient);
  while (std::filesystem::exists(folder.scale_request()) || std::filesystem::exists(folder.taken_scale_request())) {
    folder.require_running();
    std::this_thread::sleep_for(10ms);
  }
  if (std::filesystem::is_symlink(folder.scale_refusal()))
    throw std::runtime_error(std::filesystem::read_symlink(folder.scale_refusal()).string());
  return 0;
}

}  // namespace tickgrid::cli
