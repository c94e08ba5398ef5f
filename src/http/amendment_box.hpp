// How a gateway hands an amendment to the `up` that has started it, and hears what came of it.
#pragma once

#include "os/files.hpp"
#include "protocol/log/log.hpp"

namespace tickgrid::http {

/// What a client has asked for.
struct AmendmentRequest {
  /// The name of the run that is to be superseded.
  std::string run;
  /// As POST /v1/amend takes it.
  std::string body;

  u64 hash() const;
};

/// What the client is to be told.
struct AmendmentVerdict {
  unsigned status = 200;
  /// JSON, or with another status the problem's detail.
  std::string text;

  static AmendmentVerdict of(const protocol::Superseded& superseded);
};

/// A folder with a file for each request, and then for its verdict. Nothing in it need outlast a crash.
class AmendmentBox {
 public:
  explicit AmendmentBox(Path folder) : folder_(std::move(folder)) {}

  // For the gateway. Only one of its threads may call them.
  void submit(const AmendmentRequest& request) const;
  /// Nothing while the request waits, or is being carried out.
  std::optional<AmendmentVerdict> take_verdict(u64 hash) const;
  /// It may be carried out all the same.
  void withdraw(u64 hash) const;

  /// Whether the run is being replaced, so that an order to it would be lost. Any thread may ask.
  bool bars_orders() const;

  // For `up`.
  void clear() const;
  void bar_orders(bool bars) const;
  /// It stays in the box until it is answered.
  std::optional<AmendmentRequest> next() const;
  void answer(u64 hash, const AmendmentVerdict& verdict) const;
  bool holds_verdict(u64 hash) const;

 private:
  Path file_of(u64 hash, std::string_view extension) const;

  Path folder_;
};

}  // namespace tickgrid::http
