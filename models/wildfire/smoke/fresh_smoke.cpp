#include "wildfire/smoke/fresh_smoke.hpp"

namespace tickgrid::models::fire {
namespace {

/// What diffusion in very short steps takes so many nodes aside: exp(-v) I(nodes, v), with a modified Bessel function.
double share_aside(int nodes, double variance) {
  double term = maths::exp(-variance);
  for (int n = 1; n <= nodes; ++n) term *= variance / 2 / n;
  double sum = 0;
  for (int k = 1; term > 1e-6; ++k) {
    sum += term;
    term *= variance * variance / 4 / (k * (k + nodes));
  }
  return sum;
}

}  // namespace

/// The outermost nodes make up the variance of the tails that are cut off.
Spreading::Spreading(double variance) : radius_(radius_for(variance)) {
  double* const middle = &kernel_[radius_ + 1];
  *middle = 1;
  double variance_left = variance;
  for (int n = 1; n < radius_; ++n) {
    const double share = n + 1 < radius_ ? share_aside(n, variance) : variance_left / (2 * n * n);
    variance_left -= 2 * share * n * n;
    middle[-n] = middle[n] = share;
    *middle -= 2 * share;
  }
}

/// The puff is laid as Blend::smooth() paints, but in doubles, so that its shares add up to one.
void Spreading::share_out(double past, Shares& shares) const {
  const double behind = (0.5 - past) * (0.5 - past) / 2;
  const double ahead = (0.5 + past) * (0.5 + past) / 2;
  for (int n = 0; n <= 2 * radius_; ++n)
    shares[n] = ahead * kernel_[n] + (1 - ahead - behind) * kernel_[n + 1] + behind * kernel_[n + 2];
}

void FreshSmoke::begin(Bounds room) {
  room_ = room;
  used_ = {room.east, room.south, room.west, room.north};
  mass_ug_.assign(width() * (room.south - room.north + 1), 0);
}

void FreshSmoke::add(Vector at, double mass_ug, const Spreading& spreading) {
  const std::int64_t x = nearest_to(at.x);
  const std::int64_t y = nearest_to(at.y);
  Spreading::Shares across;
  Spreading::Shares down;
  spreading.share_out(at.x - double(x), across);
  spreading.share_out(at.y - double(y), down);
  const Bounds puff = widened(Bounds{x, y, x, y}, spreading.radius());
  used_ = used_.hull(puff);
  const int side = 2 * spreading.radius() + 1;
  for (int row = 0; row < side; ++row) {
    double* const nodes_ug = &mass_ug_[(puff.north + row - room_.north) * width() + puff.west - room_.west];
    const double row_ug = mass_ug * down[row];
    for (int column = 0; column < side; ++column) nodes_ug[column] += row_ug * across[column];
  }
}

Patch FreshSmoke::take() {
  whole_ug_.clear();
  for (std::int64_t y = used_.north; y <= used_.south; ++y) {
    for (std::int64_t x = used_.west; x <= used_.east; ++x)
      whole_ug_.push_back(std::int64_t(mass_ug_[(y - room_.north) * width() + x - room_.west]));
  }
  mass_ug_.clear();
  return {used_, whole_ug_.data(), used_.east - used_.west + 1};
}

}  // namespace tickgrid::models::fire
