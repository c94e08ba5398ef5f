#include "http/formats/input_log_text.hpp"

#include <fmt/format.h>

#include "protocol/input_in_parts.hpp"

namespace tickgrid::http {

Bytes InputLogText::of(std::span<const protocol::Input> inputs) {
  // The log only grows, unless etcd has lost entries and the gateway has since received a different log.
  const auto is_last = [&](const protocol::Input& input) { return input.tick == last_.tick && input.key == last_.key; };
  if (count_ > inputs.size() || (count_ > 0 && !is_last(inputs[count_ - 1]))) *this = {};
  if (protocol::cancels_any(inputs.subspan(count_))) *this = {};

  for (const protocol::Input& input : inputs.subspan(count_)) {
    append(fmt::format("{{\"tick\":{},\"input\":{}}}\n", input.tick, input.json));
  }
  count_ = inputs.size();
  if (count_ > 0) last_ = {inputs.back().tick, inputs.back().key};
  return {text_, text_->span()};
}

void InputLogText::append(std::string_view line) {
  if (text_->size() + line.size() > text_->capacity()) {
    auto larger = std::make_shared<Buffer>(2 * (text_->size() + line.size()));
    larger->append(text_->span());
    text_ = std::move(larger);
  }
  text_->append(std::as_bytes(std::span(line)));
}

}  // namespace tickgrid::http
