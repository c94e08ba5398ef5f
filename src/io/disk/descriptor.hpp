#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>
#include <utility>

namespace tickgrid {

/// Passes on a system call's result, or throws its error.
template <class Result>
Result or_throw(Result result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

/// An open file or folder.
class Descriptor {
 public:
  Descriptor(const std::filesystem::path& path, int flags)
      : number_(or_throw(::open(path.c_str(), flags | O_CLOEXEC, 0600), "open")) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int number() const { return number_; }
  void sync() const { or_throw(::fsync(number_), "fsync"); }

 private:
  int number_;
};

}  // namespace tickgrid
