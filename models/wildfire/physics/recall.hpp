// Neighbouring cells often offer the very same path, and so do the tiles whose halos hold them. What has been worked
// out for a long one is therefore kept for a while (journal/unpaced-cost.md).
#pragma once

#include <bit>
#include <vector>

#include "wildfire/geometry/polyline.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

/// All that an answer depends on, besides the ground and the weather.
struct Question {
  Segment line;
  double left_ms = 0;
  Vector normal;
  double known = 0;  ///< whatever else the asker knows of the path
  Milliseconds period_ms = kNeverMs;

  bool is(const Question& other) const {
    return line.from == other.line.from && line.to == other.line.to && left_ms == other.left_ms &&
           normal == other.normal && known == other.known && period_ms == other.period_ms;
  }
  std::uint64_t hash() const {
    const double mixed = line.from.x * 0.7548776662 + line.from.y * 5.698402910 + line.to.x * 43.01597090 +
                         line.to.y * 324.7179572 + left_ms * 0.6180339887 + normal.x;
    return std::bit_cast<std::uint64_t>(mixed) * 0x9e3779b97f4a7c15;
  }
};

/// Each answer is in the one place that its question's hash picks.
template <class Answer, int Bits>
class Recall {
 public:
  [[gnu::always_inline]] Answer ask(const Question& question, auto work_out) {
    if (places_.empty()) [[unlikely]]
      places_.resize(std::size_t{1} << Bits);
    auto& [asked, answer] = places_[question.hash() >> (64 - Bits)];
    if (asked.is(question)) return answer;
    const Answer found = work_out();
    asked = question;
    answer = found;
    return found;
  }
  void forget() { places_.clear(); }

 private:
  std::vector<std::pair<Question, Answer>> places_;
};

}  // namespace tickgrid::models::fire
