#pragma once

#include <string_view>

namespace tickgrid::etcd {

/// Whether an etcd that wrote this, and then exited, says that it failed on its data. One that was killed, that could
/// not write, or that names something that its machine lacks, does not.
bool blames_its_data(std::string_view output);

}  // namespace tickgrid::etcd
