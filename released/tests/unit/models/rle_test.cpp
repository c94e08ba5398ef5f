#include "life/rle.hpp"

#include <gmock/gmock.h>

#include "tickgrid/settings.hpp"

namespace tickgrid::models {
namespace {

std::vector<Point> cells_of(std::string_view text) {
  std::vector<Point> cells;
  read_rle(text, [&](std::uint32_t column, std::uint32_t row) { cells.push_back({column, row}); });
  return cells;
}

TEST(Rle, ReadsRunsAcrossLines) {
  EXPECT_EQ(cells_of("#N two\nx = 3, y = 3, rule = B3/S23\r\nb2o2\n$o! ignored"),
            (std::vector<Point>{{1, 0}, {2, 0}, {0, 2}}));
}

TEST(Rle, RefusesWhatIsNotLife) {
  for (const char* text : {"x = 1, y = 1, rule = B36/S23\no!", "2o", "3A!", "99999999999o!", "999999999o!"}) {
    EXPECT_THROW(cells_of(text), UserError) << text;
  }
}

}  // namespace
}  // namespace tickgrid::models
