// A change to a run's past inputs, as a client asks for it.
#pragma once

#include "http/amendment_box.hpp"
#include "protocol/excerpt.hpp"

namespace tickgrid::data {

struct Amendment {
  /// Reads the request for this run. Throws a UserError, also for a number that may once have been another line's.
  static Amendment read(const http::AmendmentRequest& request, const protocol::Excerpt& run);

  u64 hash = 0;  ///< the request's
  /// Their keys tell them in a log that has grown since.
  std::vector<protocol::Input> dropped;
  /// Lines, as --inputs takes them, and what a refusal calls them.
  std::string added;
  std::string name_of_added;
};

}  // namespace tickgrid::data
