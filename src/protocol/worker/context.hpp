#pragma once

#include "protocol/metronome.hpp"
#include "protocol/roles.hpp"

namespace tickgrid {

/// What a worker knows across generations, and all its parts may read.
struct WorkerContext {
  WorkerOptions options;
  /// The model without any live input.
  std::shared_ptr<const Kernel> kernel;

  Term term{};
  Address leader;
  LogPosition position;
  Schedule schedule;

  bool paced = false;
  Metronome metronome;
  Tick survey_every = 1;
  std::vector<std::string> slow_links;  ///< see Bulletin

  WorkerId id() const { return options.self.id; }
  u32 threads() const { return options.self.threads; }
  /// The part of its memory that is for imported pages.
  u64 page_bytes() const { return kernel->imported ? options.memory_bytes / 16 : 0; }

  bool has_slow_link(const std::string& machine) const { return std::ranges::count(slow_links, machine) > 0; }

  /// This very process in the layout's roster, or null.
  const Member* member_in(const Layout& layout) const {
    const Member* member = find_member(*layout.roster, id());
    return member != nullptr && member->incarnation == options.self.incarnation ? member : nullptr;
  }
};

}  // namespace tickgrid
