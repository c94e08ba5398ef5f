#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "tickgrid/settings.hpp"

namespace tickgrid {

/// A parsed TOML or JSON text, read through Settings. `source` names it in every UserError.
class Document {
 public:
  static Document from_toml(std::string source, std::string_view text);
  static Document from_json(std::string source, std::string_view text);

  Settings root() const;

  /// Throws a UserError for the first key that nobody has looked up, which is usually a misspelling.
  void refuse_unread_keys() const;
  /// All that has been passed to Settings::warn(), each with its source and key.
  const std::vector<std::string>& warnings() const;

  struct Tree;

 private:
  explicit Document(std::shared_ptr<Tree> tree) : tree_(std::move(tree)) {}

  std::shared_ptr<Tree> tree_;
};

}  // namespace tickgrid
