// What is kept in etcd, and in a store's files.
#include <boost/mp11/algorithm.hpp>

#include "fuzz/fuzz.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::fuzz {
namespace {

using Stored = boost::mp11::mp_list<Head, Entry, RunImage, Input, ArchiveRef, Archive, LogPosition>;

template <class T>
std::optional<T> try_decode(std::string_view bytes) try {
  return decode<T>(bytes);
} catch (const Violation&) {
  return std::nullopt;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> values{chunk_file_name({}), std::string(witness_file({}).text()),
                                  std::string(begin_chunk_file({}, 0).share().text())};
  boost::mp11::mp_for_each<Stored>([&](const auto& value) { values.push_back(encode(value)); });
  return values;
}

void try_input(std::string_view input) {
  boost::mp11::mp_for_each<Stored>([&]<class T>(const T&) {
    const std::optional<T> value = try_decode<T>(input);
    ensure(!value || encode(decode<T>(encode(*value))) == encode(*value), "a value changed by being stored again");
  });
  const std::optional<ChunkKey> key = parse_chunk_file_name(input);
  ensure(!key || chunk_file_name(*key) == input, "two file names stand for one chunk");
  chunk_file_damage({}, std::as_bytes(std::span(input)));
  parse_witness_file(std::as_bytes(std::span(input)));
}

}  // namespace tickgrid::fuzz
