#include "data/forecasts/parts.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "data/progress.hpp"
#include "runtime/thread_pool.hpp"

namespace tickgrid::data {
namespace {

namespace json = boost::json;

constexpr const char* kIndexFile = "part.json";
constexpr i64 kPartFormat = 1;

std::string file_of(u32 member) { return fmt::format("member-{}.bin", member); }

std::optional<Outcome> read_member(const Path& folder, Outcome::Label label) {
  return Outcome::read(label, os::map_file(os::open_to_read(folder / file_of(label.member))));
}

/// The checksum is that of the same text with an empty one.
std::string text_of(json::object index) {
  index["checksum"] = "";
  index["checksum"] = fmt::format("{:016x}", hash_text(json::serialize(index)));
  return json::serialize(index) + '\n';
}

struct Index {
  Path folder;
  Part part;
  std::vector<u32> members;
  std::string ensemble;

  std::string name() const { return fmt::format("{} (part {}/{})", folder.string(), part.index, part.count); }
};

Index read_index(const Path& folder) {
  const std::string name = folder / kIndexFile;
  const std::optional<std::string> text = os::read_file(name);
  if (!text) throw UserError(fmt::format("{}: is missing; name only folders that --part has written", name));
  json::error_code error;
  json::value index = json::parse(*text, error);
  if (!index.is_object() || text_of(index.get_object()) != *text)
    throw UserError(fmt::format("{}: is damaged; run that part again", name));
  if (index.get_object()["format"] != kPartFormat)
    throw UserError(fmt::format("{}: is of a format that this build cannot read; use a newer one", name));
  return {folder,
          {index.at("part").to_number<u32>(), index.at("parts").to_number<u32>()},
          json::value_to<std::vector<u32>>(index.at("members")),
          std::string(index.at("ensemble").as_string())};
}

[[noreturn]] void refuse_foreign(const Index& one, const Index& other) {
  const json::object ours = Ensemble::from_json(one.ensemble).settings;
  const json::object theirs = Ensemble::from_json(other.ensemble).settings;
  std::string cause;
  for (const auto& [name, value] : ours) {
    const json::value* const given = theirs.if_contains(name);
    if (cause.empty() && given != nullptr && *given != value)
      cause = fmt::format(": its {} is {}, not {}", std::string_view(name), json::serialize(*given),
                          json::serialize(value));
  }
  throw UserError(
      fmt::format("{} is of another ensemble than {}{}; run all parts --from one snapshot, with the same options",
                  other.name(), one.name(), cause));
}

[[noreturn]] void refuse_missing(std::span<const Index> parts, std::size_t members) {
  const u32 count = parts.front().part.count;
  std::vector<std::string> missing;
  if (std::ranges::all_of(parts, [&](const Index& one) { return one.part.count == count; })) {
    std::vector<bool> is_given(count);
    for (const Index& one : parts) is_given.at(one.part.index) = true;
    for (u32 index = 0; index < count; ++index) {
      if (!is_given[index]) missing.push_back(fmt::format("--part {}/{}", index, count));
    }
  }
  constexpr std::size_t kMostListed = 20;
  if (missing.size() > kMostListed) missing.resize(kMostListed + 1), missing.back() = "...";
  throw UserError(fmt::format("{} of the members are missing; add the folders of {}", members,
                              missing.empty() ? "the other parts" : fmt::to_string(fmt::join(missing, ", "))));
}

/// The part that has each member.
std::vector<const Index*> holders_of(std::span<const Index> parts, u32 members) {
  std::vector<const Index*> holders(members);
  for (const Index& part : parts) {
    for (const u32 member : part.members) {
      if (const Index* other = std::exchange(holders.at(member), &part))
        throw UserError(fmt::format("{} has members that {} has too, which would count twice; leave one out",
                                    part.name(), other->name()));
    }
  }
  if (const auto missing = std::ranges::count(holders, nullptr); missing > 0) refuse_missing(parts, missing);
  return holders;
}

}  // namespace

PartFolder::PartFolder(const Path& folder, const Ensemble& ensemble, Part part, std::span<const u32> members)
    : folder_(os::create_output_folder(folder)) {
  std::error_code error;
  if (const auto earlier = os::read_file(folder_ / kIndexFile)) {
    const json::value index = json::parse(*earlier, error);
    const json::value* const listed = index.find_pointer("/members", error);
    for (const json::value& member : listed != nullptr && listed->is_array() ? listed->get_array() : json::array()) {
      if (const u32 number = member.to_number<u32>(error); !error && std::ranges::count(members, number) == 0)
        std::filesystem::remove(folder_ / file_of(number), error);
    }
  }
  os::update_file(folder_ / kIndexFile, text_of({{"format", kPartFormat},
                                                 {"part", part.index},
                                                 {"parts", part.count},
                                                 {"members", json::array(members.begin(), members.end())},
                                                 {"ensemble", ensemble.to_json()}}));
}

bool PartFolder::has(Outcome::Label member) const { return read_member(folder_, member).has_value(); }

void PartFolder::add(u32 member, const Outcome& outcome) const {
  os::replace_file(folder_ / file_of(member), outcome.bytes().text(), os::Durability::durable);
}

JoinedParts join_parts(std::span<const Path> folders, u32 threads) {
  std::vector<Index> parts;
  for (const Path& folder : folders) {
    Index& part = parts.emplace_back(read_index(folder));
    if (part.ensemble != parts.front().ensemble) refuse_foreign(parts.front(), part);
    if (parts.size() > 1) part.ensemble = std::string();
  }
  JoinedParts joined{Ensemble::from_json(parts.front().ensemble)};
  const u64 fingerprint = hash_text(parts.front().ensemble);
  const std::vector<const Index*> holders = holders_of(parts, joined.ensemble.members);
  joined.outcomes.resize(holders.size());
  Progress progress("reading the members", holders.size());
  const auto read = [&](const JobThread&, std::size_t member) {
    const Index& part = *holders[member];
    std::optional<Outcome> outcome = read_member(part.folder, joined.ensemble.label_of(u32(member), fingerprint));
    if (!outcome)
      throw UserError(fmt::format("{} is unfinished, as its {} is missing or damaged; run that part again", part.name(),
                                  file_of(u32(member))));
    joined.outcomes[member] = *std::move(outcome);
    progress.add(1);
  };
  runtime::blocking_pool(threads).run({"read_members", {parallel_stage(holders.size(), read)}});
  return joined;
}

}  // namespace tickgrid::data
