// How a model reads its part of a scenario, and its live inputs.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "tickgrid/geometry.hpp"

namespace tickgrid {

/// A mistake in something that a user supplied. The message names the file, the key and the mend.
class UserError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One value in a scenario or a live input, which knows where it came from. Every accessor throws a UserError if the
/// value is not what was asked for. A key that the model never looks up is refused as unknown.
class Settings {
 public:
  struct Node;
  explicit Settings(std::shared_ptr<const Node> node) : node_(std::move(node)) {}

  Settings operator[](std::string_view key) const;
  std::optional<Settings> find(std::string_view key) const;
  std::vector<Settings> list() const;
  /// Those of a table, in the order in which they are written.
  std::vector<std::string> keys() const;

  std::int64_t integer(std::int64_t least, std::int64_t most) const;
  double number(double least, double most) const;
  bool flag() const;
  std::string text() const;

  bool is_number() const;
  bool is_flag() const;
  bool is_text() const;
  bool is_list() const;
  bool is_table() const;

  /// Accepts this value and all below it unread, as for the properties of somebody else's format.
  void ignore() const;

  /// Throws "FILE: KEY: `mend`".
  [[noreturn]] void refuse(std::string_view mend) const;
  /// The same, unless a run has accepted this scenario or input already. Use it for each rule that you add once a
  /// model has users, so that their runs still open.
  void refuse_if_new(std::string_view mend) const;

 private:
  std::shared_ptr<const Node> node_;
};

struct Import;
struct Imported;
class Pages;

/// Of the runs that this release begins. It rises when a default of a bundled model's inputs changes.
inline constexpr int kEdition = 2;

/// What a model is constructed from.
struct Setup {
  std::uint32_t seed = 0;
  Tick ticks = 0;
  /// The scenario's table that is named after the model.
  Settings settings;
  /// The contents of the file that a setting names, relative to the scenario. The file becomes part of the run's
  /// identity and is copied with the scenario. Callable only during construction.
  std::function<std::string(const Settings& path)> read_file;
  /// For files that are too large for that, or need other software: see pages.hpp. Callable once, during construction.
  std::function<Imported(const Import&)> import;
  /// Tells the user of something in the scenario that is valid, but probably not meant. It is empty where no user is
  /// listening, as on a worker. Callable only during construction.
  std::function<void(const std::string& text)> warn = {};
  /// Given with `warn`, and only to find what to warn of: all the imported pages, once import() has returned.
  const Pages* pages_for_warnings = nullptr;
  /// That of the release which began the run, or the run that it branches from. Its logged inputs have that one's
  /// defaults.
  int edition = kEdition;
};

}  // namespace tickgrid
