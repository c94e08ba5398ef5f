#include "wildfire/stencil.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

using Sides = std::vector<std::int64_t>;

constexpr std::string_view kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
enum Code : std::uint8_t { kEndOfRow, kPass, kNewSide, kMove };
/// A move of no more takes one digit.
constexpr std::int64_t kShortMove = 14;
constexpr std::int64_t kBeforeAllSides = -2;

void write_number(std::int64_t number, std::string& text) {
  for (; number >= 32; number /= 32) text += kDigits[32 + number % 32];
  text += kDigits[number];
}

/// Negative if there is none.
std::int64_t take_number(std::string_view& text) {
  std::int64_t number = 0;
  for (int shift = 0; shift <= 30 && !text.empty(); shift += 5) {
    const std::size_t digit = kDigits.find(text.front());
    text.remove_prefix(1);
    if (digit == std::string_view::npos) break;
    number |= std::int64_t(digit % 32) << shift;
    if (digit < 32) return number;
  }
  return -1;
}

void write_row(const Sides& sides, const Sides& before, std::string& text) {
  auto above = before.begin();
  std::int64_t last = kBeforeAllSides;
  for (const std::int64_t side : sides) {
    for (; above != before.end() && *above < side - kShortMove; ++above) write_number(kPass, text);
    if (above != before.end() && *above <= side + kShortMove) {
      const std::int64_t move = side - *above++;
      write_number(kMove + (move >= 0 ? 2 * move : -2 * move - 1), text);
    } else {
      write_number(kNewSide, text);
      write_number(side - last, text);
    }
    last = side;
  }
  write_number(kEndOfRow, text);
}

std::optional<Sides> take_row(std::string_view& text, const Sides& before) {
  Sides sides;
  auto above = before.begin();
  for (std::int64_t code = 0; (code = take_number(text)) != kEndOfRow;) {
    if (code < 0 || (code != kNewSide && above == before.end())) return std::nullopt;
    if (code == kPass) {
      ++above;
      continue;
    }
    const std::int64_t last = sides.empty() ? kBeforeAllSides : sides.back();
    const std::int64_t n = code - kMove;
    sides.push_back(code == kNewSide ? last + take_number(text) : *above++ + (n % 2 == 0 ? n : -n - 1) / 2);
    if (sides.back() <= last) return std::nullopt;
  }
  return sides.size() % 2 == 0 ? std::optional(std::move(sides)) : std::nullopt;
}

double north_of(const Segment& edge) { return std::min(edge.from.y, edge.to.y); }
double south_of(const Segment& edge) { return std::max(edge.from.y, edge.to.y); }

/// Each cell is decided by the same arithmetic as in Shape::cover().
Sides sides_of_row(const std::vector<Segment>& edges, double radius, double y, Bounds within) {
  const auto first_from = [&](double x) {
    return std::int64_t(std::clamp(std::ceil(x - 0.5), double(within.west), double(within.east + 1)));
  };
  std::vector<std::pair<std::int64_t, std::int64_t>> runs;
  Sides crossings;
  for (const Segment& edge : edges) {
    if (const auto x = edge.crossing_of(y)) {
      const std::int64_t column = first_from(*x);
      crossings.push_back(double(column) + 0.5 < *x && column <= within.east ? column + 1 : column);
    }
    const auto [west, east] = Capsule{edge, radius + kSlack}.chord(y);
    for (std::int64_t column = first_from(west), end = first_from(east); column < end; ++column) {
      if (edge.distance_to({double(column) + 0.5, y}) > radius) continue;
      if (runs.empty() || runs.back().second != column) runs.emplace_back(column, column);
      ++runs.back().second;
    }
  }
  std::ranges::sort(crossings);
  for (std::size_t n = 1; n < crossings.size(); n += 2) {
    if (crossings[n - 1] < crossings[n]) runs.emplace_back(crossings[n - 1], crossings[n]);
  }
  std::ranges::sort(runs);
  Sides sides;
  for (const auto& [first, end] : runs) {
    if (sides.empty() || first > sides.back()) sides.insert(sides.end(), {first, end});
    sides.back() = std::max(sides.back(), end);
  }
  return sides;
}

}  // namespace

std::string Stencil::trace(const std::vector<std::vector<Vector>>& rings, double radius, Bounds within,
                           std::size_t most_letters) {
  std::vector<Segment> to_come;
  for (const std::vector<Vector>& ring : rings) {
    for (std::size_t n = 1; n < ring.size(); ++n) to_come.push_back({ring[n - 1], ring[n]});
  }
  std::ranges::sort(to_come, std::greater{}, north_of);
  const double reach = radius + kSlack;
  std::string text;
  std::size_t letters_through_last_cell = 0;
  std::vector<Segment> near;
  Sides before;
  for (auto row = std::max(within.north, std::int64_t(std::floor(north_of(to_come.back()) - reach)));
       row <= within.south && !(to_come.empty() && near.empty()); ++row) {
    const double y = double(row) + 0.5;
    for (; !to_come.empty() && north_of(to_come.back()) <= y + reach; to_come.pop_back())
      near.push_back(to_come.back());
    std::erase_if(near, [&](const Segment& edge) { return south_of(edge) < y - reach; });
    Sides sides = sides_of_row(near, radius, y, within);
    if (text.empty() && sides.empty()) continue;
    if (text.empty()) write_number(row + 1, text);
    write_row(sides, before, text);
    if (text.size() > most_letters) return text;
    if (!sides.empty()) letters_through_last_cell = text.size();
    before = std::move(sides);
  }
  return text.substr(0, letters_through_last_cell);
}

std::optional<Stencil> Stencil::read(std::string_view text, Bounds within) {
  const std::int64_t north = take_number(text) - 1;
  Stencil stencil;
  Bounds& bounds = stencil.bounds_ = {within.east, north, within.west, north - 1};
  for (Sides before; !text.empty(); ++bounds.south) {
    std::optional<Sides> sides = take_row(text, before);
    if (!sides) return std::nullopt;
    before = *std::move(sides);
    for (const std::int64_t side : before) stencil.sides_.push_back(std::int32_t(side));
    stencil.row_starts_.push_back(std::uint32_t(stencil.sides_.size()));
    if (before.empty()) continue;
    bounds.west = std::min(bounds.west, before.front());
    bounds.east = std::max(bounds.east, before.back() - 1);
  }
  if (stencil.sides_.empty() || bounds.west < within.west || bounds.north < within.north || bounds.east > within.east ||
      bounds.south > within.south)
    return std::nullopt;
  stencil.sides_.shrink_to_fit();
  stencil.row_starts_.shrink_to_fit();
  return stencil;
}

std::span<const std::int32_t> Stencil::sides_in(std::int64_t y) const {
  if (y < bounds_.north || y > bounds_.south) return {};
  return {sides_.data() + row_starts_[y - bounds_.north], sides_.data() + row_starts_[y - bounds_.north + 1]};
}

bool Stencil::holds_any(Bounds cells) const {
  for (std::int64_t y = std::max(cells.north, bounds_.north); y <= std::min(cells.south, bounds_.south); ++y) {
    const std::span sides = sides_in(y);
    const auto next = std::ranges::upper_bound(sides, cells.west);
    if ((next - sides.begin()) % 2 == 1 || (next != sides.end() && *next <= cells.east)) return true;
  }
  return false;
}

std::bitset<kTileSide + 2> Stencil::row_from(std::int64_t west, std::int64_t y) const {
  const std::span sides = sides_in(y);
  auto next = std::ranges::upper_bound(sides, west);
  std::bitset<kTileSide + 2> cells;
  if ((next - sides.begin()) % 2 == 1) cells.flip();
  for (; next != sides.end() && *next < west + std::ssize(cells); ++next) cells ^= ~decltype(cells){} << (*next - west);
  return cells;
}

}  // namespace tickgrid::models::fire
