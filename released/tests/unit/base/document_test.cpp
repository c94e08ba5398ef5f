#include "base/document.hpp"

#include <gmock/gmock.h>

namespace tickgrid {
namespace {

auto refused_with(const std::string& message) { return testing::ThrowsMessage<UserError>(testing::HasSubstr(message)); }

TEST(Document, AnErrorNamesTheFileTheKeyAndTheMend) {
  const Document document = Document::from_toml("fire.toml", "[model]\nspots = [{rounds = 0}]");
  EXPECT_THAT([&] { document.root()["model"]["spots"].list()[0]["rounds"].integer(1, 9); },
              refused_with("fire.toml: model.spots[0].rounds: must be a whole number from 1 to 9, not 0"));
  EXPECT_THAT([&] { document.root()["seed"]; }, refused_with("fire.toml: seed: is missing"));
}

TEST(Document, AMisspeltKeyIsRefusedWithTheKnownOnes) {
  const Document document = Document::from_json("input", R"({"wind": {"sped": 3}})");
  document.root()["wind"].find("speed");
  EXPECT_THAT([&] { document.refuse_unread_keys(); },
              refused_with("wind.sped: unknown key; remove it, or use one of: speed"));
  document.root()["wind"].ignore();
  EXPECT_NO_THROW(document.refuse_unread_keys());
}

TEST(Document, AWholeNumberMayBeWrittenWithAPoint) {
  const Document document = Document::from_toml("a.toml", "whole = 45.0\nhalf = 45.5\nnone = nan\nhuge = 1e30");
  EXPECT_EQ(document.root()["whole"].integer(0, 80), 45);
  for (const char* key : {"half", "none", "huge"})
    EXPECT_THAT([&] { document.root()[key].integer(INT64_MIN, INT64_MAX); }, refused_with("must be a whole number"));
}

TEST(Document, BadSyntaxNamesTheLine) {
  EXPECT_THAT([] { Document::from_toml("a.toml", "x = 1\ny = "); }, refused_with("a.toml:2: not valid TOML"));
}

}  // namespace
}  // namespace tickgrid
