// The paths that are due in a tile and its halo, in order of time.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "wildfire/halo.hpp"
#include "wildfire/list.hpp"

namespace tickgrid::models::fire {

/// A path is firm if it is neither held nor open, so that it lights its cell when it is due. Of those to one cell, only
/// the first comes out. Among paths that are due at once the firm ones come last, as the others may yet beat them.
class Agenda {
 public:
  void begin(Point origin) {
    if (!heap_.empty() || next_step_ < steps_.size()) *this = {};  // The last step threw an exception.
    first_to_.resize(std::size_t{Halo::kSide} * Halo::kSide);
    letters_.clear();
    letters_.add({});
    corner_ = Halo::corner_of(origin);
  }

  void prefetch(Point cell) { __builtin_prefetch(&first_to(cell)); }
  /// Whether a firm path is due at the cell before that time.
  bool is_beaten(Point cell, Milliseconds due_ms) { return first_to(cell).due_ms < due_ms; }

  [[gnu::always_inline]] void add(Letter letter) {
    const bool is_firm = letter.path.is_firm();
    const auto number = std::uint32_t(letters_.size());
    if (is_firm) {
      First& first = first_to(letter.to);
      if (first.due_ms <= letter.path.due_ms && !precedes(letter.path, letters_[first.number].path)) return;
      first = {letter.path.due_ms, number};
    }
    letters_.add(letter);
    heap_.push_back(std::uint64_t{letter.path.due_ms} << 32 | (is_firm ? kFirm : 0) | number);
    std::ranges::push_heap(heap_, std::greater());
  }
  /// Quicker, for a held path that is due no sooner than any that was added in this way.
  [[gnu::always_inline]] void add_step(Letter letter) {
    if (next_step_ == steps_.size()) {
      steps_.clear();
      next_step_ = 0;
    }
    steps_.add(letter);
  }

  std::optional<Letter> take_before(Milliseconds until_ms) {
    for (;;) {
      const Milliseconds soonest_ms = heap_.empty() ? kNeverMs : Milliseconds(heap_.front() >> 32);
      const Milliseconds step_ms = next_step_ < steps_.size() ? steps_[next_step_].path.due_ms : kNeverMs;
      if (std::min(soonest_ms, step_ms) >= until_ms) return std::nullopt;
      if (step_ms <= soonest_ms) return steps_[next_step_++];
      const auto entry = std::uint32_t(heap_.front());
      pop();
      const Letter& letter = letters_[entry % kFirm];
      if (entry < kFirm) return letter;
      if (first_to(letter.to).number != entry % kFirm) continue;
      first_to(letter.to) = {};
      return letter;
    }
  }
  /// The next, if that came by add_step() and is due then. It is valid until another is added.
  const Letter* take_step_at(Milliseconds due_ms) {
    return next_step_ < steps_.size() && steps_[next_step_].path.due_ms == due_ms ? &steps_[next_step_++] : nullptr;
  }

 private:
  static constexpr std::uint32_t kFirm = 1U << 31;

  struct First {
    Milliseconds due_ms = kNeverMs;
    std::uint32_t number = 0;
  };

  [[gnu::noinline]] static bool precedes(Path a, Path b) {
    const auto rank = [](Path p) {
      return std::tuple(p.due_ms, p.left_ms, p.from().y, p.from().x, p.course(), p.bearing(), p.progress());
    };
    return rank(a) < rank(b);
  }
  /// Unlike std::pop_heap(), it picks a child without a branch.
  void pop() {
    std::size_t hole = 0;
    for (std::size_t child = 1; child + 1 < heap_.size(); child = 2 * hole + 1) {
      child += std::size_t{heap_[child + 1] < heap_[child]};
      heap_[hole] = heap_[child];
      hole = child;
    }
    heap_[hole] = heap_.back();
    std::push_heap(heap_.data(), heap_.data() + hole + 1, std::greater());
    heap_.pop_back();
  }
  First& first_to(Point cell) { return first_to_[(cell.y - corner_.y) * Halo::kSide + cell.x - corner_.x]; }

  Point corner_;
  List<Letter> letters_;         ///< numbered from 1
  std::vector<First> first_to_;  ///< the first firm path to each cell
  std::vector<std::uint64_t> heap_;
  List<Letter> steps_;
  std::size_t next_step_ = 0;
};

}  // namespace tickgrid::models::fire
