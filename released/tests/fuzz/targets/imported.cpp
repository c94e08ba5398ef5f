// What an import's program writes, and the index that is kept of it.
#include "fuzz/fuzz.hpp"

namespace tickgrid::fuzz {
namespace {

using namespace std::string_view_literals;

grid::ImportFiles pack(std::string_view records) {
  return grid::pack_import("fuzz", std::as_bytes(std::span(records)));
}

}  // namespace

std::vector<std::string> seeds() {
  constexpr auto kRecords = "\2\0\0\0{}\1\0\0\0a\20\0\0\0pagepagepagepage\0\0\0\0\1\0\0\0z"sv;
  return {std::string(kRecords), pack(kRecords).index};
}

void try_input(std::string_view input) {
  try {
    const grid::PagedFile only_index({"fuzz", std::string(input), {}});
  } catch (const UserError&) {
  }
  try {
    const grid::PagedFile file(pack(input));
    for (PageNumber number = 0; !file.packed(number).empty(); ++number) file.unpack(number, file.packed(number));
  } catch (const UserError&) {
  }
}

}  // namespace tickgrid::fuzz
