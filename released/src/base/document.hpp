#pragma once

#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "tickgrid/settings.hpp"

namespace tickgrid {

/// Whether a run has taken a scenario or an input already, perhaps under an earlier build's rules.
enum class Acceptance : std::uint8_t { offered, accepted };

/// A parsed TOML or JSON text, read through Settings. `source` names it in every UserError.
class Document {
 public:
  static Document from_toml(std::string source, std::string_view text);
  /// `wrappers` is for a text that holds another, which may itself nest as deep as any: how many levels it adds.
  static Document from_json(const std::string& source, std::string_view text, std::size_t wrappers = 0);

  Settings root(Acceptance acceptance = Acceptance::offered) const;
  /// The refusals that it was spared by having been accepted, each with its key.
  const std::set<std::string>& waived() const;

  /// Throws a UserError for the first key that nobody has looked up, which is usually a misspelling.
  void refuse_unread_keys() const;

  struct Tree;

 private:
  explicit Document(std::shared_ptr<Tree> tree) : tree_(std::move(tree)) {}

  std::shared_ptr<Tree> tree_;
};

}  // namespace tickgrid
