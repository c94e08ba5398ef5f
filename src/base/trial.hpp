#pragma once
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
inline long knob(const char* name, long usual) { const char* v = getenv(name); return v ? atol(v) : usual; }
inline void mark(const char* what, long n) {
  static FILE* f = getenv("TG_STATS") ? fopen((std::string(getenv("TG_STATS")) + "/" + std::to_string(getpid())).c_str(), "w") : nullptr;
  if (f) fprintf(f, "%s %ld %ld\n", what, n, long(std::chrono::steady_clock::now().time_since_epoch().count() / 1000));
}
