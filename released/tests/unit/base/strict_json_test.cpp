#include "base/strict_json.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "base/basics.hpp"
#include "base/document.hpp"
#include "base/utf8.hpp"

namespace tickgrid {
namespace {

auto refused_with(const std::string& message) { return testing::ThrowsMessage<UserError>(testing::HasSubstr(message)); }

double number_in(const std::string& text) { return Document::from_json("input", text).root().number(-1e308, 1e308); }

TEST(StrictJson, ANumberIsTheNearestDoubleWhateverFollowsIt) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const double number = std::ldexp(double(i64(random())), int(random() % 100) - 100);
    const std::string padding(random() % 40, ' ');
    ASSERT_EQ(number_in(fmt::format("{:.17g}{}", number, padding)), number);
    ASSERT_EQ(number_in(fmt::format("{:.25e}{}", number, padding)), number);
    ASSERT_EQ(number_in(fmt::format("{:.70f}{}", number, padding)), number);
  }
  EXPECT_THAT([] { number_in("1e999"); }, refused_with("input: the number 1e999 is too large"));
}

TEST(StrictJson, ARepeatedKeyIsRefusedHoweverItIsSpelt) {
  EXPECT_THAT([] { Document::from_json("input", R"({"a": {"x": 1, "\u0078": 2}})"); },
              refused_with(R"(input: the key "x" is given twice)"));
  EXPECT_NO_THROW(Document::from_json("input", R"({"x": {"x": 1}, "y": [{"x": 1}, {"x": 2}]})"));
}

TEST(StrictJson, OnlyOneWholeValueIsAccepted) {
  for (const char* text : {"", "{", "{} {}", "1.", "[1,]"})
    EXPECT_THAT([&] { parse_strictly(text); }, refused_with("not valid JSON")) << text;
}

TEST(StrictJson, AMemberIsCutOutAsItWasWritten) {
  const std::string object = R"( {"key": "\"input\": [,\\", "a": {"input": 1}, "\u0069nput":[1.50, "]", {}], "z":0})";
  EXPECT_EQ(text_of_member(object, "input"), R"([1.50, "]", {}])");
  EXPECT_EQ(text_of_member(object, "z"), "0");
  EXPECT_EQ(text_of_member(object, "tick"), "");
  EXPECT_EQ(text_of_member("{}", "tick"), "");
}

TEST(Utf8, AnErrorNeverCutsAValueInsideACharacter) {
  const std::string before(38, 'a');
  EXPECT_THAT([&] { number_in('"' + before + "\u20ac\u20ac\""); }, refused_with(before + "..."));
}

TEST(Utf8, BytesThatAreNoCharacterAreReplaced) {
  EXPECT_EQ(as_valid_utf8("a\u00e9\u20ac\U0001f525"), "a\u00e9\u20ac\U0001f525");
  EXPECT_EQ(as_valid_utf8("\xff-\xc0\x80-\xed\xa0\x80-\xe2\x82"),
            "\ufffd-\ufffd\ufffd-\ufffd\ufffd\ufffd-\ufffd\ufffd");
}

}  // namespace
}  // namespace tickgrid
