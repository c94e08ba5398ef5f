#include "data/input_order.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/memory/inputs.hpp"

namespace tickgrid::data {
namespace {

constexpr Tick kTick = 5;

std::string json_of(char name) { return fmt::format(R"({{"name":"{}"}})", name); }

/// The inputs of one tick, each known by a letter, through a series of amendments.
class Log {
 public:
  explicit Log(std::string_view names) {
    for (const char name : names) inputs_.push_back({kTick, {name}, json_of(name)});
  }

  /// Each of `lines` has a letter for each of its parts.
  std::string amend(std::string_view dropped, const std::vector<std::string>& lines) {
    InputOrder order(inputs_, vacancies_);
    for (const char name : dropped)
      EXPECT_TRUE(order.drop(*std::ranges::find(inputs_, json_of(name), &protocol::Input::json)));
    std::vector<InputOrder::Line> added;
    for (const std::string& parts : lines)
      std::ranges::transform(parts, std::back_inserter(added.emplace_back(InputOrder::Line{kTick}).parts), json_of);
    order.add(added);
    inputs_ = protocol::plan_inputs(order.inputs());
    vacancies_ = order.vacancies();
    std::string names;
    for (const protocol::Input& input : inputs_) names += input.json.rbegin()[2];
    return names;
  }

 private:
  std::vector<protocol::Input> inputs_;
  std::vector<protocol::Vacancy> vacancies_;
};

TEST(InputOrder, DropsAreUndoneInAnyOrder) {
  std::string drops = "abc";
  do {
    std::string undos = "abc";
    do {
      Log log("abcd");
      std::string names;
      for (const char name : drops) log.amend({&name, 1}, {});
      for (const char name : undos) names = log.amend("", {{name}});
      EXPECT_EQ(names, "abcd") << drops << ' ' << undos;
    } while (std::ranges::next_permutation(undos).found);
  } while (std::ranges::next_permutation(drops).found);
}

TEST(InputOrder, AReplacementTakesTheDroppedLinesPlace) {
  EXPECT_EQ(Log("abc").amend("a", {"x"}), "xbc");
  EXPECT_EQ(Log("abc").amend("b", {"x", "y"}), "axyc");
  EXPECT_EQ(Log("abcd").amend("ac", {"x", "y"}), "xbyd");
  EXPECT_EQ(Log("abcd").amend("ac", {"xyz", "w"}), "xyzbwd");
}

TEST(InputOrder, AFileThatRepeatsLinesGivesTheOrder) {
  EXPECT_EQ(Log("ab").amend("", {"x"}), "abx");
  EXPECT_EQ(Log("ab").amend("", {"a", "x", "b", "y"}), "axby");
  EXPECT_EQ(Log("ab").amend("a", {"b", "a"}), "ba");
  EXPECT_EQ(Log("ab").amend("", {"b", "a"}), "ab");
  EXPECT_EQ(Log("ab").amend("", {"a", "a"}), "aba");
}

TEST(InputOrder, ALineFindsItsPlaceHoweverItIsSpelt) {
  const protocol::Input dropped{kTick, "first", R"({"x":1,"y":2.50})"};
  InputOrder before({dropped, {kTick, "second", "{}"}});
  before.drop(dropped);
  InputOrder after(before.inputs(), before.vacancies());
  after.add(std::vector<InputOrder::Line>{{kTick, {R"({"y":2.5,"x":1.0})"}}});
  EXPECT_EQ(after.inputs().back().key, "second");
}

TEST(PlannedInputs, WeighWhatTheyDidWhenTheyCame) {
  const protocol::Input live{kTick, "key", "{}"};
  const protocol::Input planned = protocol::plan_inputs({live}).front();
  EXPECT_EQ(protocol::logged_bytes(planned), protocol::logged_bytes(live));
  EXPECT_EQ(protocol::input_memory_bytes(planned), protocol::input_memory_bytes(live));
}

}  // namespace
}  // namespace tickgrid::data
