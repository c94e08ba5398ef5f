#include "tickgrid/main.hpp"

#include "bundled.hpp"

int main(int argc, char** argv) { return tickgrid::main(argc, argv, tickgrid::models::bundled()); }
