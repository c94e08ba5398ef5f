#include "scenario/reading.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"

namespace tickgrid::scenario {

std::string name_importer(const Import& import) { return fmt::format("{:016x}\n", hash_text(import.program)); }

Reading::Reading(const Import& import, const Path& folder, const std::function<grid::ImportFiles()>& run) {
  u64 hash = 0;
  try {
    files_ = run();
    hash = hash_text(files_.index);
  } catch (const UserError&) {
    refusal_ = std::current_exception();
    for (const std::string& argument : import.arguments) {
      const Path source = std::filesystem::absolute(folder / ".") / argument.substr(argument.find('=') + 1);
      std::error_code absent;
      if (source.has_filename() && std::filesystem::exists(source, absent))
        hash = hash_pair(hash, hash_text(os::map_file(os::open_to_read(source)).text()));
    }
  }
  name_ = fmt::format("{}{:016x}\n", name_importer(import), hash);
}

grid::ImportFiles Reading::files() const {
  if (refusal_) std::rethrow_exception(refusal_);
  return files_;
}

}  // namespace tickgrid::scenario
