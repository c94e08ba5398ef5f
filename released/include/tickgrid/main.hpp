#pragma once

#include <vector>

#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// The whole tickgrid command line, for a program that offers these models:
///
///   int main(int argc, char** argv) { return tickgrid::main(argc, argv, {tickgrid::model<MyModel>()}); }
int main(int argc, char** argv, const std::vector<ModelEntry>& models);

}  // namespace tickgrid
