// The library that library_model.cpp is linked with. The tests put libraries of their own in its place.
#include <cstdint>

extern "C" std::uint32_t warm(std::uint32_t heat) { return heat + 1; }
