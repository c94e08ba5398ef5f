#pragma once

#include "base/bytes.hpp"
#include "protocol/log/schedule.hpp"

namespace tickgrid::http {

/// The input log as GET /v1/inputs gives it. Each input is rendered once, and all readers share the text, so a request
/// costs neither time nor memory in proportion to the log. For one thread; what it returns is for any.
class InputLogText {
 public:
  Bytes of(std::span<const protocol::Input> inputs);

 private:
  void append(std::string_view line);

  /// Readers hold a prefix of it, so it is only appended to, and is replaced when it is full.
  std::shared_ptr<Buffer> text_ = std::make_shared<Buffer>();
  std::size_t count_ = 0;
  protocol::Input last_;
};

}  // namespace tickgrid::http
